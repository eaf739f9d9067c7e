package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/lab/memorylog"
)

func TestReturningPeerRestoresWhatAllOthersLost(t *testing.T) {
	for _, lostCount := range []int{1, 5, 100} {
		n := newNetwork(t)
		holder, chain := n.peers[0], n.signChain(100)
		n.release(holder, chain[:len(chain)-lostCount]...)
		n.run(3 * time.Second)
		backups := map[*peer]memorylog.State{}
		for _, other := range n.peers[1:] {
			backups[other] = other.log.GetSyncedState()
		}
		n.release(holder, chain[len(chain)-lostCount:]...)
		n.run(2 * historyMargin)
		n.cutOff(holder)
		for _, other := range n.peers[1:] {
			other.log.RollBack(backups[other])
			n.start(other.Self)
		}
		n.run(2 * historyMargin)
		if n.start(holder.Self); !holder.IsEvidenceStale() {
			t.Error("a starting peer trusts its stored evidence")
		}
		n.run(10 * time.Second)
		if n.assertLogs(n.peers, chain...); !holder.hasSpreadAll() || holder.IsEvidenceStale() {
			t.Errorf("after the loss of %d messages, the holder has no new evidence", lostCount)
		}
	}
}

func TestRecheckReplacesNoLinkIfNothingWasLost(t *testing.T) {
	n := newNetwork(t)
	n.release(n.peers[0], n.signChain(100)...)
	n.run(2 * historyMargin)
	n.start(0)
	if n.run(3 * time.Second); n.peers[0].Counters[counter.LinkReplaced] > 0 || n.peers[0].IsEvidenceStale() {
		t.Errorf("the restarted peer replaced %d links, or its evidence is stale", n.peers[0].Counters[counter.LinkReplaced])
	}
}

func TestRunningPeerCatchesUpAfterNetworkTimeStepsBack(t *testing.T) {
	n := newNetwork(t)
	paused, others := n.peers[0], n.peers[1:]
	n.run(5 * time.Second)
	n.cutOff(paused)
	for _, erased := range others {
		erased.log = memorylog.New(message.Salt(2*erased.Self + 1))
		n.start(erased.Self)
	}
	// A placeholder receives the ticks during the pause.
	n.peers[0] = &peer{Gossip: New(paused.Config, n.now.Local), log: paused.log, isCutOff: true}
	n.now.Network = n.now.Network.Add(-time.Hour)
	n.run(5 * time.Second)
	chain := n.signChain(3)
	n.release(others[0], chain...)
	n.run(2 * historyMargin)
	n.peers[0], paused.isCutOff = paused, false
	n.run(10 * time.Second)
	n.assertLogs(n.peers, chain...)
}
