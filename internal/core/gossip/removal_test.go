package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/lab/memorylog"
)

// sampleRemovalClaims gives prober batchCount batches of 4 probes, of which claimingShare claim until.
// The others are unanswered.
func (n *network) sampleRemovalClaims(prober *peer, until clock.Network, claimingShare float64, batchCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	for range batchCount {
		var missedUntil []clock.Network
		for range 4 {
			if random.Float64() < claimingShare {
				missedUntil = append(missedUntil, until)
			}
		}
		prober.RecordProbes(n.now.Local, missedUntil, 4)
	}
}

func TestRemovalIsProvenOnlyBeyondTheFaultBound(t *testing.T) {
	n := newNetwork(t)
	prober, chain := n.peers[0], n.signChain(2)
	n.run(10 * time.Second)
	n.release(prober, chain[0])
	n.run(10 * time.Second)
	removedUntil := n.now.Network
	n.run(10 * time.Second)
	n.release(prober, chain[1])
	n.run(10 * time.Second)

	n.sampleRemovalClaims(prober, removedUntil, 0.34, 7200) // one hour
	n.sampleRemovalClaims(prober, n.now.Network.Add(time.Minute), 1, 60)
	if end := prober.GetRemovedEnd(); end != 0 {
		t.Errorf("GetRemovedEnd is %d after claims of 34%% and claims in the future; expected 0", end)
	}
	n.sampleRemovalClaims(prober, removedUntil, 0.65, 60)
	if end := prober.GetRemovedEnd(); end != 1 {
		t.Errorf("GetRemovedEnd is %d after claims of 65%%; expected 1", end)
	}
}

func TestRemovalCoversWhatACatchUpLoggedLater(t *testing.T) {
	n := newNetwork(t)
	returned := n.peers[0]
	n.run(10 * time.Second)
	n.cutOff(returned)
	n.release(n.peers[1], n.signChain(1)...)
	n.run(10 * time.Second)
	removedUntil := n.now.Network
	n.run(time.Minute)
	n.start(0)
	n.run(20 * time.Second)
	n.sampleRemovalClaims(n.peers[0], removedUntil, 1, 20)
	if end := n.peers[0].GetRemovedEnd(); end != 1 {
		t.Errorf("GetRemovedEnd is %d; expected 1", end)
	}
}

// A relay that refills a full log removes its oldest entry at once, and so claims the time of the refill.
func TestClaimsOfRefilledLogsDoNotCoverWhatTheyRetain(t *testing.T) {
	checkRemovedEndAfterRefills(t, 0)
}

func TestGapsOfRefilledLogsDoNotCoverWhatTheyRetain(t *testing.T) { checkRemovedEndAfterRefills(t, 3) }

// checkRemovedEndAfterRefills gives gapCount of the refilled logs a time gap.
func checkRemovedEndAfterRefills(t *testing.T, gapCount int) {
	t.Helper()
	for retainedCount, expectedEnd := range map[int]inbox.Position{2: 1, 0: 3} {
		n := newNetwork(t)
		chain := n.signChain(3)
		n.run(10 * time.Second)
		n.release(n.peers[1], chain[0])
		n.run(time.Minute)
		n.cutOff(n.peers[0])
		n.release(n.peers[1], chain[1:]...)
		n.run(time.Minute)
		for _, refilled := range n.peers[2:] {
			refilled.log = memorylog.New(refilled.log.Salt())
			n.start(refilled.Self)
			n.run(10 * time.Second)
		}
		for _, refilled := range n.peers[2:] {
			refilled.log.RetainLast(retainedCount)
		}
		n.addTimeGap(n.peers[2 : 2+gapCount])
		n.start(0)
		n.run(30 * time.Second)
		if end := n.peers[0].GetRemovedEnd(); end != expectedEnd {
			t.Errorf("GetRemovedEnd is %d if the relays retain %d entries; expected %d", end, retainedCount, expectedEnd)
		}
	}
}

func TestRemovalIsSuspectedUntilItIsProven(t *testing.T) {
	n := newNetwork(t)
	prober := n.peers[0]
	n.run(10 * time.Second)
	n.release(prober, n.signChain(1)...)
	n.run(10 * time.Second)
	for _, expectedEnd := range []inbox.Position{1, 0} {
		if end := prober.FindSuspectedEnd(n.now.Network.Add(-time.Second)); end != expectedEnd {
			t.Errorf("FindSuspectedEnd is %d; expected %d", end, expectedEnd)
		}
		n.sampleRemovalClaims(prober, n.now.Network.Add(-time.Second), 1, 20)
	}
}

func TestRemovalCoversAMessageThatThisNodeLoggedAfterTheOthers(t *testing.T) {
	n := newNetwork(t)
	n.run(10 * time.Second)
	removedUntil := n.now.Network
	n.run(time.Second)
	n.release(n.peers[0], n.signChain(1)...)
	n.run(10 * time.Second)
	n.sampleRemovalClaims(n.peers[0], removedUntil, 1, 20)
	if end := n.peers[0].GetRemovedEnd(); end != 1 {
		t.Errorf("GetRemovedEnd is %d; expected 1", end)
	}
}
