package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/roster"
)

func TestBurstThatADirectoryOffersCausesNoTimeout(t *testing.T) {
	n := newNetworkOfSize(t, 20)
	directory := n.peers[n.signer.Epoch.GetTerm().Directories[0].Member]
	directory.SetDirectoryPeers([]roster.Index{18})
	directory.Uplink = uplink.NewBudget(20)
	const burstSize = 110
	for index, signed := range n.signLargest(burstSize) {
		for _, leaf := range []*peer{directory, n.peers[1+index%19]} {
			n.release(leaf, signed)
		}
	}
	n.run(2 * time.Second)
	if count := n.countEvents(counter.RequestTimedOut); count > 0 {
		t.Errorf("%d requests timed out", count)
	}
	n.assertLogEnds(n.peers, burstSize)
}
