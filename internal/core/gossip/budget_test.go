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

func TestDeskWithABudgetReportsWhatItLacksWhileTheDirectoriesAreDown(t *testing.T) {
	for _, count := range []int{1000, 3000} { // The offers wait, or the oldest are discarded.
		n := newEditedNetwork(t, peerCount, func(_ *roster.Parameters, members []roster.Member) {
			members[1].IsRelay, members[1].Address = false, netip.AddrPort{}
		})
		desk := n.peers[1]
		desk.Inbox.DownloadRate, desk.dialer.rotatedAt, n.isChainStopped = 1, n.now.Local.Add(time.Hour), true
		n.run(time.Minute)
		n.release(n.peers[2], n.signLargest(count)...)
		n.run(5 * time.Second)
		for range 9 {
			if n.run(10 * time.Second); desk.LacksOffered(n.now.Local) != (int(desk.log.End()) < count) {
				t.Fatalf("LacksOffered is %t with %d of %d messages", desk.LacksOffered(n.now.Local), desk.log.End(), count)
			}
		}
		n.isChainStopped = false
		if n.run(time.Minute); desk.LacksOffered(n.now.Local) {
			t.Error("LacksOffered is true a minute after the directory's return")
		}
	}
}
