package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
)

func TestDialerSkipsWhatItsNeighborHasAnnounced(t *testing.T) {
	n := newNetwork(t)
	const messageCount = 3 * streamWindow
	chain := n.signChain(messageCount)
	for index, released := range chain {
		if n.release(n.peers[0], released); index%20 == 0 {
			n.run(100 * time.Millisecond)
		}
	}
	n.run(3 * time.Second)
	n.assertLogs(n.peers, chain...)
	for _, neighbor := range n.peers[0].links {
		if count := neighbor.audit.announcedCount; !neighbor.isOutbound && count > messageCount/4 {
			t.Errorf("peer %d announced %d of %d messages back to their source", neighbor.peer, count, messageCount)
		}
	}
	for _, checked := range n.peers {
		if !checked.hasSpreadAll() || checked.Counters[counter.LinkClosedUnresponsive] > 0 {
			t.Errorf("peer %d has no evidence of spread, or has closed a link that skips", checked.Self)
		}
	}
}

func TestSkippedPositionIsAcknowledgedOnlyAfterASync(t *testing.T) {
	n := newNetwork(t)
	late, chain := n.peers[0], n.signChain(1)
	for _, neighbor := range n.peers[1:] {
		neighbor.isDiskStalled = true
		n.release(neighbor, chain...)
	}
	n.run(5 * time.Second)
	if n.assertLogs(n.peers, chain...); late.hasSpreadAll() {
		t.Fatal("the message counts as spread, although its announcers have not synced it")
	}
	for _, neighbor := range n.peers {
		neighbor.isDiskStalled = false
	}
	if n.run(2 * time.Second); !late.hasSpreadAll() {
		t.Error("the message does not count as spread, although all have synced it")
	}
}
