package gossip

import (
	"testing"
	"time"

	"treecast/internal/lab/memorylog"
)

// A member that has never stored its progress is ready before it has.
func TestTwoAbsencesBeforeTheFirstStoredProgressGiveNoGap(t *testing.T) {
	n := newNetwork(t)
	returned, missed := n.peers[0], n.signChain(3)
	n.cutOff(returned)
	n.release(n.peers[1], missed...)
	n.run(time.Minute)
	n.start(0)
	for returned.IsCatchingUp() || returned.IsConfirmingCatchUp(n.now.Local) {
		n.run(stepDuration)
	}
	if stored := returned.log.Progress(); stored.CompleteUntil != 0 {
		t.Fatalf("the peer is ready with the progress %+v; this test needs none", stored)
	}
	n.cutOff(returned)
	for _, other := range n.peers[1:] {
		other.log.RetainLast(0)
	}
	n.run(time.Minute)
	n.start(0)
	n.run(time.Minute)
	n.assertLogs(n.peers[:1], missed...)
	n.assertTimeGaps(n.peers[:1], false)
}

func TestFirstCatchUpEndsOnlyOnceItsEntriesAreSynced(t *testing.T) {
	n := newNetwork(t)
	joined, missed := n.peers[0], n.signChain(3)
	n.cutOff(joined)
	n.release(n.peers[1], missed...)
	n.run(time.Minute)
	n.start(0)
	for _, isDiskStalled := range []bool{true, false} {
		joined.isDiskStalled = isDiskStalled
		n.run(3 * time.Second)
		if isCatchingUp := joined.IsCatchingUp() || joined.IsConfirmingCatchUp(n.now.Local); isCatchingUp != isDiskStalled {
			t.Errorf("catching up is %t with %d of %d entries synced", isCatchingUp, joined.log.SyncedEnd(), joined.log.End())
		}
	}
}

func TestNewMemberWithAGapIsReadyOnlyOnceItsProgressIsStored(t *testing.T) {
	n := newNetwork(t)
	n.missRemovedMessage(1)
	joined := n.peers[0]
	joined.log = memorylog.New(joined.log.Salt())
	n.start(0)
	for joined.IsCatchingUp() || joined.IsConfirmingCatchUp(n.now.Local) {
		n.run(stepDuration)
	}
	if progress := joined.log.Progress(); progress.MissedUntil == 0 || progress.CompleteUntil <= progress.MissedUntil {
		t.Errorf("progress is %+v at readiness; expected a gap, and CompleteUntil after it", progress)
	}
}
