package gossip

import (
	"math"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

// newDeadlockedNetwork returns 9 peers. The first 5 have just returned with empty disks. The
// next 3 hold the second message of one channel, and the last that of another.
func newDeadlockedNetwork(t *testing.T) *network {
	n := newNetworkOfSize(t, 9)
	for _, erased := range n.peers[:5] {
		n.cutOff(erased)
		erased.log = memorylog.New(erased.log.Salt())
	}
	n.cutOff(n.peers[8])
	n.release(n.peers[5], n.signChain(2)...)
	n.release(n.peers[8], n.signChain(2)...)
	n.run(time.Minute)
	for _, returning := range n.peers {
		returning.log.RetainLast(1)
		n.start(returning.Self)
	}
	return n
}

func TestDeadlockedRepairEndsWithATimeGap(t *testing.T) {
	n := newDeadlockedNetwork(t)
	returnedAt := n.now.Network
	if n.run(deadlockTimeout); !n.peers[0].IsCatchingUp() {
		t.Fatal("peer 0 caught up before deadlockTimeout")
	}
	n.run(3 * deadlockTimeout)
	extendedCount := 0
	for _, erased := range n.peers[:5] {
		if erased.IsCatchingUp() {
			t.Errorf("peer %d is still catching up", erased.Self)
		}
		if erased.log.Progress().MissedUntil > returnedAt {
			extendedCount++
		}
	}
	if extendedCount != 5 {
		t.Errorf("the time gaps of %d peers cover the orphans; expected 5", extendedCount)
	}
}

func TestForgersCauseNoTimeGapByBlockingHalfOfTheLinks(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	for _, forger := range n.peers[5:] {
		forger.log.AppendMessage(n.signChain(2)[1], n.now.Network)
		forger.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil {
				frame.Range.MissedUntil = math.MaxInt64
			}
		}
	}
	for _, restarted := range n.peers {
		restarted.log.Sync()
		n.start(restarted.Self)
	}
	if n.run(3 * deadlockTimeout); !n.peers[0].IsCatchingUp() || n.countEvents(counter.GapRecorded) > 0 {
		t.Errorf("catching up is %t with %d gaps; expected no gap while the probes prove none", n.peers[0].IsCatchingUp(), n.countEvents(counter.GapRecorded))
	}
}
