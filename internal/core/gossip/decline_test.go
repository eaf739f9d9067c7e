package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/wire"
)

func TestUndeliverableEntryBlocksOnlyItsOwnChannel(t *testing.T) {
	n := newNetwork(t)
	n.run(2 * redialDelay)
	holder, blocked, later := n.peers[0], n.signChain(2), n.signChain(1)
	n.cutOff(holder)
	n.release(holder, blocked...)
	holder.log.RetainLast(1)
	n.release(holder, later...)
	holder.isCutOff = false
	spreadCount := 0
	for range 60 {
		if n.run(time.Second); holder.IsSpreadPastDeclines(2, later[0].Tag()) && !holder.IsStalled() {
			spreadCount++
		}
		if holder.IsSpreadPastDeclines(1, blocked[1].Tag()) || holder.log.Progress().SpreadEnd > 1 {
			t.Fatal("the entry that no neighbor can deliver counts as spread")
		}
	}
	if n.assertLogs(n.peers[1:], later...); spreadCount < 50 {
		t.Errorf("the later entry counted as spread in %d of 60 s", spreadCount)
	}
}

func TestChannelDeclinedOnFalseDenialsIsDeliveredLater(t *testing.T) {
	n := newNetwork(t)
	liars := n.peers[1:4]
	for _, liar := range liars {
		liar.editFrame = func(frame *wire.Frame) { clear(frame.Answers) }
	}
	chain := missRemovedMessages(n, 0)
	n.run(2 * historyMargin)
	n.assertLogs(n.peers[:1], nil)
	for _, liar := range liars {
		liar.editFrame = nil
	}
	n.run(2 * declineRetryInterval)
	n.assertLogs(n.peers[:1], nil, nil, chain[2], chain[3])
}
