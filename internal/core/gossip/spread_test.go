package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/wire"
)

func TestEachBodyCrossesIntoAPeerOnce(t *testing.T) {
	n := newNetwork(t)
	chain := n.signChain(300)
	// The messages enter at different leaves and out of order, so most start as orphans.
	for index, released := range slices.Backward(chain) {
		if n.release(n.peers[index%peerCount], released); index%20 == 0 {
			n.run(100 * time.Millisecond)
		}
	}
	n.run(3 * time.Second)
	n.assertLogs(n.peers, chain...)
	for _, checked := range n.peers {
		if expected := len(chain) - len(chain)/peerCount; checked.bodyCount != expected || !checked.hasSpreadAll() || len(checked.wants) > 0 {
			t.Errorf("peer %d pulled %d bodies, expected %d; it has %d wants and %+v", checked.Self, checked.bodyCount, expected, len(checked.wants), checked.log.Progress())
		}
	}
}

func TestOrphanSpreadsWithoutBeingDelivered(t *testing.T) {
	n := newNetwork(t)
	orphan := n.signChain(2)[1]
	n.release(n.peers[0], orphan)
	n.run(3 * stallTimeout)
	n.assertLogs(n.peers)
	for _, checked := range n.peers {
		if !checked.Inbox.HasOrphan(checked.Inbox.GetKey(orphan.Fingerprint())) || checked.IsBacklogged() || checked.bodyCount > 1 {
			t.Errorf("peer %d lacks the orphan, is backlogged, or pulled %d bodies", checked.Self, checked.bodyCount)
		}
	}
}

func TestIdleLinksStayUpAndAreRotated(t *testing.T) {
	n := newNetwork(t)
	n.run(2 * rotationInterval)
	if n.countEvents(counter.LinkClosedUnresponsive)+n.countEvents(counter.LinkClosedProtocolError) > 0 || n.countEvents(counter.LinkReplaced) < peerCount {
		t.Errorf("peer 0 counted %v", n.peers[0].Counters)
	}
	for _, checked := range n.peers {
		if outboundCount, _ := checked.CountLinks(); outboundCount < peerCount-2 || checked.IsCatchingUp() || checked.IsStalled() {
			t.Errorf("peer %d has %d outbound links, or reports a problem", checked.Self, outboundCount)
		}
	}
}

func TestNeighborThatAnnouncesAndWithholdsOnlyDelays(t *testing.T) {
	for name, withhold := range map[string]func(frame *wire.Frame){
		"stalls":             func(frame *wire.Frame) { frame.Bodies = nil },
		"claims unavailable": func(frame *wire.Frame) { clear(frame.Bodies) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			chain := n.signChain(40)
			n.peers[0].editFrame = withhold
			n.release(n.peers[0], chain...)
			n.run(announceInterval + 2*stepDuration)
			n.release(n.peers[1], chain...)
			n.run(4 * time.Second)
			n.assertLogs(n.peers, chain...)
		})
	}
}

func TestUselessOutboundNeighborIsDisconnected(t *testing.T) {
	for name, edit := range map[string]func(frame *wire.Frame){
		"never announces": func(frame *wire.Frame) { frame.Runs = nil },
		"never acknowledges": func(frame *wire.Frame) {
			if frame.Status != nil {
				frame.Status.Settled = [wire.StreamCount]uint64{}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.peers[0].editFrame = edit
			for _, released := range n.signChain(30) {
				n.release(n.peers[1], released)
				n.run(time.Second)
			}
			if n.peers[1].Counters[counter.LinkClosedUnresponsive] == 0 {
				t.Error("the link to the neighbor is still up")
			}
		})
	}
}

func TestSpreadNeedsDurableAcknowledgementsFromAQuorum(t *testing.T) {
	n := newNetwork(t)
	leaf := n.peers[0]
	stalled := n.peers[leaf.dialer.getQuorum():] // one neighbor fewer than a quorum remains
	for _, neighbor := range stalled {
		neighbor.isDiskStalled = true
	}
	chain := n.signChain(1)
	n.release(leaf, chain...)
	n.run(5 * time.Second)
	if n.assertLogs(n.peers, chain...); leaf.hasSpreadAll() {
		t.Fatal("the message counts as spread, although too few neighbors have synced it")
	}
	stalled[0].isDiskStalled = false
	if n.run(2 * time.Second); !leaf.hasSpreadAll() {
		t.Error("the message does not count as spread, although a quorum has synced it")
	}
}

