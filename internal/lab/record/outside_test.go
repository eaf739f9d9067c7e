package record

import (
	"testing"
	"time"
)

func TestOverlappingOutsideFaultsEndTogether(t *testing.T) {
	faults := []OutsideFault{
		{Kind: OutsidePartition, Hosts: []int{5}, At: 2, Duration: 60},
		{Kind: OutsidePartition, Hosts: []int{4, 5}, At: 4, Duration: 2},
	}
	for hostIndex, expected := range map[int]time.Duration{4: 6 * time.Second, 5: 62 * time.Second} {
		var ends []time.Duration
		for _, change := range listOutsideChanges(faults, hostIndex) {
			if change.Kind == KindEndAbsence {
				ends = append(ends, change.At)
			}
		}
		if len(ends) != 1 || ends[0] != expected {
			t.Errorf("the absence of host %d ends at %v; expected only %v", hostIndex, ends, expected)
		}
	}
}
