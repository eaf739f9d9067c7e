package gossip

import (
	"slices"
	"testing"
	"time"
)

// The peer has enough candidates to replace every lost link, so only polling shows it the return.
func TestPollingNoticesTheReturnOfReplacedNeighbors(t *testing.T) {
	n := newNetworkOfSize(t, outboundLinkTarget+minOutageLinkCount+1)
	n.run(2 * redialDelay)
	stayed := n.peers[len(n.peers)-1]
	stayed.dialer.rotatedAt = n.now.Local.Add(time.Hour)
	listRegularLinks := func() []*link {
		return slices.DeleteFunc(slices.Clone(stayed.links), func(l *link) bool { return !l.isRegular() })
	}
	lostLinks := listRegularLinks()[:minOutageLinkCount]
	for _, lost := range lostLinks {
		n.cutOff(n.peers[lost.peer])
	}
	n.run(30 * time.Second)
	biasedLinks := listRegularLinks()
	if len(biasedLinks) != outboundLinkTarget {
		t.Fatalf("the peer has %d regular links during the outage; expected %d", len(biasedLinks), outboundLinkTarget)
	}
	for _, lost := range lostLinks {
		n.start(lost.peer)
	}
	n.run(20 * time.Second)
	for _, biased := range biasedLinks {
		if slices.Contains(stayed.links, biased) {
			t.Errorf("the link to peer %d dates from the outage; expected its replacement", biased.peer)
		}
	}
}
