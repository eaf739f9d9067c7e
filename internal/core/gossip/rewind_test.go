package gossip

import (
	"testing"
	"time"
)

func TestEntryThatAllNeighborsDeclineCausesOnlyOneRewind(t *testing.T) {
	n := newNetwork(t)
	n.run(2 * redialDelay)
	holder := n.peers[0]
	n.cutOff(holder)
	n.release(holder, n.signChain(2)...)
	holder.log.RetainLast(1)
	holder.isCutOff = false
	for _, isExpected := range []bool{true, false} {
		if n.run(20 * time.Second); !holder.hasSpreadAll() {
			t.Fatalf("the declined entry is not acknowledged; progress is %+v", holder.log.Progress())
		}
		holder.recheck = recheck{}
		isRewound := false
		for range 2 * repairTimeout / stepDuration {
			n.run(stepDuration)
			isRewound = isRewound || !holder.hasSpreadAll()
		}
		if isRewound != isExpected {
			t.Errorf("isRewound is %t after a recheck; expected %t", isRewound, isExpected)
		}
	}
}
