package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A broadcast that is pending during an outage would leave as its desk returns, which colluders see. However short the outage,
// they would name that sender by always guessing the desk that has just returned. So the broadcast is deferred
// for a uniform part of the time in which minReturnCount desks return (journal/bugs/short-outage-names-sender.md).

const (
	// maxDeferral trades the delay of a broadcast with a passed hour against the number of desks that
	// have returned meanwhile. It is exceeded only if those would be under minReturnCount.
	maxDeferral    = time.Hour
	minReturnCount = 72
	// hourlyReturnShare assumes that 8% of the members are honest and down, for 8 hours on average.
	// It is not measured, because colluders can fake returns.
	hourlyReturnShare = 0.01
	// MinVisibleOutage is the silence after which neighbors and first hops can tell that a node was away. A restart always shows.
	MinVisibleOutage = 3 * time.Second
)

// presence is what other members can see of this node's outages.
type presence struct {
	// availableAt is the last time at which the node was known to be available. It is zero until hasBeenAvailable.
	availableAt      clock.Instant
	hasBeenAvailable bool
	// isAway: a visible outage is in progress.
	isAway bool
}

// isAvailable is false whenever other members could see that the node is not working. A cut shows in
// the missing replies long before the node lacks a majority.
func (conditions Conditions) isAvailable(now clock.Local) bool {
	return conditions.isReady() && conditions.NoTreeReason == "" && !conditions.IsDiskFailing && !conditions.AreCellsLost &&
		now.Sub(cmp.Or(conditions.LastReplyAt, now)) <= MinVisibleOutage
}

// deferAfterOutage stops the anonymous bursts during a visible outage, and defers them at its end.
func (outbox *Outbox) deferAfterOutage(now clock.Instant, isAvailable bool) {
	p := &outbox.presence
	// Local time can stop during a suspension, and network time can step back.
	isVisible := !p.hasBeenAvailable || max(now.Local.Sub(p.availableAt.Local), now.Network.Sub(p.availableAt.Network)) > MinVisibleOutage
	if p.isAway = isVisible && !isAvailable; !isAvailable {
		return
	}
	if isVisible || slices.ContainsFunc(outbox.entries, func(e *entry) bool { return e.isResumed }) {
		outbox.drawDeferrals(now, isVisible)
	}
	silence := max(now.Local.Sub(cmp.Or(outbox.conditions.LastReplyAt, now.Local)), 0)
	p.availableAt, p.hasBeenAvailable = clock.Instant{Local: now.Local.Add(-silence), Network: now.Network.Add(-silence)}, true
}

// recordStall follows a write during which others could see the log's synced height stop, before
// Conditions.IsDiskFailing says so. The broadcasts that have awaited a write would leave as that ends.
// A deferral usually ends with a renewal, so deferring that again would never end on a disk that is always slow.
func (outbox *Outbox) recordStall() {
	for _, waiting := range outbox.entries {
		waiting.isResumed = waiting.isResumed || waiting.isStoring() || waiting.isRenewalUnstored && waiting.deferral == deferral{}
	}
}

// drawDeferrals applies to a broadcast that has returned too, because the node may be about to learn that it was dropped.
func (outbox *Outbox) drawDeferrals(now clock.Instant, isAfterOutage bool) {
	shares, running := outbox.drawShares(), outbox.listRunningDeferrals(now.Local)
	for _, waiting := range outbox.entries {
		hasWaited := waiting.isResumed || isAfterOutage && now.Network.Sub(waiting.SubmittedAt) > MinVisibleOutage
		// A flapping link must not prolong a deferral for ever.
		if waiting.isResumed = false; !hasWaited || waiting.isFinal() || !outbox.isAnonymous(waiting) || !outbox.canSend(waiting) || now.Local < waiting.deferral.until {
			continue
		}
		if waiting.deferral = running[waiting]; waiting.deferral != (deferral{}) {
			continue
		}
		// It follows the other waits, which are too regular to hide a return.
		from, spread := max(now.Local, waiting.decideAt, waiting.deferredUntil), outbox.getDeferralSpread(now.Network, waiting)
		waiting.deferral = deferral{until: from.Add(shares.getDelay(waiting.draw, spread)), latestAt: from.Add(spread)}
	}
}

