package sender

import (
	"fmt"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// ListProgress describes the stored tips that are pending, and the failed ones that still have a receipt, in submission order.
func (sender *Sender) ListProgress() (list []outbox.Progress) {
	for _, t := range sender.store.List() {
		switch progress := (outbox.Progress{Receipt: t.getReportedReceipt()}); {
		case progress.Receipt.State == outbox.StatePending:
			progress.Message, progress.Reason = t.Message, t.findReason()
			progress.IsCancellable = t.isCertainlyUnsent() && !t.Inbox.IsPooled(t.Receipt.ID)
			if progress.Reason == outbox.ReasonDeferred || progress.Reason == outbox.ReasonRetryLimit {
				progress.MaxWait = sender.findLatestDeparture(t).Sub(sender.tickedAt)
			}
			list = append(list, progress)
		case progress.Receipt.State == outbox.StateFailed && !t.IsClosed():
			list = append(list, progress)
		}
	}
	return list
}

// findReason applies to a tip whose reported state is pending.
func (t *tip) findReason() outbox.Reason {
	hasSpread := t.getReportedReceipt().HasSpread
	switch blocking := t.findOutageObstacle(); {
	case t.IsFinal():
		return outbox.ReasonConfirmation
	case t.conditions.IsUDPBlocked && !t.IsPublic && !hasSpread:
		return outbox.ReasonUDPBlocked
	case !t.conditions.isAvailable(t.tickedAt) && (!t.conditions.IsUDPBlocked || !t.conditions.isReady()), blocking == obstacleOutage && !hasSpread:
		return outbox.ReasonOffline
	case hasSpread && t.Inbox.Chain.IsFresh(t.tickedAt):
		return outbox.ReasonConfirmation
	case hasSpread:
		return outbox.ReasonDirectories
	case blocking == obstaclePredecessor:
		return outbox.ReasonPredecessor
	case t.tickedAt < t.throttledUntil:
		return outbox.ReasonRetryLimit
	case blocking == obstacleDeferral, blocking == obstacleHold:
		return outbox.ReasonDeferred
	case t.awaitsDirectories():
		return outbox.ReasonDirectories
	case t.conditions.areTokensRequired() || t.conditions.AdmissionProbability < 1:
		return outbox.ReasonOverload
	}
	return outbox.ReasonSending
}

// findLatestDeparture returns an upper bound on the deliberate waits of t, or 0 if it has none.
func (sender *Sender) findLatestDeparture(t *tip) (latestAt clock.Local) {
	if sender.tickedAt < t.throttledUntil {
		latestAt = t.throttledUntil
	}
	if sender.tickedAt < t.deferral.until {
		latestAt = max(latestAt, t.deferral.latestAt)
	}
	if sender.tickedAt < t.heldUntil {
		latestAt = max(latestAt, sender.holds.endAt)
	}
	return latestAt
}

// GetDeferralWarning describes the wait of the tips that are deferred or held, or returns "". It
// has only an upper bound, because the time at which a tip leaves would identify it.
func (sender *Sender) GetDeferralWarning() string {
	latestAt := clock.Local(0)
	for t := range sender.store.Pending {
		if t.phase != phaseReturned && t.isAnonymous() {
			latestAt = max(latestAt, sender.findLatestDeparture(t))
		}
	}
	if latestAt == 0 {
		return ""
	}
	return fmt.Sprintf("a tip follows an outage of this desk or has had many attempts, and waits so that its arrival does not reveal its sender; "+
		"it leaves at a random time within %d minutes, so keep Treecast running and do not send it again", int(latestAt.Sub(sender.tickedAt)/time.Minute)+1)
}

// ReleaseBroadcast ends the deferral and the hold of one tip, whose sender accepts being named. That would name the
// sender of its channel too, so the channel ends. The release is not stored, and a further outage defers the tip again.
func (sender *Sender) ReleaseBroadcast(id message.ID) error {
	released := sender.store.Find(id)
	if released == nil || released.Receipt.State != outbox.StatePending {
		return fmt.Errorf("%w: it is not pending", outbox.ErrNotDeferred)
	}
	switch reason := released.findReason(); {
	case reason == outbox.ReasonPredecessor:
		return fmt.Errorf("%w: it follows an earlier tip that is deferred; release that one first", outbox.ErrNotDeferred)
	case reason != outbox.ReasonDeferred:
		return fmt.Errorf("%w: its reason is %s; expected %s", outbox.ErrNotDeferred, reason, outbox.ReasonDeferred)
	}
	released.heldUntil, released.deferral = 0, deferral{until: sender.tickedAt}
	sender.store.Channels.End(released.Receipt.Tag, outbox.EndReleased)
	sender.store.RequestWrite()
	return nil
}
