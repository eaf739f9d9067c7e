package gossip

import (
	"testing"
	"time"
)

func TestLookupsCountAsFailingOnlyWhileTheyBlockTheLog(t *testing.T) {
	n := newNetwork(t)
	target := n.peers[0]
	target.log.SetReadFault(failAlways)
	n.release(n.peers[1], n.signChain(1)...)
	checkAfter := func(duration time.Duration, isExpected bool) {
		t.Helper()
		if n.run(duration); target.AreLookupsFailing(n.now.Local) != isExpected {
			t.Errorf("AreLookupsFailing is %t; expected %t", !isExpected, isExpected)
		}
	}
	checkAfter(backlogLag/2, false)
	checkAfter(backlogLag, true)
	target.log.SetReadFault(nil)
	checkAfter(time.Second, false)
}
