package outbox_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// newMergingFixture has the default parameters of the smallest network with the promise: 10 trees, and then bursts of up to 4 windows.
func newMergingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.SetRoster(rostertest.NewNetwork(t, roster.MinAnonymousMemberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
		parameters.RenewableMessages, parameters.WindowSkipPercent = 0, 0
	}).Roster)
	return f
}

// takeBurst returns the length of the next burst, up to maxCount. It is negative for windows.
func (f *fixture) takeBurst(conditions outbox.Conditions, maxCount int) (count int) {
	conditions.AdmissionProbability = 1
	f.SetConditions(conditions)
	for deadline := f.round + 100; f.round < deadline && max(count, -count) < maxCount; f.store() {
		f.round++
		f.Inbox.Tick(f.getTime(), true)
		f.Tick(f.getTime())
		offer := f.buildOffer()
		offer.MergedReleaseAt = offer.ReleaseAt
		switch content := f.TakeAttempt(offer); {
		case content.IsMerged:
			count--
		case content.Message != nil:
			count++
			f.RecordEmission(f.getTime().Local, content.Message)
		case count != 0:
			return count
		}
	}
	return count
}

func TestSingleTipGoesOnInWindowsAtTheTreeLimit(t *testing.T) {
	for name, test := range map[string]struct {
		channel    string
		conditions outbox.Conditions
		expected   []int
	}{
		"hidden arrivals": {"", outbox.Conditions{BurstSize: 5}, []int{5, 5, -1, -1}},
		"shortened burst": {"", outbox.Conditions{BurstSize: 7}, []int{7, 3, -1, -1}},
		"small remainder": {"", outbox.Conditions{BurstSize: 4}, []int{4, 4, -1, -1}},
		"all arrive":      {"", outbox.Conditions{BurstSize: 3, ArrivalProbability: 1}, []int{3, 3, 3, -1}},
		"heavy loss":      {"", outbox.Conditions{BurstSize: 5, WindowBurstSize: 5}, []int{5, 5, -5, -5}},
		"channel":         {"a", outbox.Conditions{BurstSize: 5, WindowBurstSize: 5}, []int{-1, -1, -2, -3}},
	} {
		f := newMergingFixture(t)
		f.submit(test.channel)
		var actual []int
		for range test.expected {
			actual = append(actual, f.takeBurst(test.conditions, 10))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: bursts of %v; expected %v", name, actual, test.expected)
		}
	}
}

func TestSingleTipLimitsFallWithTheAbsentRelays(t *testing.T) {
	for absentPercent, expected := range map[int][]int{10: {7, 3, -5}, 30: {6, -2, -2}, 35: {5, -1, -1}} {
		f := newMergingFixture(t)
		findings := availability.Findings{IssuedAt: f.getTime().Network}
		for rank := range f.Roster.RelayCount() * absentPercent / 100 {
			findings.Absent = append(findings.Absent, f.Roster.Relay(rank))
		}
		bitmap := availability.SignBitmap(f.Roster, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), findings)
		f.submit("")
		var actual []int
		for range expected {
			actual = append(actual, f.takeBurst(outbox.Conditions{BurstSize: 7, WindowBurstSize: 5, Bitmap: bitmap}, 10))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with %d%% of the relays absent: bursts of %v; expected %v", absentPercent, actual, expected)
		}
	}
}

func TestCrashDuringABurstKeepsItsTreesCounted(t *testing.T) {
	f, conditions := newMergingFixture(t), outbox.Conditions{BurstSize: 5}
	f.submit("")
	for _, expected := range []int{4, 4, -1} {
		if actual := f.takeBurst(conditions, 4); actual != expected {
			t.Fatalf("a burst of %d in round %d; expected %d", actual, f.round, expected)
		}
		f.restart()
		f.Tick(f.getTime())
		f.ClearDeferrals()
	}
}

func TestWindowsOverlapOnlyUnderLoss(t *testing.T) {
	parameters := roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
	for hopSuccess, expected := range map[float64]int{1: 1, 0.95: 1, 0.9: 2, 0.7: int(parameters.MaxBurstSize), 0: int(parameters.MaxBurstSize)} {
		if actual := outbox.ComputeWindowBurstSize(parameters, hopSuccess); actual != expected {
			t.Errorf("hop success %v gave %d windows; expected %d", hopSuccess, actual, expected)
		}
	}
}

func TestLinkedTipsShareTheTreeLimit(t *testing.T) {
	for otherCount, expectedCounts := range map[int][]int{0: {1, -1}, 20: {1, -1, -1}} {
		f, conditions := newMergingFixture(t), outbox.Conditions{BurstSize: 3}
		first := f.submit("")
		for range 3 {
			f.takeBurst(conditions, 10)
		}
		f.receive(first)
		for _, expected := range expectedCounts {
			f.receiveForeignTips(otherCount)
			later := f.submit("")
			if actual := f.takeBurst(conditions, 10); actual != expected {
				t.Errorf("after %d other tips, a later tip has %d trees; expected %d", otherCount, actual, expected)
			}
			f.receive(later)
		}
	}
}
