package gossip

import (
	"net/netip"
	"testing"
	"time"

	"treecast/internal/format/roster"
)

func TestDeskWithABudgetFetchesABacklogWhileTheDirectoriesAreDown(t *testing.T) {
	n := newEditedNetwork(t, peerCount, func(_ *roster.Parameters, members []roster.Member) {
		members[1].IsRelay, members[1].Address = false, netip.AddrPort{}
	})
	n.isChainStopped = true
	n.run(time.Minute)
	n.cutOff(n.peers[1])
	n.release(n.peers[2], n.signLargest(1000)...)
	n.run(20 * time.Second)
	n.start(1)
	n.peers[1].Inbox.DownloadRate = 1
	n.peers[1].dialer.rotatedAt = n.now.Local.Add(time.Hour) // A new link would repeat the offers.
	n.run(50 * time.Second)
	n.assertLogEnds(n.peers, 1000)
}
