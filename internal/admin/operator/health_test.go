package operator

import (
	"math"
	"testing"

	"treecast/client"
)

func TestFaultShareIsCompleteSoonAfterAStart(t *testing.T) {
	var monitor healthMonitor
	for range 30 {
		monitor.recordStatus(client.Status{MemberCount: 6, ReachableShare: 0.67, HopSuccess: 1})
	}
	if share := monitor.getHealth().FaultShare; math.Abs(share-0.33) > 0.001 {
		t.Errorf("FaultShare is %.3f after 30 samples; expected 0.33", share)
	}
}
