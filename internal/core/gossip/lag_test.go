package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

func TestOneLinkThatSuppliesHistoryCausesNoBacklog(t *testing.T) {
	n := newResamplingNetwork(t)
	victim, onset := n.peers[0], n.now.Network
	supplier := n.denyEvidence(victim, 1, denialMethods["progress"])[0]
	for range 2 * catchUpLag / sweepInterval {
		supplier.receiver.historyBodyAt = n.now.Local
		if n.run(sweepInterval); victim.IsBacklogged() {
			t.Fatalf("backlogged after %s; expected that one link cannot cause that", n.now.Network.Sub(onset))
		}
	}
	if excess := victim.log.Progress().CompleteUntil.Sub(onset); excess > 0 {
		t.Errorf("the stored CompleteUntil is %s past that of the link that supplies history", excess)
	}
}

func TestFiveNeighborsCannotFakeCongestion(t *testing.T) {
	for denyingCount, isCongested := range map[int]bool{5: false, 6: true} {
		n := newResamplingNetwork(t)
		n.denyEvidence(n.peers[0], denyingCount, denialMethods["progress"])
		if n.run(3 * time.Second); n.peers[0].GetLag() > promptLag != isCongested {
			t.Errorf("%d neighbors withhold progress: the lag is %s; expected isCongested = %t", denyingCount, n.peers[0].GetLag(), isCongested)
		}
	}
}

func TestSmallNetworkRotatesAwayFromNeighborsThatDenyTheQuorum(t *testing.T) {
	n := newNetworkOfSize(t, 2*outboundLinkTarget+1)
	n.run(2 * redialDelay)
	victim := n.peers[0]
	// A lag below catchUpLag causes no stall.
	n.denyEvidence(victim, outboundLinkTarget/2, func(status *wire.Status, _ clock.Network) {
		status.AnnouncedUntil = n.now.Network.Add(-backlogLag - time.Second)
	})
	if n.run(backlogLag + sweepInterval); !victim.IsBacklogged() {
		t.Fatal("4 lagging neighbors caused no backlog")
	}
	for end := n.now.Local.Add(rotationInterval / 2); victim.IsBacklogged(); n.run(time.Second) {
		if n.now.Local >= end {
			t.Fatal("still backlogged after half of rotationInterval")
		}
	}
}
