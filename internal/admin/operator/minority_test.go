package operator

import (
	"testing"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
)

func TestAnswersOfAMinorityAreNoEvidenceForARevocation(t *testing.T) {
	for code, expected := range map[string]uint64{"no_majority": 0, "majority_unproven": 0, "catching_up": 5} {
		var monitor contactMonitor
		status := node.Status{Warnings: []node.Warning{{Code: code}}, IsReady: code == "majority_unproven", OutboundLinkCount: 1}
		status.Counters[counter.ProbeAnswered] = 5
		monitor.recordStatus(status)
		if count := monitor.getContact().answeredProbeCount; count != expected {
			t.Errorf("with the warning %s, answeredProbeCount is %d; expected %d", code, count, expected)
		}
	}
}
