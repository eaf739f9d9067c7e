package sender

import (
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
)

// Tips without a common tag form a series if their times link them, and their evidence then adds up as in a channel. The sender keeps
// an account of two kinds of series, and takes no tip that either cannot pay for (journal/series-budget.md):
//
//   - A run is tips that make up more than maxRunShare of the network's. Naming a desk for a thinner run is right no more often
//     than that share, so each minTipDistance tips of the network end the evidence of one.
//   - A queue is tips that find the next trees full. Their delay links them at any load, and colluders can fake a load.
//
// Only a refusal can keep that budget, because a tip that waited for it would show its queue by its delay.
const (
	// maxRunShare leaves a fifth of roster.MaxNamedShare to the run's budget, and to the other evidence.
	maxRunShare    = 0.8 * roster.MaxNamedShare
	minTipDistance = 1 / maxRunShare
	// maxUnlinkedCount tips are never a series. The budget of a single tip covers them.
	maxUnlinkedCount = 2
	// A spent budget is restored within seriesLifetime, whatever the network sends.
	seriesLifetime = 24 * time.Hour
	// A tip that follows its predecessor by uptimeInterval shows anew that its desk is online.
	uptimeInterval = time.Minute
)

// series is the evidence from tipCount linked tips. It is not stored, because it would show a seized desk's recent tips.
type series struct {
	bits, tipCount float64
	chargedAt      clock.Local
}

// forgetShare removes share of the series, or all of it.
func (linked *series) forgetShare(share float64) {
	remainingShare := 1 - min(share, 1)
	linked.bits, linked.tipCount = linked.bits*remainingShare, linked.tipCount*remainingShare
}

func (linked *series) addBody(now clock.Local, bits float64, newTipCount int) {
	if linked.tipCount > 0 && now.Sub(linked.chargedAt) >= uptimeInterval {
		bits += roster.SlowUptimeBits
	}
	linked.bits, linked.tipCount, linked.chargedAt = linked.bits+bits, max(linked.tipCount+float64(newTipCount), 1), now
}

// seriesAccount holds the series of one desk as of updatedAt, when the network had sent networkTipCount tips.
type seriesAccount struct {
	run, queue      series
	updatedAt       clock.Local
	networkTipCount uint64
}

// seriesRole is what links a tip to the earlier ones of its desk at its submission.
type seriesRole struct {
	// isInQueue: it finds the next trees full. isLinkable: it does, or it continues a run.
	isInQueue, isLinkable bool
	// isPackable: it may share a body with them, which shows their link. In a loaded network, their times would not.
	isPackable bool
}

// isInSeries reports whether t is an anonymous tip that no channel links to an earlier one.
func (t *tip) isInSeries() bool { return !t.IsUnlimited && t.Receipt.Sequence == 1 }

// listQueued returns the tips that await their first burst and can be in a series.
func (a *account) listQueued() (queued []*tip) {
	for pending := range a.store.Pending {
		if pending.isInSeries() && pending.burstCount == 0 {
			queued = append(queued, pending)
		}
	}
	return queued
}

// updateSeries forgets what the time and the network's tips since the last call have unlinked.
func (a *account) updateSeries() {
	const minDivisor = 1e-9
	state, tipCount := &a.series, a.Inbox.CountFirstMessages()
	restoredBits := a.Roster.GetChannelBudget().GetConversationBits() * float64(a.tickedAt.Sub(state.updatedAt)) / float64(seriesLifetime)
	for _, linked := range []*series{&state.run, &state.queue} {
		if restoredBits > 0 {
			linked.forgetShare(restoredBits / max(linked.bits, minDivisor))
		}
	}
	state.run.forgetShare(float64(tipCount-state.networkTipCount) / minTipDistance / max(state.run.tipCount, minDivisor))
	state.updatedAt, state.networkTipCount = a.tickedAt, tipCount
}

// findSeriesRole returns the role of a tip that is added after queued.
func (a *account) findSeriesRole(queued []*tip) (role seriesRole) {
	a.updateSeries()
	earlierCount := a.series.run.tipCount + float64(len(queued))
	role.isInQueue = len(queued) >= (a.Roster.GetTreeRate(a.Self)+1)*int(a.Roster.Parameters.TreesPerRound) // The last tree is split.
	role.isLinkable, role.isPackable = earlierCount > maxUnlinkedCount-1, earlierCount >= maxUnlinkedCount && !a.conditions.IsLoaded
	return role
}

// checkSeries returns a *outbox.BusyError if submission would begin channel in a series that cannot pay for it and for the queued tips.
// An amendment must not wait, and its tip has paid for it. A simulated large network has too few desks for any to stay within its share.
func (a *account) checkSeries(channel outbox.Channel, submission outbox.Submission) error {
	if channel.IsUnlimited || channel.Last.Sequence > 0 || len(submission.AmendedIDs) > 0 || submission.AcceptsExposure ||
		a.Roster.Parameters.NotAnonymous != 0 || a.Roster.ActiveCount() < roster.MinAnonymousMemberCount {
		return nil
	}
	queued, budget := a.listQueued(), a.Roster.GetChannelBudget()
	role := a.findSeriesRole(queued)
	treeCount := 1.0
	if len(queued) > 0 {
		treeCount = float64(countBodies(queued)+1) * budget.SplitCostFactor
	}
	balance := budget.GetConversationBits() - treeCount*a.getPresentCost().MeanBits
	if role.isLinkable && a.series.run.bits > balance || role.isInQueue && a.series.queue.bits > balance {
		return &outbox.BusyError{
			Reason:     "this desk has sent so many tips in a row that their times could identify it; wait for other desks' tips, or accept the exposure",
			RetryAfter: busyRetryDelay, IsSeriesLimit: true,
		}
	}
	return nil
}

// countBodies returns the bodies into which startSuccessors packs queued.
func countBodies(queued []*tip) (bodyCount int) {
	for remaining := slices.Clone(queued); len(remaining) > 0; bodyCount++ {
		first, isFull := remaining[0], false
		contents := []*message.Message{first.Message}
		remaining = slices.DeleteFunc(remaining[1:], func(later *tip) bool {
			if isFull || !later.joinsBodyOf(first) {
				return false
			}
			contents = append(contents, later.Message)
			isFull = !onion.FitsInCell(contents)
			return !isFull
		})
	}
	return bodyCount
}

// joinsBodyOf reports whether its tag or its time links t to first already.
func (t *tip) joinsBodyOf(first *tip) bool {
	return t.Receipt.Tag == first.Receipt.Tag || t.isPackable && t.isOneShot() && first.isOneShot()
}

// chargeSeries takes the tip whose body leaves in the tree of offer, which costs costFactor times as much as usual.
func (a *account) chargeSeries(sent *tip, offer relay.Offer, costFactor float64) {
	if !sent.isInSeries() {
		return
	}
	newTipCount, isInQueue := 0, false
	for _, carried := range append([]*tip{sent}, sent.sharers...) {
		if isInQueue = isInQueue || carried.isInQueue; carried.isInSeries() && !carried.isCharged {
			newTipCount, carried.isCharged = newTipCount+1, true
		}
	}
	cost := a.getAttemptCost(offer)
	bits := cost.RetryBits + a.conditions.ArrivalProbability*cost.ArrivalBits
	if newTipCount > 0 {
		bits = cost.FirstBits
	}
	a.updateSeries()
	if a.series.run.addBody(a.tickedAt, costFactor*bits, newTipCount); isInQueue {
		a.series.queue.addBody(a.tickedAt, costFactor*bits, newTipCount)
	}
}
