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

// A node whose uniform links all end on its own side of a partition hears every one of them.
func TestEvidenceIsStaleWithoutARecentConfirmation(t *testing.T) {
	n := newNetwork(t)
	sender := n.peers[0]
	n.release(sender, n.signChain(1)...)
	if n.run(2 * redialDelay); !sender.hasSpreadAll() || sender.IsEvidenceStale(n.now.Local) {
		t.Fatal("expected current evidence of spread before the partition")
	}
	sender.isUnconfirmed = true
	if n.run(maxConfirmationAge); !sender.IsEvidenceStale(n.now.Local) {
		t.Errorf("the evidence is current after %s without a confirmed majority", maxConfirmationAge)
	}
	sender.isUnconfirmed = false
	if n.run(time.Second); sender.IsEvidenceStale(n.now.Local) {
		t.Error("the evidence is stale although the probes confirm a majority again")
	}
}
