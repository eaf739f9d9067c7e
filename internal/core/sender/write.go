package sender

import (
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// RequestLastWrite precedes a stop. It leaves out the acceptances that are not stored yet, because the floor may pass them before the next start.
func (sender *Sender) RequestLastWrite() {
	sender.undoAcceptances()
	sender.store.RequestWrite()
}

// TakeWrite returns the snapshot to store, or nil if none is due. Call it after every event.
func (sender *Sender) TakeWrite(now clock.Local) *outbox.Snapshot {
	store, u := sender.store, &sender.uptime
	if !store.IsWriteDue() {
		return nil
	}
	snapshot, isWaiting := &outbox.Snapshot{}, sender.listLongWaits()
	if sender.Roster.IsLarge() {
		snapshot.HoldInterval = u.holdInterval
	}
	store.BeginWrite(now, snapshot, func(t *tip) bool { return isWaiting[t] })
	snapshot.Outages, snapshot.ShortOutages = selectChargeable(u.outages, snapshot.Channels), selectChargeable(u.shortOutages, snapshot.Channels)
	if !store.IsIdle() { // Otherwise these would show when the last tip was accepted.
		snapshot.CurrentUntil, snapshot.Epoch, snapshot.ScannedEnd = u.currentUntil, sender.epoch, sender.scanner.channelsScannedEnd
	}
	return snapshot
}

// HandleWritten ends the outstanding write.
func (sender *Sender) HandleWritten(now clock.Local, isStored bool) {
	write, exists := sender.store.GetOutstandingWrite()
	if !exists {
		return
	}
	if now.Sub(write.StartedAt) > MinVisibleOutage {
		sender.recordStall()
	}
	isOutdated := func(stored *outbox.Entry) bool { return sender.store.Find(stored.Receipt.ID).isAcceptanceOutdated(now) }
	if isStored && slices.ContainsFunc(write.Finished, isOutdated) || !isStored && !write.HasNewEntries {
		sender.undoAcceptances()
	}
	sender.store.EndWrite(now, isStored)
	for _, t := range sender.store.List() {
		if t.GetReportedState() > outbox.StatePending {
			t.beforeAcceptance = nil
		}
	}
}

// listLongWaits returns the broadcasts whose wait, or that of one which they await, outlasts the next writes. Only those
// get Record.AwaitsWrite, so it ends early enough to delay no burst, whose time would show the wait.
func (sender *Sender) listLongWaits() map[*tip]bool {
	isWaiting, isChannelWaiting := map[*tip]bool{}, map[message.Tag]bool{}
	for e := range sender.store.Pending {
		if !e.isAnonymous() {
			continue
		}
		hasOwnWait := e.isResumed || sender.uptime.isAway() || sender.tickedAt.Add(outbox.WriteInterval+MinVisibleOutage) < max(e.heldUntil, e.deferral.until)
		if hasOwnWait && e.phase != phaseReturned || isChannelWaiting[e.Receipt.Tag] ||
			e.isAnyAmended(func(amended *tip) bool { return isWaiting[amended] && !e.retracts(amended) }) {
			isWaiting[e], isChannelWaiting[e.Receipt.Tag] = true, true
		}
	}
	return isWaiting
}
