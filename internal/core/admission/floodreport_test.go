package admission_test

import (
	"testing"
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// An uplink of 10 Mbit/s carries about 270 of the largest messages a second.
func TestSaturationNeedsALoadThatExplainsTheLag(t *testing.T) {
	members := newMembers(t, maxRate)
	for name, c := range map[string]struct {
		counts                      []int
		lag                         time.Duration
		hasOfferBacklog, isExpected bool
	}{
		"a slow node":            {[]int{50, 50, 50, 50, 50, 50}, 5 * time.Second, true, false},
		"its recovery":           {[]int{0, 0, 0, 0, 0, 300}, 5 * time.Second, true, false},
		"a backlog at a third":   {[]int{90, 90, 90, 90, 90, 90}, 5 * time.Second, true, true},
		"a short lag at a third": {[]int{90, 90, 90, 90, 90, 90}, 3 * time.Second, false, false},
		"no lag at over half":    {[]int{150, 150, 150, 150, 150, 150}, 0, false, false},
	} {
		meter, now := admission.NewMeter(members, 3*time.Second, uplink.NewBudget(10)), clock.Local(time.Hour)
		meter.RecordArrivals(now, 0, 0, 0)
		for _, count := range c.counts {
			now = now.Add(time.Second)
			meter.RecordArrivals(now, count, message.MaxPayloadSize, c.lag)
		}
		if meter.IsSaturated(c.hasOfferBacklog) != c.isExpected {
			t.Errorf("%s: expected saturation to be %t", name, c.isExpected)
		}
	}
}

// The flood is below the token threshold, and gossip keeps up with it. It only takes the place of all honest tips.
func TestFloodThatFillsTheCapacityIsReported(t *testing.T) {
	n := newNetwork(t, 10, 3)
	n.offer(2*n.getCarriedRate(), 60)
	if n.offer(2*n.getCarriedRate(), 1); n.meters[0].IsSaturated(false) {
		t.Error("an honest overload is reported as a flood")
	}
	n.offer(20, 30)
	n.floodRate = 0.9 * n.getCarriedRate()
	if n.offer(20, 40); !n.meters[0].IsSaturated(false) {
		t.Errorf("the flood is not reported at a probability of %v", n.meters[0].GetProbability())
	}
}
