package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/memorylog"
)

func TestAbsentPeerCatchesUpInResumableSteps(t *testing.T) {
	for name, editDisk := range map[string]func(absent *peer){
		"kept disk":        func(*peer) {},
		"empty disk":       func(absent *peer) { absent.log = memorylog.New(99) },
		"rolled-back disk": func(absent *peer) { absent.log.RollBack(memorylog.State{}) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			absent, chain := n.peers[0], n.signChain(10+2*streamWindow)
			n.release(absent, chain[:10]...)
			n.run(2 * historyMargin)
			n.cutOff(absent)
			n.release(n.peers[1], chain[10:]...)
			n.run(2 * historyMargin)
			editDisk(absent)
			n.start(0)
			if n.run(500 * time.Millisecond); !absent.IsCatchingUp() || absent.log.End() <= 10 {
				t.Fatalf("catching up is %t with %d entries", absent.IsCatchingUp(), absent.log.End())
			}
			absent.log.Crash(3)
			missingCount := len(chain) - int(absent.log.End())
			n.start(0)
			for range 100 {
				if n.run(sweepInterval); !absent.IsCatchingUp() {
					break
				}
			}
			n.assertLogs(n.peers, chain...)
			if absent.IsCatchingUp() || absent.bodyCount > missingCount*11/10 || absent.liveCount > 0 {
				t.Errorf("catching up is %t after %d bodies for %d missing messages, %d of them live", absent.IsCatchingUp(), absent.bodyCount, missingCount, absent.liveCount)
			}
		})
	}
}

func TestMessageFromAMinoritySpreadsAfterTheHeal(t *testing.T) {
	n := newNetwork(t)
	isolated, chain := n.peers[0], n.signChain(3)
	n.cutOff(isolated)
	n.release(isolated, chain...)
	if n.run(4 * historyMargin); isolated.hasSpreadAll() || !isolated.IsCatchingUp() {
		t.Fatal("a peer without neighbors reports spread or a complete log")
	}
	isolated.isCutOff = false
	n.run(8 * time.Second)
	if n.assertLogs(n.peers, chain...); !isolated.hasSpreadAll() || isolated.IsCatchingUp() {
		t.Errorf("after the heal, progress is %+v", isolated.log.Progress())
	}
}

// missRemovedMessages lets peer 0 miss a chain of 4, of which each of the
// retainingCount last peers keeps all and the others only the last two.
func missRemovedMessages(n *network, retainingCount int) []*message.Message {
	chain := n.signChain(4)
	n.cutOff(n.peers[0])
	for half := range slices.Chunk(chain, 2) {
		n.run(time.Minute)
		n.release(n.peers[1], half...)
	}
	n.run(time.Minute)
	for _, neighbor := range n.peers[1 : peerCount-retainingCount] {
		neighbor.log.RetainLast(2)
	}
	n.start(0)
	n.run(30 * time.Second)
	return chain
}

func TestMessagesThatAllNeighborsRemovedBecomeExplicitGaps(t *testing.T) {
	n := newNetwork(t)
	chain, returned := missRemovedMessages(n, 0), n.peers[0]
	n.release(returned, chain[:2]...) // too late
	n.assertLogs(n.peers[:1], nil, nil, chain[2], chain[3])
	timeGap, _ := returned.log.ReadGap(0)
	channelGap, _ := returned.log.ReadGap(1)
	if timeGap.IsChannelGap() || timeGap.Until < n.peers[1].log.RemovedUntil() || channelGap.Sequence != 2 || returned.IsCatchingUp() {
		t.Errorf("the gaps are %+v and %+v, and catching up is %t", timeGap, channelGap, returned.IsCatchingUp())
	}
}

func TestOneNeighborThatRetainsAMessagePreventsItsLoss(t *testing.T) {
	n := newNetwork(t)
	chain := missRemovedMessages(n, 1)
	for _, expected := range chain {
		if _, isLogged := n.peers[0].log.GetPosition(n.peers[0].Inbox.GetKey(expected.Fingerprint())); !isLogged {
			t.Errorf("sequence %d was not delivered", expected.Sequence())
		}
	}
}

// losePredecessors gives peer 0 a log that claims to be complete and lacks a chain of 3.
func losePredecessors(n *network) []*message.Message {
	chain := n.signChain(4)
	n.cutOff(n.peers[0])
	n.release(n.peers[1], chain[:3]...)
	n.run(4 * historyMargin)
	progress := n.peers[0].log.Progress()
	progress.CompleteUntil = n.now.Network
	n.peers[0].log.SetProgress(progress)
	n.start(0)
	for _, comparing := range n.peers {
		n.markCompared(comparing)
	}
	n.run(5 * time.Second)
	n.assertLogs(n.peers[:1])
	return chain
}

func TestPredecessorsFromBeforeTheHistoryAreRepaired(t *testing.T) {
	n := newNetwork(t)
	chain := losePredecessors(n)
	n.release(n.peers[1], chain[3])
	n.run(30 * time.Second)
	n.assertLogs(n.peers, chain...)
}

func TestPeerThatWasNotAwayNeverSkipsOnItsNeighborsWord(t *testing.T) {
	n := newNetwork(t)
	chain := losePredecessors(n)
	for _, neighbor := range n.peers[1:] {
		neighbor.log.RetainLast(0)
	}
	n.release(n.peers[1], chain[3])
	n.run(time.Minute)
	if n.assertLogs(n.peers[:1]); n.countEvents(counter.GapRecorded) > 0 {
		t.Error("a gap was recorded")
	}
}

// The predecessors are within the history's window, so each already has an offer at the priority of history.
func TestLiveOrphanFetchesPredecessorsThatTheHistoryHasOffered(t *testing.T) {
	n := newNetwork(t)
	history, channel := n.signChain(catchUpWindow-100), n.signChain(7)
	n.cutOff(n.peers[0])
	n.release(n.peers[1], history...)
	n.release(n.peers[1], channel[:6]...)
	n.run(2 * historyMargin)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.1)
	}
	n.start(0)
	n.run(time.Second)
	n.release(n.peers[1], channel[6])
	n.run(repairDelay)
	n.assertLoggedBeforeHistory(channel, history)
}

func TestNodeWithASlowClockFetchesNothingUntilItsTimeIsTrusted(t *testing.T) {
	n := newNetwork(t)
	n.run(time.Minute)
	returned, sent, stoppedAt := n.peers[0], n.signChain(1), n.now.Network
	n.restartAt(stoppedAt.Add(10 * time.Hour))
	returned.Inbox.SetTimeTrusted(n.now.Network, false)
	returned.Inbox.AdvanceRetention(clock.Instant{Local: clock.Local(stoppedAt), Network: n.now.Network}, false)
	n.release(n.peers[1], sent...)
	n.run(5 * time.Second)
	returned.Inbox.SetTimeTrusted(n.now.Network, true)
	n.run(5 * time.Second)
	if n.assertLogs(n.peers, sent...); n.now.Network.Sub(returned.log.GetLoggedUntil()) > time.Minute {
		t.Errorf("the entry is dated %v ago", n.now.Network.Sub(returned.log.GetLoggedUntil()))
	}
}
