package checker

import (
	"slices"
	"strings"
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

func TestTipsOfAStoppedSenderHaveTheirOwnLatency(t *testing.T) {
	f := newFixture(t)
	f.accept(0, oneShot)
	f.setAbsent(1, AbsenceDown, second, 2*second)
	f.deliver(0, testPeerCount, 6*second, oneShot)
	f.deliver(0, testPeerCount, 9*second, 0)
	report := f.BuildReport(f.measurements)
	if *report.SubmitTo99P99S != 3 || report.SenderStopped != 1 || *report.SenderStoppedTo99P50S != 9 || *report.SenderStoppedTo99MaxS != 9 ||
		*report.AllTo99P99S != 9 || !strings.Contains(report.FormatSummary(), "1 more, whose sender stopped") {
		t.Errorf("expected a p99 of 3 s, and 9 s with the tip of the stopped sender:\n%s", report.FormatSummary())
	}
}
