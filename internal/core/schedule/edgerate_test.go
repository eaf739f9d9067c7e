package schedule_test

import (
	"math"
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestEdgeRatesAddUpToTheCellsOfALayer(t *testing.T) {
	const memberCount = 4000
	duties := schedule.New(rostertest.NewNetwork(t, memberCount, nil).Roster)
	for _, test := range []struct {
		layer                     int
		tipShare, expectedPerTree float64
	}{{2, 0, 12}, {3, 0, 4}, {10, 1, 4}} {
		// A quarter of each pool's offsets is absent, whatever the roster's seed.
		var absence schedule.Absence
		for offset := 0; offset < duties.GetPoolSize(test.layer-1); offset += 4 {
			absence = absence.Include(duties.GetPoolMember(firstRound, test.layer-1, offset))
		}
		sums := map[bool]float64{}
		for parent := range roster.Index(memberCount) {
			if group, isOnDuty := duties.GetChildGroup(firstRound, test.layer, parent); isOnDuty {
				childCount := float64(group.Size) * duties.GetEligibleShare(firstRound, test.layer, group, absence)
				sums[absence.Contains(parent)] += childCount * duties.EstimateEdgeRate(firstRound, test.layer, parent, absence, test.tipShare) / memberCount
			}
		}
		if math.Abs(sums[false]/test.expectedPerTree-1) > 0.01 || sums[true] > sums[false]/40 || sums[true] == 0 {
			t.Errorf("layer %d: listed parents send %.2f cells per tree, and absent ones %.2f; expected %v, and a few probes", test.layer, sums[false], sums[true], test.expectedPerTree)
		}
	}
}
