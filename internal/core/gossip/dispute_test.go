package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/wire"
)

func TestOnlyFastHistoryProlongsACatchUpAndOnlyAmongUnreadyNeighbors(t *testing.T) {
	const fastCount = 2 * minDisputedEntryCount / int(disputeTimeout/sweepInterval)
	for _, test := range []struct {
		entriesPerSweep                 int
		areNeighborsReady, isCatchingUp bool
	}{{1, false, false}, {fastCount, true, false}, {fastCount, false, true}} {
		n := newNetwork(t)
		victim, supplier := n.peers[0], n.peers[1]
		n.cutOff(victim)
		n.run(time.Minute)
		for _, neighbor := range n.peers[1:] {
			neighbor.editFrame = func(frame *wire.Frame) {
				if frame.Status == nil {
					return
				}
				if frame.Status.IsCaughtUp = test.areNeighborsReady; neighbor == supplier {
					frame.Status.AnnouncedUntil = 0
				}
			}
		}
		supplyHistory := func(duration time.Duration) {
			for range duration / sweepInterval {
				n.release(supplier, n.signChain(test.entriesPerSweep)...)
				for range sweepInterval / stepDuration {
					if n.run(stepDuration); victim.findOutboundLink(supplier.Self) != nil {
						victim.findOutboundLink(supplier.Self).receiver.historyBodyAt = n.now.Local
					}
				}
			}
		}
		n.start(victim.Self)
		absentSince := victim.log.Progress().CompleteUntil
		if supplyHistory(disputeTimeout / 2); !victim.IsCatchingUp() {
			t.Errorf("%+v: caught up before disputeTimeout", test)
		}
		if supplyHistory(2 * disputeTimeout); victim.IsCatchingUp() != test.isCatchingUp || victim.log.Progress().CompleteUntil != absentSince {
			t.Errorf("%+v: IsCatchingUp is %t, and CompleteUntil advanced by %s", test, victim.IsCatchingUp(), victim.log.Progress().CompleteUntil.Sub(absentSince))
		}
	}
}
