package admission_test

import (
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// An uplink of 10 Mbit/s carries about 270 of the largest messages a second.
func TestSaturationNeedsALoadThatExplainsTheLag(t *testing.T) {
	members := rostertest.NewNetwork(t, 4, func(*roster.Parameters, []roster.Member) {}).Roster
	for name, c := range map[string]struct {
		counts                      []int
		lag                         time.Duration
		hasOfferBacklog, isExpected bool
	}{
		"a slow node":                     {[]int{50, 50, 50, 50, 50, 50}, 5 * time.Second, true, false},
		"its recovery":                    {[]int{0, 0, 0, 0, 0, 300}, 5 * time.Second, true, false},
		"a backlog at a third":            {[]int{90, 90, 90, 90, 90, 90}, 5 * time.Second, true, true},
		"a short lag at a third":          {[]int{90, 90, 90, 90, 90, 90}, 3 * time.Second, false, false},
		"a short lag at over half":        {[]int{150, 150, 150, 150, 150, 150}, 3 * time.Second, false, true},
		"no lag at over half":             {[]int{150, 150, 150, 150, 150, 150}, 0, false, false},
		"a short lag that admission sees": {[]int{300, 300, 300, 300, 300, 300}, 3 * time.Second, false, false},
	} {
		meter, now := admission.NewMeter(members, 3*time.Second, 10), clock.Local(time.Hour)
		meter.RecordArrivals(now, 0, 0)
		for _, count := range c.counts {
			now = now.Add(time.Second)
			meter.RecordArrivals(now, count, c.lag)
		}
		if meter.IsSaturated(c.hasOfferBacklog) != c.isExpected {
			t.Errorf("%s: expected saturation to be %t", name, c.isExpected)
		}
	}
}
