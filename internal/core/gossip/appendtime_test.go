package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
)

// jumpNetworkTime advances network time by two hours. Only target doubts that, and its own clock does not follow.
func (n *network) jumpNetworkTime(target *peer) {
	ownTime := clock.Local(n.now.Network)
	n.now.Network = n.now.Network.Add(2 * time.Hour)
	target.Inbox.SetTimeTrusted(n.now.Network, false)
	target.Inbox.AdvanceRetention(clock.Instant{Local: ownTime, Network: n.now.Network}, false)
}

func TestDoubtfulTimeDoesNotDateAGap(t *testing.T) {
	n, _, second := newNetworkWithFewHolders(t, 0, false)
	target, jumpedAt := n.peers[0], n.now.Network
	n.jumpNetworkTime(target)
	target.reportBlockedChannel(n.now, second.Tag(), second.Hour(), n.now.Local)
	target.log.Sync()
	if n.assertBlockedChannel(n.peers[:1], second); target.log.GetLoggedUntil() > jumpedAt {
		t.Errorf("the gap is dated %v after the jump; expected at most 0", target.log.GetLoggedUntil().Sub(jumpedAt))
	}
}

func TestSkipAwaitsAKnownAppendTime(t *testing.T) {
	n, _, second := newNetworkWithFewHolders(t, 1, false)
	target := n.peers[0]
	n.release(n.peers[8], second)
	n.release(target, second)
	n.jumpNetworkTime(target)
	n.run(15 * time.Second)
	n.assertLogs(n.peers[:1])
	target.Inbox.SetTimeTrusted(n.now.Network, true)
	n.run(15 * time.Second)
	n.assertLogs(n.peers[:1], nil, second)
}

func TestLeafLogsNothingWhileItsAppendTimeIsUnknown(t *testing.T) {
	n := newNetwork(t)
	n.jumpNetworkTime(n.peers[0])
	n.release(n.peers[0], n.signChain(1)...)
	n.assertLogs(n.peers[:1])
}
