package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/wire"
)

func TestNeighborGetsOnlyAShareOfWhatIsAnnounced(t *testing.T) {
	n := newNetwork(t)
	server := n.peers[0]
	greedy := server.links[slices.IndexFunc(server.links, func(l *link) bool { return !l.isOutbound })]
	const announcedCount = 400
	n.release(server, n.signChain(1)...)
	server.addCredit(greedy, wire.StreamLive, announcedCount)
	expected, servedCount := int(greedy.server.liveAllowance), 0
	for len(greedy.server.requests) == 0 {
		if err := server.handleRequests(greedy, []wire.Request{{Stream: wire.StreamLive}}); err != nil {
			t.Fatal(err)
		}
		servedCount += server.serve(n.now.Local, greedy, 1)
		greedy.pending = nil
	}
	if servedCount != expected || servedCount > announcedCount*3/4 {
		t.Errorf("%d bodies were served for %d announcements; expected %d", servedCount, announcedCount, expected)
	}
	if server.renewAllowances(n.now.Local.Add(time.Second)); len(greedy.server.requests) > 0 {
		t.Error("the waiting request was not served in the next sweep")
	}
}