// listRunningDeferrals returns the latest deferral that each broadcast has or awaits. A further outage leaves that in
// force, so a new draw for the successors or amendments would publish a tip hours before its retraction.
func (outbox *Outbox) listRunningDeferrals(now clock.Local) map[*entry]deferral {
	running, runningByTag := map[*entry]deferral{}, map[message.Tag]deferral{}
	for _, e := range outbox.entries {
		latest := runningByTag[e.Receipt.Tag]
		if e.phase != phaseReturned && e.deferral.until > max(now, latest.until) {
			latest = e.deferral
		}
		for _, id := range e.amendedIDs {
			if amended := outbox.entriesByID[id]; running[amended].until > latest.until && !e.retracts(amended) {
				latest = running[amended]
			}
		}
		running[e], runningByTag[e.Receipt.Tag] = latest, latest
	}
	return running
}

// deferral is zero unless a broadcast has met an outage. It ends at until, which is at most latestAt.
type deferral struct{ until, latestAt clock.Local }

// getDeferralSpread leaves half of the time in which waiting can still be sent to its bursts, which binds only under a short
// message_lifetime_hours. After a passed hour, a renewable message gets no such limit, because that would show when the node has returned.
func (outbox *Outbox) getDeferralSpread(now clock.Network, waiting *entry) time.Duration {
	spread, sendableUntil := ComputeReturnSpread(outbox.Roster), outbox.getExpiry(waiting.Message.Hour())
	if outbox.hasPassedHour(waiting) {
		spread = ComputeDeferralSpread(outbox.Roster)
	}
	if waiting.Message.IsRenewable() && (outbox.getLastHour(waiting) == unboundedHour || outbox.hasPassedHour(waiting)) {
		return spread
	}
	return min(spread, max(sendableUntil.Sub(now)-expiryMargin, 0)/2)
}

// ComputeReturnSpread returns the longest deferral of a broadcast whose hour has not passed, which is 0 in a small network.
func ComputeReturnSpread(members *roster.Roster) time.Duration {
	if !members.IsLarge() {
		return 0
	}
	return time.Duration(minReturnCount / (hourlyReturnShare * float64(members.GetAnonymitySetSize())) * float64(time.Hour))
}

// ComputeDeferralSpread returns the longest deferral after an outage.
func ComputeDeferralSpread(members *roster.Roster) time.Duration {
	if !members.IsLarge() {
		return 0
	}
	return max(ComputeReturnSpread(members), maxDeferral)
}

// isDeferred reports whether a broadcast that needs a burst waits because of an outage.
func (outbox *Outbox) isDeferred(e *entry) bool {
	return e.phase != phaseReturned && (e.awaitsPredecessor || outbox.tickedAt < e.deferral.until && outbox.isAnonymous(e))
}

// holdsSuccessors reports whether the later broadcasts of the channel of e must wait. They
// would be orphans, and would show the channel's resumption and the passed hour of e.
func (outbox *Outbox) holdsSuccessors(e *entry) bool {
	return e.awaitsPredecessor ||
		!e.isFinal() && e.phase != phaseReturned && outbox.isAnonymous(e) && outbox.canSend(e) && (outbox.tickedAt < max(e.heldUntil, e.deferral.until) || outbox.needsRenewal(e) || e.isRenewalUnstored)
}

// GetDeferralWarning describes the wait of the broadcasts that are deferred or held, or returns "". It
// has only an upper bound, because the time at which a broadcast leaves would identify it.
func (outbox *Outbox) GetDeferralWarning() string {
	latestAt := clock.Local(0)
	for _, e := range outbox.entries {
		if e.isFinal() || e.phase == phaseReturned || !outbox.isAnonymous(e) {
			continue
		}
		if outbox.tickedAt < e.deferredUntil {
			latestAt = max(latestAt, e.deferredUntil)
		}
		if outbox.tickedAt < e.deferral.until {
			latestAt = max(latestAt, e.deferral.latestAt)
		}
		if outbox.tickedAt < e.heldUntil {
			latestAt = max(latestAt, outbox.holdsEndAt)
		}
	}
	if latestAt == 0 {
		return ""
	}
	return fmt.Sprintf("a tip follows an outage of this desk or has had many attempts, and waits so that its arrival does not reveal its sender; "+
		"it leaves at a random time within %d minutes, so keep Treecast running and do not send it again", int(latestAt.Sub(outbox.tickedAt)/time.Minute)+1)
}
