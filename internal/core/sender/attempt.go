package sender

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/relay"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
)

// After starvationTimeout, bursts start at the floor of the admission probability or
// above. Traffic that ignores admission can keep the probability below it for ever.
const starvationTimeout = 2 * time.Minute

// TakeAttempt returns what the tree of offer carries. The first attempts of two single tips split it, so that the second waits no round.
func (sender *Sender) TakeAttempt(offer relay.Offer) relay.Content {
	draw := sender.random.Float64()
	first := sender.selectBurst(offer, draw)
	if first == nil {
		return relay.Content{}
	}
	budget := sender.Roster.GetChannelBudget()
	carriers := []*tip{first}
	isLastLane := offer.Lane == sender.Roster.GetTreeRate(sender.Self)-1
	if isLastLane && first.isOneShot() && first.burstCount == 1 && sender.Roster.Parameters.CanSplitTrees() {
		if second := sender.startDueBurst(draw, func(e *tip) bool { return e.isOneShot() && e.burstCount == 0 }); second != nil {
			carriers = append(carriers, second)
		}
	}
	carriers = slices.DeleteFunc(carriers, func(sent *tip) bool {
		sent.advanceBurst(offer)
		return sent.drawSkip(budget.SkipShare)
	})
	var content relay.Content
	for index, sent := range carriers {
		sender.account.chargeAttempt(sent, offer)
		sender.account.chargeSeries(sent, offer, []float64{1, budget.SplitCostFactor}[len(carriers)-1])
		if body := sent.buildBody(); index == 0 {
			content = body
		} else {
			content.Second = &body
		}
	}
	return content
}

// advanceBurst counts the tree of offer as an attempt of t and its sharers.
func (t *tip) advanceBurst(offer relay.Offer) {
	t.burst.lastTurn = offer.Turn
	t.burst.sentCount++
	if t.burst.sentCount == t.burst.size {
		t.phase = phaseWaiting
	}
	t.sharers = slices.DeleteFunc(t.sharers, (*tip).IsFinal)
	for _, later := range t.sharers {
		later.scheduleDecision(offer.ReleaseAt)
	}
	t.scheduleDecision(offer.ReleaseAt)
}

func (t *tip) buildBody() relay.Content {
	body := relay.Content{Message: t.getContent()}
	for _, later := range t.sharers {
		body.Successors = append(body.Successors, later.getContent())
	}
	return body
}

// drawSkip reports whether cover replaces the first attempt of t, which then continues as after a lost one.
func (t *tip) drawSkip(share float64) bool {
	isSkipped := t.burstCount == 1 && share > 0 && t.isAnonymous() && t.random.Float64() < share
	t.wasSkipped = t.wasSkipped || isSkipped
	return isSkipped
}

// selectBurst returns the tip that the tree of offer carries, or nil.
func (sender *Sender) selectBurst(offer relay.Offer, draw float64) *tip {
	running := sender.findRunningBurst(offer)
	// With a merge, a new burst takes turns from those that have begun. Those are neither retried nor
	// accepted before their last tree, so it must not starve them. Plain trees would show each missed turn.
	if running != nil && (!sender.hasMerge() || offer.Turn-running.burst.lastTurn > uint64(running.burst.size)) {
		return running
	}
	return cmp.Or(sender.startDueBurst(draw, func(e *tip) bool { return e.fitsOffer(offer) }), running)
}

// findRunningBurst returns the burst that has waited longest for a tree, or nil.
func (sender *Sender) findRunningBurst(offer relay.Offer) (running *tip) {
	for _, e := range sender.store.List() {
		if e.phase == phaseSending && e.burst.lastTurn != offer.Turn && e.fitsOffer(offer) && (running == nil || e.burst.lastTurn < running.burst.lastTurn) {
			running = e
		}
	}
	return running
}

