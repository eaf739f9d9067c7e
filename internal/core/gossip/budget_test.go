package gossip

import (
	"net/netip"
	"testing"
	"time"

	"treecast/internal/format/roster"
)

func TestDeskWithABudgetFetchesABurstWhileTheDirectoriesAreDown(t *testing.T) {
	n := newEditedNetwork(t, peerCount, func(_ *roster.Parameters, members []roster.Member) {
		members[1].IsRelay, members[1].Address = false, netip.AddrPort{}
	})
	n.isChainStopped = true
	n.run(time.Minute)
	n.cutOff(n.peers[1])
	n.release(n.peers[2], n.signSingles(200)...)
	n.run(5 * time.Second)
	n.start(1)
	n.peers[1].Inbox.DownloadRate = 1
	n.run(30 * time.Second)
	n.assertLogEnds(n.peers, 200)
}
