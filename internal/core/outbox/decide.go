package outbox

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

const (
	// deadlineTolerance lets a deadline that falls on the start of a round apply to
	// that round, although the clock's offset has moved since it was set.
	deadlineTolerance = 100 * time.Millisecond
	// After promptRepeatCount repeats, each further one doubles the retry delay. Directories can thus draw
	// no more trees from a sender than colluders that drop them (backoff.go).
	promptRepeatCount = 2
	// lastVerdictTimeout is how long a node that has resumed awaits the verdict on a message that it can no longer send.
	lastVerdictTimeout = 2 * time.Minute
	// repeatDelay after a rejection's checkpoint, all nodes take offers of the message again.
	repeatDelay = follower.EffectDelay + 5*time.Second
)

// Tick reads the chain and makes the decisions that are due. Call it before the trees
// of a round are built, and several times a second.
func (outbox *Outbox) Tick(now clock.Instant) {
	if outbox.conditions.isReady() {
		outbox.readyAt = now
	}
	outbox.holdAfterOutage(now)
	outbox.recordUptime(now.Network)
	outbox.followChain(now)
	outbox.advanceChannelCheck(now)
	outbox.writer.scheduleWrite(now.Network)
	outbox.finishListedInGaps()
	predecessors := map[message.Tag]*entry{}
	for _, pending := range outbox.entries {
		if pending.Receipt.State != StatePending {
			continue
		}
		if outbox.advanceBroadcast(now, pending, predecessors[pending.Receipt.Tag]); !pending.isFinal() {
			predecessors[pending.Receipt.Tag] = pending
		}
	}
	outbox.forgetReceipts(now.Local)
}

// advanceBroadcast takes the nearest earlier broadcast of the channel that is pending, or nil, as predecessor.
func (outbox *Outbox) advanceBroadcast(now clock.Instant, pending, predecessor *entry) {
	outbox.reviewEmissions(pending)
	pending.awaitsPredecessor = predecessor != nil && outbox.holdsSuccessors(predecessor) || outbox.awaitsAmended(pending)
	if pending.phase == phaseSending && outbox.isHeld(pending) {
		pending.phase = phaseWaiting // A node that wakes from a suspension emits trees before it is ready.
	}
	if outbox.isAcceptanceDue(now, pending) && pending.phase != phaseSending && predecessor == nil && !outbox.awaitsCorrection(pending) {
		outbox.acceptBroadcast(pending)
		return
	}
	if !outbox.conditions.IsBeyondFaultBound {
		pending.decideAt = min(pending.decideAt, pending.recoveredDecideAt)
	}
	if pending.phase == phaseWaiting && pending.Message.Hour() < outbox.Inbox.Chain.Head().FirstOpenHour && !outbox.canSend(pending) {
		pending.decideAt = now.Local // No backoff delays its failure.
	}
	if pending.phase != phaseSending && now.Local.Add(deadlineTolerance) >= pending.decideAt {
		outbox.decidePhase(now, pending, predecessor)
	}
	// During an outage the passed hour stays, so that drawDeferrals sees it.
	if pending.phase == phaseDue && outbox.conditions.isReady() && !outbox.isHeld(pending) && outbox.needsRenewal(pending) && outbox.canSend(pending) {
		outbox.renewChannel(now.Network, pending)
	}
}

// decidePhase is the decision at pending.decideAt.
func (outbox *Outbox) decidePhase(now clock.Instant, pending, predecessor *entry) {
	if outbox.observeReturn(pending) != nil {
		return // A failed read is no evidence, so a later Tick decides.
	}
	pending.decideAt, pending.recoveredDecideAt = now.Local.Add(roster.ToDuration(outbox.Roster.Parameters.RetryDelayMs)), clock.Never
	if pending.hasGap() {
		outbox.rescanDamaged()
	}
	if pending.phase == phaseReturned || !outbox.conditions.isReady() || !outbox.isScanned(pending.Search.Position) {
		return
	}
	// After an outage of the chain, the hour closes only hours later. Running directories would have listed the message by now.
	if outbox.needsRenewal(pending) && !outbox.canSend(pending) && outbox.Inbox.Chain.IsFresh(now.Local) && outbox.wasReady && now.Local.Sub(outbox.resumedAt) > lastVerdictTimeout {
		pending.IsWithheld = true
	}
	if outbox.finishIfSuperseded(pending) || outbox.failIfUnlistable(pending, predecessor) {
		return
	}
	switch {
	case now.Local < pending.deferredUntil || !outbox.canSend(pending):
		if pending.phase == phaseDue {
			pending.phase = phaseWaiting
		}
	case outbox.conditions.IsBacklogged: // The message may be among those that the node has yet to download.
	case outbox.awaitsImport(pending):
	case pending.phase != phaseDropped:
		pending.phase = phaseDue
	case outbox.isRepeatDue(now, pending, predecessor):
		outbox.beginRepeat(pending, predecessor)
	}
}

