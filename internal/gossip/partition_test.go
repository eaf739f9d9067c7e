package gossip

import (
	"testing"
	"time"

	"treecast/internal/counter"
	"treecast/internal/wire"
)

func TestEverySilenceOfALinkDemandsAProof(t *testing.T) {
	n := newNetwork(t)
	sender, silent := n.peers[0], n.peers[1]
	n.run(2 * redialDelay) // the first dials are refused
	sender.proofDelay = time.Minute
	for silence := range maxSilenceCount {
		silent.isMute = true
		n.release(sender, n.signChain(1)...)
		if n.run(2 * suspicionTimeout); sender.hasSpreadAll() || !sender.isPartitionSuspected(n.now.Local) {
			t.Fatalf("silence %d: hasSpreadAll is %v; expected false, and a suspected partition", silence, sender.hasSpreadAll())
		}
		silent.isMute = false
		if n.run(2 * time.Second); !sender.hasSpreadAll() || sender.isPartitionSuspected(n.now.Local) {
			t.Fatalf("silence %d: no evidence of spread after the link has resumed", silence)
		}
	}
	if count := sender.Counters[counter.LinkClosedUnresponsive]; count != 1 {
		t.Errorf("closed %d links; expected the one that keeps falling silent", count)
	}
}

func TestNeighborsWithoutAMajorityAreNoEvidence(t *testing.T) {
	n := newNetwork(t)
	leaf := n.peers[0]
	for _, neighbor := range n.peers[leaf.dialer.getQuorum():] {
		neighbor.editFrame = func(frame *wire.Frame) {
			if frame.Status != nil {
				frame.Status.IsCaughtUp = false
			}
		}
	}
	n.release(leaf, n.signChain(1)...)
	if n.run(5 * time.Second); leaf.hasSpreadAll() {
		t.Error("the message counts as spread, although too few neighbors have a majority")
	}
}
