package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

// partitionTCP separates the first count peers from the others, and leaves the probes intact.
func (n *network) partitionTCP(count int) {
	for _, separated := range n.peers[:count] {
		separated.tcpSide = 1
		n.closeLinks(separated)
	}
}

func TestMinorityOfATCPPartitionHasNoEvidenceAndLosesNothing(t *testing.T) {
	n := newNetworkOfSize(t, 20)
	n.partitionTCP(6)
	n.run(10 * time.Second)
	minor, major := n.signChain(1), n.signChain(1)
	n.release(n.peers[0], minor...)
	n.release(n.peers[19], major...)
	if n.run(75 * time.Second); n.peers[0].hasSpreadAll() || !n.peers[19].hasSpreadAll() {
		t.Errorf("evidence of spread is %t in the minority and %t in the majority; expected false and true",
			n.peers[0].hasSpreadAll(), n.peers[19].hasSpreadAll())
	}
	for _, healed := range n.peers {
		healed.tcpSide = 0
	}
	n.run(20 * time.Second)
	n.assertLogs(n.peers[:6], minor[0], major[0])
	n.assertLogs(n.peers[6:], major[0], minor[0])
}

func TestOneHolderRestoresWhatAQuorumMadeANodeSkip(t *testing.T) {
	n := newNetwork(t)
	returned, holder, chain := n.peers[0], n.peers[1], n.signChain(2*wire.MaxListingCount+10)
	n.cutOff(returned)
	n.release(holder, chain...)
	n.run(3 * historyMargin)
	n.cutOff(holder)
	for _, liar := range n.peers[2:] {
		liar.editFrame = withholdLog
	}
	n.start(0)
	if n.run(2 * historyMargin); returned.log.End() > 0 || returned.IsCatchingUp() {
		t.Fatalf("the log has %d entries; expected the liars to have ended the catch-up without any", returned.log.End())
	}
	n.start(1)
	n.run(30 * time.Second)
	n.assertLogs(n.peers, chain...)
}

func TestComparisonListsOnlyWhatItsPeerHasLoggedSinceTheLastOne(t *testing.T) {
	n := newNetwork(t)
	n.release(n.peers[1], n.signChain(100)...)
	n.run(2 * historyMargin)
	n.closeLinks(n.peers[1])
	n.run(10 * time.Second)
	pageCount, keyCount := 0, 0
	n.peers[1].editFrame = func(frame *wire.Frame) {
		if frame.Listing != nil {
			pageCount, keyCount = pageCount+1, keyCount+len(frame.Listing.Keys)
		}
	}
	n.closeLinks(n.peers[1])
	if n.run(10 * time.Second); pageCount < peerCount-1 || keyCount > 0 {
		t.Errorf("%d pages had %d keys; expected an empty page for each neighbor", pageCount, keyCount)
	}
}

func TestMessageThatOneRelayHoldsSpreadsAfterAFlood(t *testing.T) {
	n, _ := newStrictNetwork(t)
	plain := n.signChain(1)
	n.release(n.peers[0], plain...)
	n.run(reviewDeadline)
	n.assertLogs(n.peers[1:])
	for _, calm := range n.peers {
		calm.Limiter.SetRoster(n.members)
	}
	n.peers[0].editFrame = skipRuns
	n.run(35 * time.Minute)
	n.assertLogs(n.peers, plain...)
}

func TestMessageThatAllNeighborsFalselyAcknowledgedSpreadsAtTheNextLink(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	sender, sent := n.peers[0], n.signChain(2)
	sender.editFrame = func(frame *wire.Frame) { // no announcement has an effect, and no member lists this log
		offered := frame.Ancestors
		withholdLog(frame)
		frame.Ancestors = offered
	}
	n.release(sender, sent...)
	n.run(rotationInterval + historyMargin)
	n.assertLogs(n.peers, sent...)
}

// slowLog finishes the lookup of a logged key only when it is repeated.
type slowLog struct {
	inbox.Log
	startedKeys map[message.Key]bool
}

func (log slowLog) Find(key message.Key) (inbox.Position, bool, error) {
	position, isLogged, err := log.Log.Find(key)
	if isLogged && !log.startedKeys[key] {
		log.startedKeys[key] = true
		return 0, false, memorylog.ErrInjected
	}
	return position, isLogged, err
}

func TestComparisonDoesNotWaitForEachLookup(t *testing.T) {
	n := newNetwork(t)
	slow, missed := n.peers[0], n.signChain(1)
	n.release(slow, n.signChain(5*wire.MaxListingCount)...)
	n.run(2 * time.Minute)
	for _, holder := range n.peers[1:] {
		holder.editFrame = skipRuns
		n.release(holder, missed...)
	}
	n.start(0)
	slow.Log = slowLog{slow.log, map[message.Key]bool{}}
	if n.run(20 * time.Second); slow.countLogged(missed) == 0 {
		t.Error("the comparison has not reached the missing message")
	}
}

func TestMinorityHasNoEvidenceRightAfterItsLinksAreReset(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	for _, tested := range n.peers {
		tested.dialTest.nextStartAt = n.now.Local.Add(dialTestInterval) // as after an earlier test
	}
	n.partitionTCP(8)
	n.release(n.peers[0], n.signChain(1)...)
	for range 10 * time.Second / sweepInterval {
		n.run(sweepInterval)
		for _, minor := range n.peers[:8] {
			if minor.log.Progress().SpreadEnd > 0 {
				t.Fatalf("peer %d has evidence of spread", minor.Self)
			}
		}
	}
}

func TestLargeMinorityHasNoEvidenceAfterItsLinksAreReset(t *testing.T) {
	for size := 19; size < 41; size += 2 {
		n := newNetworkOfSize(t, size)
		n.run(5 * time.Second)
		n.partitionTCP(size / 2)
		n.release(n.peers[0], n.signChain(1)...)
		for range 30 * time.Second / sweepInterval {
			if n.run(sweepInterval); slices.ContainsFunc(n.peers[:size/2], func(p *peer) bool { return p.log.Progress().SpreadEnd > 0 }) {
				t.Errorf("a minority of %d among %d has evidence of spread", size/2, size)
				break
			}
		}
	}
}

func TestMinorityHasNoEvidenceWhileItsLinksAreSilent(t *testing.T) {
	for size := 20; size < 45; size += 5 {
		n := newNetworkOfSize(t, size)
		n.run(5 * time.Second)
		minority := n.peers[:2*size/5]
		for _, minor := range minority {
			minor.tcpSide = 1
		}
		n.release(n.peers[0], n.signChain(1)...)
		for range 30 * time.Second / sweepInterval {
			if n.run(sweepInterval); slices.ContainsFunc(minority, func(p *peer) bool { return p.log.Progress().SpreadEnd > 0 }) {
				t.Errorf("a minority of %d among %d has evidence of spread", len(minority), size)
				break
			}
		}
	}
}
