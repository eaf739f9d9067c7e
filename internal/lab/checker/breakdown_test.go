package checker

import (
	"slices"
	"testing"
)

func TestLatencyGroupsDivideTheTimeToDelivery(t *testing.T) {
	f := newFixture(t)
	f.accept(0, oneShot)
	f.deliver(0, 1, 5*second, 0, oneShot)
	f.deliver(1, testPeerCount, 6*second, oneShot)
	f.deliver(1, testPeerCount, 9*second, 0)
	expected := []LatencyGroup{
		{"single tips", 1, 0, 3, 3, 0.001, 1.999, 1},
		{"channels", 1, 1, 9, 9, 0.001, 4.999, 4},
		{"slowest 1%", 1, 1, 9, 9, 0.001, 4.999, 4},
	}
	if groups := f.BuildReport(f.measurements).LatencyGroups; !slices.Equal(groups, expected) {
		t.Errorf("the groups are %+v; expected %+v", groups, expected)
	}
}
