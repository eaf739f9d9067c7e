package schedule_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
)

func TestDifferenceIsTheShareOfRoutesThatTheOtherBitmapRulesOut(t *testing.T) {
	const memberCount, treeCount, sender = 2000, 4000, 0
	duties, random := newSchedule(t, memberCount, memberCount, 48, 16), rand.New(rand.NewPCG(1, 1))
	buildAbsence := func(percent int) schedule.Absence {
		absence := make(schedule.Absence, memberCount/8)
		for member := range memberCount {
			if member%100 < percent {
				absence[member/8] |= 1 << (member % 8)
			}
		}
		return absence
	}
	first := buildAbsence(10)
	for _, percent := range []int{10, 12, 25} {
		second, ruledOutCount := buildAbsence(percent), 0
		for range treeCount {
			sampler, parents, isRuledOut := duties.NewSampler(random, firstRound, sender, first), []roster.Index{sender}, false
			for layer := 1; layer <= fanout.LayerCount(); layer++ {
				var children []roster.Index
				for _, parent := range parents {
					children = append(children, sampler.SampleChildren(layer, parent)...)
				}
				parents, isRuledOut = children, isRuledOut || slices.ContainsFunc(children, second.Contains)
			}
			if isRuledOut {
				ruledOutCount++
			}
		}
		expected, actual := float64(ruledOutCount)/treeCount, duties.MeasureDifference(firstRound, sender, first, second)
		if math.Abs(actual-expected) > 0.03 || actual != duties.MeasureDifference(firstRound, sender, second, first) {
			t.Errorf("%d%% absent: the difference is %.3f, or is not symmetric; expected %.3f", percent, actual, expected)
		}
	}
	// Senders ignore an implausible bitmap, so that is no different from an empty one.
	if difference := duties.MeasureDifference(firstRound, sender, nil, buildAbsence(90)); difference != 0 {
		t.Errorf("an implausible bitmap differs from none by %v", difference)
	}
}
