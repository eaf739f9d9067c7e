package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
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
	n.run(10 * time.Second)
	for range 50 {
		n.run(time.Second)
		if !holder.hasSpreadAll() || holder.RateSpread(2) != inbox.SpreadQuorum || holder.IsStalled() {
			t.Fatalf("the later entry does not count as spread; progress is %+v", holder.log.Progress())
		}
		if holder.log.Progress().FloodEnd <= 1 || holder.RateSpread(1) != inbox.SpreadFew {
			t.Fatal("the entry that no neighbor can deliver counts as spread")
		}
	}
	n.assertLogs(n.peers[1:], later...)
}

func TestChannelDeclinedOnFalseDenialsIsDeliveredLater(t *testing.T) {
	n := newNetwork(t)
	liars := n.peers[1:4]
	for _, liar := range liars {
		liar.editFrame = func(frame *wire.Frame) { clear(frame.Answers) }
	}
	chain := missRemovedMessages(n, 0)
	n.run(2 * historyMargin)
	n.assertLogs(n.peers[:1], nil, nil) // the time gap, and its extension over the declined orphans
	for _, liar := range liars {
		liar.editFrame = nil
	}
	n.run(2 * repairRetryInterval)
	n.assertLogs(n.peers[:1], nil, nil, nil, chain[2], chain[3])
}
