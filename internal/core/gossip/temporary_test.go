package gossip

import (
	"slices"
	"testing"
	"time"
)

func TestMessageThatEightColludingNeighborsAcknowledgedSpreadsInTime(t *testing.T) {
	t.Run("no relay", func(t *testing.T) { newNetworkWithRelays(t, 24, 23).assertSpreadDespiteAllNeighbors() })
	t.Run("restarted relay", func(t *testing.T) {
		n := newNetworkOfSize(t, 24)
		n.cutOff(n.peers[0])
		n.run(time.Minute)
		for _, other := range n.peers {
			other.dialer.rotatedAt = n.now.Local
		}
		n.start(0)
		n.run(15 * time.Second)
		n.assertSpreadDespiteAllNeighbors()
	})
}

func (n *network) assertSpreadDespiteAllNeighbors() {
	sender, sent := n.peers[0], n.signChain(1)
	sender.dialer.rotatedAt = n.now.Local
	for _, neighbor := range sender.links {
		n.peers[neighbor.peer].editFrame = withholdLog
	}
	n.release(sender, sent...)
	if n.run(2 * time.Second); !sender.hasSpreadAll() {
		n.t.Fatal("the colluders have not acknowledged the message")
	}
	n.run(28 * time.Second)
	n.assertLogs(slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return p.editFrame != nil }), sent...)
}
