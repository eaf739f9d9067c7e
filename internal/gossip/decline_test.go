package gossip

import (
	"testing"
	"time"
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
