package runner

import (
	"context"
	"slices"
	"sort"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// countAppliedEvents returns how many of the plan's events were due before the
// host's previous process stopped.
func (run *runner) countAppliedEvents() int {
	previous, events := run.writer.Previous, run.plan.Events
	if !previous.Exists {
		return 0
	}
	return sort.Search(len(events), func(index int) bool { return events[index].At > previous.LastAt })
}

// listOnlinePeers returns the peers that the applied events leave running. A restart
// of the host ends a pause, and the outage of a killed sender.
func (run *runner) listOnlinePeers() []*peer {
	return slices.DeleteFunc(slices.Clone(run.peers), func(target *peer) bool {
		isOffline := target.IsInitiallyOffline
		for _, event := range run.plan.Events[:run.countAppliedEvents()] {
			if (event.Kind == scenario.EventCrash || event.Kind == scenario.EventStart) && slices.Contains(event.Peers, roster.Index(target.Index)) {
				isOffline = event.Kind == scenario.EventCrash
			}
		}
		return isOffline
	})
}

// resumePendingSubmissions waits for the broadcasts that were pending when the host
// stopped. Their senders had stored them, so each must still know its receipt.
func (run *runner) resumePendingSubmissions() {
	for number, pending := range run.writer.Previous.PendingReceipts {
		sender := run.peerByIndex[pending.Peer]
		run.followPending(sender.diskCtx, sender, number, pending.Identity)
	}
}

// followRestored waits for a broadcast that was pending at a loss of data, if the old disk has it.
func (run *runner) followRestored(ctx context.Context, sender *peer, number int, id string) {
	sender.controlMutex.Lock()
	diskCtx := sender.diskCtx
	sender.controlMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for run.sleepUntil(ctx, run.now()+heartbeatInterval) {
		receipt, err := sender.Client.GetReceipt(ctx, id)
		if at := run.now(); err == nil && diskCtx.Err() == nil {
			run.recordEvent(sender, record.Event{Kind: record.KindRestore, At: at, Number: number})
			run.recordReceipt(sender, number, receipt)
			if receipt.State == client.StatePending {
				run.followPending(diskCtx, sender, number, getReceiptIdentity(receipt))
			}
		}
		if err == nil || client.GetErrorCode(err) == client.CodeNotFound {
			return
		}
	}
}

// followPending records the final answer to a broadcast, unless its sender loses its disk first.
func (run *runner) followPending(diskCtx context.Context, sender *peer, number int, identity record.Identity) {
	run.tasks.Go(func() {
		receipt, err := sender.Client.WaitUntilFinal(diskCtx, client.Receipt{ID: identity.ID, State: client.StatePending})
		switch {
		case err != nil:
			run.addFailure(sender, lostReceiptFormat, number, err)
		case receipt.State == client.StatePending:
		case getReceiptIdentity(receipt) != identity:
			run.addFailure(sender, "changed the tag or sequence of broadcast %d across a restart", number)
		default:
			run.recordReceipt(sender, number, receipt)
		}
	})
}
