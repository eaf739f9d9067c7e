package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/uplink"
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