// startDueBurst starts the oldest due burst of a tip that isFit accepts, and returns that tip or nil.
func (sender *Sender) startDueBurst(draw float64, isFit func(*tip) bool) *tip {
	index := slices.IndexFunc(sender.store.List(), func(e *tip) bool { return isFit(e) && e.prepareDueBurst(draw) })
	if index < 0 || !sender.conditions.isReady() {
		return nil
	}
	started := sender.store.List()[index]
	started.startBurst(started.getBurstSize())
	if sender.hasMerge() {
		started.sharers = sender.startSuccessors(started, sender.store.List()[index+1:], draw)
	}
	started.countArrivals()
	return started
}

// prepareDueBurst cancels the retry of a tip that has returned since the decision. A needless one shows that its sender got it late.
func (t *tip) prepareDueBurst(draw float64) bool {
	if t.phase == phaseDue && t.burstCount > 0 && t.hasReturned() {
		t.phase = phaseReturned
	}
	return !t.IsPublic && t.isSendable() && t.isBurstAdmitted(draw) && t.prepareToken()
}

// startBurst begins a burst of attemptCount trees. One that needs no tree of its own has an attemptCount of 0.
func (t *tip) startBurst(attemptCount int) {
	t.phase = phaseSending
	if attemptCount == 0 {
		t.phase = phaseWaiting
	}
	t.burst, t.burstCount = burst{size: attemptCount}, t.burstCount+1
	t.burstStartedAt, t.sharers, t.IsCancellable = t.tickedAt, nil, false
	share := computeSeriesShare(t.Roster.Parameters, max(attemptCount, 1))
	if t.hasSpentPromptArrivals() {
		share = spentSeriesCount
	}
	t.seriesCount += share
	if !t.conditions.IsBeyondFaultBound {
		t.recoveredSeriesCount += share
	}
}

// startSuccessors returns the due candidates that share the trees of first, and starts their
// bursts. Their tag or their times link them to it already.
func (sender *Sender) startSuccessors(first *tip, candidates []*tip, draw float64) (sharers []*tip) {
	contents := []*message.Message{first.getContent()}
	for _, later := range candidates {
		if !later.joinsBodyOf(first) || !later.prepareDueBurst(draw) && !later.prepareOrphan() {
			continue
		}
		if contents = append(contents, later.getContent()); !onion.FitsInCell(contents) {
			break
		}
		if later.phase == phaseDue {
			later.carrierID = first.Receipt.ID
			later.startBurst(0)
		}
		sharers = append(sharers, later)
	}
	return sharers
}

// prepareOrphan reports whether t was set aside as an orphan, and can share a tree of an earlier broadcast of its
// channel. That needs no tree, and so is no repeat. Repeats would spend the channel's maxArrivalCount.
func (t *tip) prepareOrphan() bool {
	return t.phase == phaseDropped && t.rejection.reason == chain.ReasonOrphan && t.tickedAt >= t.repeatAt && !t.isHeld() &&
		t.canSend() && !t.IsRenewalUnstored() && !t.needsRenewal() && t.prepareToken()
}

// isBurstAdmitted applies what the admission probability has lost since t was
// admitted. Applying all of it again would queue every broadcast of a steady overload.
// All broadcasts share a tree's uniform draw, so more of them start no more bursts.
func (t *tip) isBurstAdmitted(draw float64) bool {
	isStarved := t.readyAt.Network.Sub(t.SubmittedAt) > starvationTimeout
	probability := t.conditions.AdmissionProbability / cmp.Or(t.admissionProbability, 1)
	if t.burstCount > 0 {
		probability /= max(t.conditions.RetrySpread, 1)
	}
	return isStarved && draw < t.conditions.FloorProbability || draw < probability
}

// scheduleDecision fixes the next decision relative to the node's own schedule.
func (t *tip) scheduleDecision(releaseAt clock.Local) {
	t.decideAt = releaseAt.Add(computeRetryDelay(t.Roster.Parameters, t.seriesCount))
	t.recoveredDecideAt = releaseAt.Add(computeRetryDelay(t.Roster.Parameters, t.recoveredSeriesCount))
}
