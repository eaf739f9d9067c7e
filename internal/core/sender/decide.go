package sender

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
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

// advanceTip takes the nearest earlier broadcast of the channel that is pending, or nil, as predecessor.
func (sender *Sender) advanceTip(now clock.Instant, pending, predecessor *tip) {
	pending.reviewEmissions()
	pending.awaitsPredecessor = predecessor != nil && predecessor.holdsSuccessors() || pending.awaitsAmended()
	if pending.phase == phaseSending && pending.isHeld() {
		pending.phase = phaseWaiting // A node that wakes from a suspension emits trees before it is ready.
	}
	if sender.isAcceptanceDue(now, pending) && pending.phase != phaseSending && predecessor == nil && !pending.awaitsCorrection() {
		sender.acceptTip(pending)
		return
	}
	if !sender.conditions.IsBeyondFaultBound {
		pending.decideAt = min(pending.decideAt, pending.recoveredDecideAt)
	}
	if pending.phase == phaseWaiting && pending.Message.Hour() < sender.Inbox.Chain.Head().FirstOpenHour && !pending.canSend() {
		pending.decideAt = now.Local // No backoff delays its failure.
	}
	if pending.phase != phaseSending && now.Local.Add(deadlineTolerance) >= pending.decideAt {
		sender.decidePhase(now, pending, predecessor)
	}
	// During an outage the passed hour stays, so that drawDeferrals sees it.
	if pending.phase == phaseDue && sender.conditions.isReady() && !pending.isHeld() && pending.needsRenewal() && pending.canSend() {
		pending.renewChannel(now.Network)
	}
}

// decidePhase is the decision at pending.decideAt.
func (sender *Sender) decidePhase(now clock.Instant, pending, predecessor *tip) {
	if sender.observeReturn(pending) != nil {
		return // A failed read is no evidence, so a later Tick decides.
	}
	pending.decideAt, pending.recoveredDecideAt = now.Local.Add(roster.ToDuration(sender.Roster.Parameters.RetryDelayMs)), clock.Never
	if pending.hasGap() {
		sender.scanner.rescanDamaged()
	}
	if pending.phase == phaseReturned || !sender.conditions.isReady() || !sender.scanner.isScanned(pending.Search.Position) {
		return
	}
	// After an outage of the chain, the hour closes only hours later. Running directories would have listed the message by now.
	if pending.needsRenewal() && !pending.canSend() && sender.Inbox.Chain.IsFresh(now.Local) && sender.uptime.isAvailable() && now.Local.Sub(sender.uptime.resumedAt) > lastVerdictTimeout {
		pending.IsWithheld = true
	}
	if pending.finishIfSuperseded() || sender.failIfUnlistable(pending, predecessor) {
		return
	}
	switch {
	case now.Local < pending.throttledUntil || !pending.canSend():
		if pending.phase == phaseDue {
			pending.phase = phaseWaiting
		}
	case sender.conditions.IsBacklogged: // The message may be among those that the node has yet to download.
	case pending.awaitsImport():
	case pending.phase != phaseDropped:
		pending.phase = phaseDue
	case pending.isRepeatDue(now, predecessor):
		pending.beginRepeat(predecessor)
	}
}

// beginRepeat takes a broadcast from phaseDropped to phaseDue. It then has bursts until it returns again.
func (t *tip) beginRepeat(predecessor *tip) {
	t.repeatCount, t.seriesCount = t.repeatCount+1, 0
	if !t.IsPublic {
		t.seriesCount = float64(max(t.repeatCount-promptRepeatCount, 0))
	}
	t.phase, t.rejection, t.recoveredSeriesCount = phaseDue, rejection{}, t.seriesCount
	t.wasPredecessorFinal = predecessor == nil
}

// awaitsImport reports whether an earlier release may have sent t, whose log the chain has yet to list.
func (t *tip) awaitsImport() bool {
	followed := t.Inbox.Chain
	return t.burstCount == 0 && !t.Renewal.IsUnsent && (followed.Epoch() == nil || followed.Head().Import.IsOpen)
}

func (t *tip) hasReturned() bool {
	return t.Search.Result == outbox.SearchListed || t.Inbox.IsPooled(t.Receipt.ID)
}

// observeReturn moves pending to phaseReturned or phaseDropped if the inbox or the chain shows that.
func (sender *Sender) observeReturn(pending *tip) error {
	switch {
	case pending.hasReturned():
		pending.phase = phaseReturned
	case pending.phase == phaseReturned, pending.rejection.reason != 0:
		pending.phase = phaseDropped
	case pending.phase != phaseDropped && pending.repeatCount == 0:
		found, err := sender.Inbox.FindLogged(pending.Message.Fingerprint(), pending.Message.Form())
		if found.IsLogged {
			pending.phase, pending.repeatAt = phaseDropped, sender.tickedAt+1 // The search has time until the next decision.
			sender.scanner.rescanBefore(pending.Search.Position)
		}
		return err
	}
	return nil
}

// isRepeatDue reports whether a broadcast in phaseDropped is sent again now.
func (t *tip) isRepeatDue(now clock.Instant, predecessor *tip) bool {
	switch {
	case now.Local < t.repeatAt, t.rejection.reason == chain.ReasonListed:
		return false
	case predecessor == nil:
		return true
	case predecessor.phase == phaseDropped:
		return false
	// The last prompt repeat of an orphan awaits its predecessor, because it could be set aside again before that.
	case predecessor.repeatCount > t.repeatCount && (t.repeatCount+1 < promptRepeatCount || t.rejection.reason != chain.ReasonOrphan):
		return true
	}
	// The directories list an orphan with its predecessor, if they run.
	return predecessor.phase == phaseReturned && (t.rejection.reason != chain.ReasonOrphan || !t.Inbox.Chain.IsFresh(now.Local))
}
