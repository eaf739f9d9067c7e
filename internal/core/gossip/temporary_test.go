package gossip

import (
	"slices"
	"testing"
	"time"
)

func TestMessageThatEightColludingNeighborsAcknowledgedSpreadsInTime(t *testing.T) {
	n := newNetworkWithRelays(t, 24, 23)
	sender, sent := n.peers[0], n.signChain(1)
	sender.dialer.rotatedAt = n.now.Local
	for _, neighbor := range sender.links {
		n.peers[neighbor.peer].editFrame = withholdLog
	}
	n.release(sender, sent...)
	if n.run(2 * time.Second); !sender.hasSpreadAll() {
		t.Fatal("the colluders have not acknowledged the message")
	}
	n.run(28 * time.Second)
	n.assertLogs(slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return p.editFrame != nil }), sent...)
}
