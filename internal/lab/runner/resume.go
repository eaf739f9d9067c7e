package runner

import (
	"slices"
	"sort"

	"treecast/client"
	"treecast/internal/format/roster"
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
		diskCtx := sender.diskCtx
		run.tasks.Go(func() {
			receipt, err := sender.Client.WaitUntilFinal(diskCtx, client.Receipt{ID: pending.Identity.ID, State: client.StatePending})
			switch {
			case err != nil:
				run.addFailure(sender, lostReceiptFormat, number, err)
			case receipt.State == client.StatePending:
			case getReceiptIdentity(receipt) != pending.Identity:
				run.addFailure(sender, "changed the tag or sequence of broadcast %d across a restart", number)
			default:
				run.recordReceipt(sender, number, receipt)
			}
		})
	}
}
