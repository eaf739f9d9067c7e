package checker

import (
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
)

func TestMilestonesShowWhenEachShareOfThePeersHadABroadcast(t *testing.T) {
	f := newFixture(t)
	f.accept(0)
	f.store(oneShot, outbox.StatePending)
	for index, bounds := range [][2]int{{0, 499}, {499, 899}, {899, 989}, {989, 999}} {
		f.deliver(bounds[0], bounds[1], 4*second+time.Duration(index)*second, 0, oneShot)
	}
	f.deliver(999, testPeerCount, 9*second, 0)
	expected := "0,0,0.000,0.001,4.000,5.000,6.000,7.000,9.000,10.000,999\n3,0,3.000,0.001,1.000,2.000,3.000,4.000,,,999\n"
	if _, rows, _ := strings.Cut(f.BuildReport(f.measurements).FormatMilestones(), "\n"); rows != expected {
		t.Errorf("the rows are\n%sexpected\n%s", rows, expected)
	}
}
