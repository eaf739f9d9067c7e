package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/wire"
)

func TestDialerSkipsWhatItsNeighborHasAnnounced(t *testing.T) {
	n := newNetwork(t)
	const messageCount = 3 * streamWindow
	shortIDCount := 0
	for _, counted := range n.peers {
		counted.editFrame = func(frame *wire.Frame) {
			for _, run := range frame.Runs {
				shortIDCount += len(run.ShortIDs)
			}
		}
	}
	chain := n.signChain(messageCount)
	for index, released := range chain {
		if n.release(n.peers[0], released); index%20 == 0 {
			n.run(100 * time.Millisecond)
		}
	}
	n.run(3 * time.Second)
	n.assertLogs(n.peers, chain...)
	if share := float64(shortIDCount) / float64(messageCount*len(n.links)); share > 1.75 {
		t.Errorf("each link carried %.2f short IDs per message; expected about 1.5", share)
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
