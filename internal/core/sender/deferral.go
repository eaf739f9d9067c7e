package sender

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Colluders see when a desk returns from an outage, so no tip may leave just then.
//
// The hold covers the tips that have accumulated meanwhile, in the outbox or with the desk's user. If the backlog of an outage
// leaves uniformly within a time J, the desk is at most 1 + outage / J times as likely a sender as any other.
//
// The deferral covers the tips that were pending. However short the outage, colluders would name their sender by always guessing the desk that has just
// returned. So they wait for a uniform part of roster.Roster.ComputeReturnSpread (journal/bugs/short-outage-names-sender.md).
// Sending can cause a stop, a suspension or a stalled disk, so that holds even if every tip meets one. An outage of the link does not
// depend on the outbox. It meets few tips unless many desks have one, and needs only computeLinkSpread (journal/link-outages.md).

const (
	// maxReturnPosterior is about how often colluders are right if they accuse a desk because it has just returned.
	maxReturnPosterior = 0.02
	maxHold            = time.Hour
	// maxRecoveredShare of the retried tips are named by guessing a desk whose link has just recovered.
	maxRecoveredShare = 0.01
	// maxDetectionDelay is for how long a link can lose or delay all cells before the node's probes show that.
	maxDetectionDelay = 6 * time.Second
)

// departure is what outages require of one tip. No burst starts before heldUntil and deferral.until.
type departure struct {
	draw      drawID
	heldUntil clock.Local
	deferral  deferral
	// isResumed: it has waited through a restart or a stalled write, and has yet to get its deferral.
	isResumed bool
	// awaitsPredecessor: holdsSuccessors applies to an earlier tip of its channel, or to one of amendedIDs.
	awaitsPredecessor bool
}

// deferral is zero unless a broadcast has met an outage. It ends at until, which is at most latestAt.
type deferral struct {
	until, latestAt clock.Local
	// isShortened: its spread is that of computeLinkSpread, which hides no outage of the host.
	isShortened bool
}

// holds is the hold of new tips. Those with commonDraw wait for commonUntil, and the others draw a time between startAt and endAt, which bounds all.
type holds struct{ commonUntil, startAt, endAt clock.Local }

// Broadcasts with one draw leave together after a hold or a deferral. Tips share one, because the first of several would come
// sooner after the return. But readers may know whose an amendment or a reply is: its tip may be public, or it may be signed.
// They would then know whose tips leave with it, so it has a draw of its own (journal/bugs/amendment-shows-end-of-hold.md).

type drawID uint64

const commonDraw drawID = 0

// shares is the result of all draws for one outage.
type shares struct {
	common float64
	seed   uint64
}

func (env *environment) drawShares() shares {
	return shares{env.random.Float64(), env.random.Uint64()}
}

// getDelay returns a uniform part of spread.
func (drawn shares) getDelay(draw drawID, spread time.Duration) time.Duration {
	share := drawn.common
	if draw != commonDraw {
		digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, drawn.seed), uint64(draw)))
		share = float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
	}
	return time.Duration(share * float64(spread))
}

// assignDraw sets the draw and the hold of a new tip. An amendment takes those of what it amends, which readers link to it anyway.
func (sender *Sender) assignDraw(added *tip) {
	added.draw, added.heldUntil = commonDraw, sender.holds.commonUntil
	if !added.IsSigned && (!added.IsLinked || added.Message == nil || added.Message.GetClaimedFrameKind() <= message.FrameKindTip) {
		return
	}
	for _, id := range added.amendedIDs {
		if amended := sender.store.Find(id); amended != nil && !amended.IsFinal() && !amended.IsUnlimited {
			added.draw, added.heldUntil = amended.draw, amended.heldUntil
			return
		}
	}
	added.draw = drawID(sender.random.Uint64() | 1)
	added.heldUntil = sender.holds.startAt.Add(sender.drawShares().getDelay(added.draw, sender.holds.endAt.Sub(sender.holds.startAt)))
}

// computeHoldSpread returns J for a backlog of that duration, or 0 if the wait for a round hides as much.
func computeHoldSpread(members *roster.Roster, backlog time.Duration) time.Duration {
	onlineCount := float64(members.GetAnonymitySetSize()) * (1 - roster.ColluderShare) * roster.OnlineHonestShare
	spread := time.Duration(min(float64(backlog)/(maxReturnPosterior*onlineCount), float64(maxHold)))
	if !members.IsLarge() || spread <= roster.ToDuration(members.Parameters.RoundMs) {
		return 0
	}
	return spread
}

func (sender *Sender) drawHolds(now clock.Instant) {
	backlogStart := cmp.Or(sender.uptime.currentUntil, now.Network)
	for waiting := range sender.store.Pending {
		if waiting.Renewal.IsUnsent { // It may have waited through an earlier outage too.
			backlogStart = min(backlogStart, waiting.SubmittedAt)
		}
	}
	spread := max(sender.uptime.holdInterval.Until.Sub(now.Network), computeHoldSpread(sender.Roster, now.Network.Sub(backlogStart)))
	if spread == 0 || !sender.Roster.IsLarge() {
		return
	}
	shares, h := sender.drawShares(), &sender.holds
	h.commonUntil = max(h.commonUntil, now.Local.Add(shares.getDelay(commonDraw, spread)))
	if end := now.Local.Add(spread); end > h.endAt {
		h.startAt, h.endAt = now.Local, end
	}
	for waiting := range sender.store.Pending {
		waiting.heldUntil = max(waiting.heldUntil, now.Local.Add(shares.getDelay(waiting.draw, spread)))
	}
}