func TestSpreadNeedsLaterProbesToProveAMajority(t *testing.T) {
	n := newNetwork(t)
	leaf := n.peers[0]
	leaf.isUnproven = true
	n.release(leaf, n.signChain(1)...)
	if n.run(30 * time.Second); leaf.hasSpreadAll() {
		t.Fatal("the message counts as spread without fresh probes")
	}
	leaf.isUnproven = false
	if n.run(2 * time.Second); !leaf.hasSpreadAll() {
		t.Error("the message does not count as spread after fresh probes")
	}
}

func TestInboundNeighborsAreNoEvidence(t *testing.T) {
	n := newNetwork(t)
	leaf := n.peers[0]
	leaf.dialer.target = 1 // so it dials no replacements
	for _, neighbor := range slices.Clone(leaf.links) {
		if neighbor.isOutbound {
			n.closeLink(neighbor.id)
		}
	}
	leaf.dialer.dials = []dial{{isInProgress: true}}
	chain := n.signChain(1)
	n.release(leaf, chain...)
	n.run(5 * time.Second)
	if n.assertLogs(n.peers, chain...); leaf.hasSpreadAll() {
		t.Error("the message counts as spread on the word of neighbors that chose this node")
	}
}

func TestStalledDiskBoundsUnsyncedEntriesAndLosesNothing(t *testing.T) {
	n := newNetwork(t)
	slow, chain := n.peers[0], n.signChain(maxUnsyncedCount+1000)
	slow.isDiskStalled = true
	n.release(n.peers[1], chain...)
	if n.run(8 * time.Second); slow.log.End() > maxUnsyncedCount+2*peerCount*wire.MaxRequestCount {
		t.Errorf("%d entries are unsynced", slow.log.End())
	}
	slow.isDiskStalled = false
	n.run(10 * time.Second)
	n.assertLogs(n.peers, chain...)
}

func TestNeighborsWithoutAMajorityAreNoEvidence(t *testing.T) {
	n := newNetwork(t)
	leaf := n.peers[0]
	for _, neighbor := range n.peers[leaf.dialer.getQuorum():] {
		neighbor.editFrame = func(frame *wire.Frame) {
			if frame.Status != nil {
				frame.Status.IsCaughtUp = false
			}
		}
	}
	n.release(leaf, n.signChain(1)...)
	if n.run(5 * time.Second); leaf.hasSpreadAll() {
		t.Error("the message counts as spread, although too few neighbors have a majority")
	}
}

func TestIdleLinkAnnouncesAtOnceAndThenWaitsForTheInterval(t *testing.T) {
	n := newNetwork(t)
	leaf := n.peers[0]
	for range 6 {
		n.run(time.Second + announceTickInterval)
		frameCount := 0
		leaf.editFrame = func(frame *wire.Frame) {
			if len(frame.Runs) > 0 && len(frame.Bodies) == 0 {
				frameCount++
			}
		}
		n.release(leaf, n.signChain(1)...)
		n.run(announceTickInterval)
		firstCount := frameCount
		n.release(leaf, n.signChain(1)...)
		n.run(announceInterval - 2*announceTickInterval)
		if firstCount != len(leaf.links) || frameCount != firstCount {
			t.Fatalf("%d links sent %d announcements in one tick, and %d in the interval",
				len(leaf.links), firstCount, frameCount)
		}
	}
}

func TestEntryIsUnacknowledgedWhileTheNeighborsAreUnderHalfOfTheRelays(t *testing.T) {
	for relayCount, expectedCount := range map[int]int{16: 0, 20: 1} {
		n := newNetworkOfSize(t, relayCount)
		sent := n.signChain(1)
		n.release(n.peers[0], sent...)
		n.run(3 * time.Second)
		n.assertLogs(n.peers, sent...)
		if count := int(n.peers[0].CountUnacknowledged()); count != expectedCount {
			t.Errorf("with %d relays, %d entries are unacknowledged; expected %d", relayCount, count, expectedCount)
		}
	}
}
