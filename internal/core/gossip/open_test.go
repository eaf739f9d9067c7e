package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/knownbug"
)

func TestNewMessageOfADeepChannelDoesNotWaitForTheHistory(t *testing.T) {
	n, _, _ := newLongAbsence(t)
	channel := n.signChain(301)
	n.release(n.peers[1], channel[:300]...)
	n.run(2 * historyMargin)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.05)
	}
	n.start(0)
	n.run(time.Second)
	n.release(n.peers[1], channel[300])
	var violation error
	if n.run(30 * time.Second); n.peers[0].countLogged(channel) < len(channel) {
		violation = errors.New("a message with 300 missing predecessors waits for the history of another channel")
	}
	knownbug.ExpectFailure(t, "new-tips-wait-for-catch-up", violation)
}

func TestEightColludingNeighborsAreNoEvidenceOfSpread(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	sender := n.peers[0]
	// Without inbound links, and with neighbors that take nothing, no announcement has an effect.
	sender.editFrame = withholdLog
	n.release(sender, n.signChain(1)...)
	var violation error
	if n.run(10 * time.Second); sender.hasSpreadAll() && n.peers[1].log.End() == 0 {
		violation = errors.New("a message that no other node has counts as spread")
	}
	knownbug.ExpectFailure(t, "all-neighbors-collude", violation)
}

func TestCompleteLogGetsNoGap(t *testing.T) {
	n := newNetwork(t)
	var violation error
	if chain := missRemovedMessages(n, 2); n.peers[0].countLogged(chain) == len(chain) && n.peers[0].log.Progress().MissedUntil != 0 {
		violation = errors.New("the log has every message, and a time gap")
	}
	knownbug.ExpectFailure(t, "complete-log-gets-gap-and-loses-channel", violation)
}

func TestLiarsNearTheFaultBoundProveNothingAmongNewRelays(t *testing.T) {
	batch := claimBatch{relayCount: 10, sampleCount: 10, now: 4, hasMajority: true, wasAbsent: true}
	for rank := range 10 {
		batch.missedUntil, batch.ranks = append(batch.missedUntil, wire.UnknownMissedUntil), append(batch.ranks, rank)
	}
	batch.missedUntil[2], batch.missedUntil[5], batch.missedUntil[9] = 2, 2, 2
	var vote gapVote
	for range maxVoteSampleCount {
		vote.recordBatch(0.35, batch)
	}
	var violation error
	if vote.isClaimProven {
		violation = errors.New("3 liars among 10 new relays prove a gap")
	}
	knownbug.ExpectFailure(t, "spaced-liars-outvote-new-relays", violation)
}