// recordStall follows a write during which others could see the log's synced height stop, before
// Conditions.IsDiskFailing says so. The broadcasts that have awaited a write would leave as that ends.
// A deferral usually ends with a renewal, so deferring that again would never end on a disk that is always slow.
func (sender *Sender) recordStall() {
	for _, waiting := range sender.store.List() {
		waiting.isResumed = waiting.isResumed || waiting.IsStoring() || waiting.IsRenewalUnstored() && waiting.deferral == deferral{}
	}
}

// endedOutage describes the time since other members last heard the available node.
type endedOutage struct {
	isVisible, isHostAffected bool
	duration                  time.Duration
}

// drawDeferrals applies to a broadcast that has returned too, because the node may be about to learn that it was dropped.
func (sender *Sender) drawDeferrals(now clock.Instant, outage endedOutage) {
	shares, running := sender.drawShares(), sender.listRunningDeferrals(now.Local)
	isRunning := func(earlier deferral) bool {
		return now.Local < earlier.until && (!earlier.isShortened || !outage.isVisible || !outage.isHostAffected)
	}
	for waiting := range sender.store.Pending {
		isLinkOutage := !waiting.isResumed && !outage.isHostAffected
		hasWaited := waiting.isResumed || outage.isVisible && now.Network.Sub(waiting.SubmittedAt) > MinVisibleOutage
		waiting.isResumed = false
		// A flapping link must not prolong a deferral for ever.
		if !hasWaited || !waiting.isAnonymous() || !waiting.canSend() || isRunning(waiting.deferral) {
			continue
		}
		if waiting.deferral = running[waiting]; isRunning(waiting.deferral) {
			continue
		}
		// It follows the other waits, which are too regular to hide a return.
		from, fullSpread := max(now.Local, waiting.decideAt, waiting.throttledUntil), waiting.getDeferralSpread(now.Network)
		spread := fullSpread
		if isLinkOutage && !waiting.hasPassedHour() {
			spread = min(spread, waiting.computeLinkSpread(outage.duration))
		}
		waiting.deferral = deferral{until: from.Add(shares.getDelay(waiting.draw, spread)), latestAt: from.Add(spread), isShortened: spread < fullSpread}
	}
}

// computeLinkSpread returns J after an outage of the link. Guessing a desk that has just recovered names at most the share
// T / (N * J) of all tips through those that it has kept back for the time T, however often links fail. So J is at least:
//   - half of T, which makes the desk at most three times as likely as another;
//   - what keeps the guess within maxRecoveredShare of the retried tips. Only those of maxDetectionDelay lose an attempt, and the skipped ones hide them;
//   - what limits the evidence against a channel or a conversation to roster.SlowUptimeBits.
func (t *tip) computeLinkSpread(outageDuration time.Duration) time.Duration {
	maxLikelihoodRatio := 3.0
	if t.isInAnonymousChannel() {
		maxLikelihoodRatio = math.Exp2(roster.SlowUptimeBits)
	}
	spread := float64(outageDuration+maxDetectionDelay) / (maxLikelihoodRatio - 1)
	skippedCount := t.Roster.GetChannelBudget().SkipShare * float64(t.Roster.GetAnonymitySetSize())
	return time.Duration(max(spread, float64(maxDetectionDelay)*(1/maxRecoveredShare-1)/max(skippedCount, 1)))
}

// listRunningDeferrals returns the latest deferral that each broadcast has or awaits. A further outage leaves that in
// force, so a new draw for the successors or amendments would publish a tip hours before its retraction.
func (sender *Sender) listRunningDeferrals(now clock.Local) map[*tip]deferral {
	running, runningByTag := map[*tip]deferral{}, map[message.Tag]deferral{}
	for _, e := range sender.store.List() {
		latest := runningByTag[e.Receipt.Tag]
		if e.phase != phaseReturned && e.deferral.until > max(now, latest.until) {
			latest = e.deferral
		}
		for _, id := range e.amendedIDs {
			if amended := sender.store.Find(id); running[amended].until > latest.until && !e.retracts(amended) {
				latest = running[amended]
			}
		}
		running[e], runningByTag[e.Receipt.Tag] = latest, latest
	}
	return running
}

// getDeferralSpread leaves half of the time in which t can still be sent to its bursts, which binds only under a short
// message_lifetime_hours. After a passed hour, a renewable message gets no such limit, because that would show when the node has returned.
func (t *tip) getDeferralSpread(now clock.Network) time.Duration {
	spread, sendableUntil := t.Roster.ComputeReturnSpread(), t.getExpiry(t.Message.Hour())
	if t.hasPassedHour() {
		spread = t.Roster.ComputeDeferralSpread()
	}
	if t.Message.IsRenewable() && (t.getLastHour() == unboundedHour || t.hasPassedHour()) {
		return spread
	}
	return min(spread, max(sendableUntil.Sub(now)-expiryMargin, 0)/2)
}