// beginRepeat takes a broadcast from phaseDropped to phaseDue. It then has bursts until it returns again.
func (outbox *Outbox) beginRepeat(dropped, predecessor *entry) {
	dropped.repeatCount, dropped.seriesCount = dropped.repeatCount+1, 0
	if !dropped.IsPublic {
		dropped.seriesCount = float64(max(dropped.repeatCount-promptRepeatCount, 0))
	}
	dropped.phase, dropped.rejection, dropped.recoveredSeriesCount = phaseDue, rejection{}, dropped.seriesCount
	dropped.wasPredecessorFinal = predecessor == nil
}

// awaitsImport reports whether an earlier release may have sent pending, whose log the chain has yet to list.
func (outbox *Outbox) awaitsImport(pending *entry) bool {
	followed := outbox.Inbox.Chain
	return pending.burstCount == 0 && !pending.Renewal.IsUnsent && (followed.Epoch() == nil || followed.Head().Import.IsOpen)
}

// observeReturn moves pending to phaseReturned or phaseDropped if the inbox or the chain shows that.
func (outbox *Outbox) observeReturn(pending *entry) error {
	switch {
	case pending.Search.Result == SearchListed, outbox.Inbox.IsPooled(pending.Receipt.ID):
		pending.phase = phaseReturned
	case pending.phase == phaseReturned, pending.rejection.reason != 0:
		pending.phase = phaseDropped
	case pending.phase != phaseDropped && pending.repeatCount == 0:
		found, err := outbox.Inbox.FindLogged(pending.Message.Fingerprint(), pending.Message.Form())
		if found.IsLogged {
			pending.phase, pending.repeatAt = phaseDropped, outbox.tickedAt+1 // The search has time until the next decision.
			outbox.rescanBefore(pending.Search.Position)
		}
		return err
	}
	return nil
}

// isRepeatDue reports whether a broadcast in phaseDropped is sent again now.
func (outbox *Outbox) isRepeatDue(now clock.Instant, dropped, predecessor *entry) bool {
	switch {
	case now.Local < dropped.repeatAt, dropped.rejection.reason == chain.ReasonListed:
		return false
	case predecessor == nil:
		return true
	case predecessor.phase == phaseDropped:
		return false
	// The last prompt repeat of an orphan awaits its predecessor, because it could be set aside again before that.
	case predecessor.repeatCount > dropped.repeatCount && (dropped.repeatCount+1 < promptRepeatCount || dropped.rejection.reason != chain.ReasonOrphan):
		return true
	}
	// The directories list an orphan with its predecessor, if they run.
	return predecessor.phase == phaseReturned && (dropped.rejection.reason != chain.ReasonOrphan || !outbox.Inbox.Chain.IsFresh(now.Local))
}

// awaitsDirectories reports whether a burst of e could achieve nothing until checkpoints arrive again, or make room in the pools.
// It also covers the time until the next decision fails a version that a new epoch has made unsafe.
func (outbox *Outbox) awaitsDirectories(e *entry) bool {
	needsListing := inbox.NeedsListing(e.Message)
	return outbox.isRenewedTooFar(e) || needsListing && !outbox.Inbox.HasBufferRoom(outbox.conditions.areTokensRequired()) ||
		!outbox.Inbox.Chain.IsFresh(outbox.tickedAt) && (needsListing && e.repeatCount > 0 || e.hasGap() && !e.IsCancellable)
}
