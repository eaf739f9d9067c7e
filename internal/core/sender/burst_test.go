package sender_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// newMergingFixture has the default parameters of the smallest network with the promise.
func newMergingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.SetRoster(rostertest.NewNetwork(t, largeMemberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		*parameters = roster.NewDefaultParameters(largeMemberCount)
		parameters.RenewableMessages = 0
	}).Roster)
	return f
}

// takeBurst returns the length of the next burst, up to maxCount.
func (f *fixture) takeBurst(conditions sender.Conditions, maxCount int) (count int) {
	conditions.AdmissionProbability = 1
	f.SetConditions(conditions)
	for deadline := f.round + 100; f.round < deadline && count < maxCount; f.store() {
		f.round++
		f.Inbox.Tick(f.getTime(), true)
		f.Tick(f.getTime())
		offer := f.buildOffer()
		switch content := f.TakeAttempt(offer); {
		case content.Message != nil:
			count++
			f.RecordEmission(f.getTime().Local, content.Message)
		case count != 0:
			return count
		}
	}
	return count
}

func TestBurstsWithAMergeGrowOnlyWithFailures(t *testing.T) {
	t.Parallel()
	limit, growingSizes := int(roster.NewDefaultParameters(largeMemberCount).MaxBurstSize), []int{1}
	for size := range limit + 1 {
		growingSizes = append(growingSizes, min(size+1, limit))
	}
	for name, test := range map[string]struct {
		submission outbox.Submission
		burstSize  int
		expected   []int
	}{
		"no loss":           {outbox.Submission{}, 1, []int{1, 1, 1, 1, 1}},
		"some loss":         {outbox.Submission{}, 2, []int{1, 1, 2, 2, 2}},
		"raised burst size": {outbox.Submission{}, 9, growingSizes},
		"channel":           {outbox.Submission{Channel: "a"}, 5, []int{1, 1, 2, 3}},
		"unlimited channel": {outbox.Submission{Channel: "a", IsUnlimited: true}, 5, []int{1, 1, 2, 3}},
	} {
		f := newMergingFixture(t)
		test.submission.Payload = tip
		f.submitMany(test.submission, 1)
		var actual []int
		for range test.expected {
			actual = append(actual, f.takeBurst(sender.Conditions{BurstSize: test.burstSize}, 10))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: bursts of %v; expected %v", name, actual, test.expected)
		}
	}
}

func TestSingleTipLimitsFallWithTheAbsentRelays(t *testing.T) {
	t.Parallel()
	for absentPercent, expected := range map[int][]int{10: {1, 1, 2, 3, 4}, 30: {1, 1, 2, 3, 3}, 45: {1, 1, 2, 2, 2}} {
		f := newMergingFixture(t)
		findings := availability.Findings{IssuedAt: f.getTime().Network}
		for rank := range f.Roster.RelayCount() * absentPercent / 100 {
			findings.Absent = append(findings.Absent, f.Roster.Relay(rank))
		}
		bitmap := availability.SignBitmap(f.Roster, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), findings)
		f.submit("")
		var actual []int
		for range expected {
			actual = append(actual, f.takeBurst(sender.Conditions{BurstSize: 5, Bitmap: bitmap}, 10))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with %d%% of the relays absent: bursts of %v; expected %v", absentPercent, actual, expected)
		}
	}
}

func TestTreesWithAMergeOverlapOnlyUnderLoss(t *testing.T) {
	parameters := roster.NewDefaultParameters(largeMemberCount)
	for hopSuccess, expected := range map[float64]int{1: 1, 0.9: 1, 0.85: 2, 0.7: int(parameters.MaxBurstSize), 0: int(parameters.MaxBurstSize)} {
		if actual := parameters.ComputeBurstSize(hopSuccess); actual != expected {
			t.Errorf("hop success %v gave %d trees; expected %d", hopSuccess, actual, expected)
		}
	}
}

// Colluders know their own tips, so those hide none of the desk's. They also link a series across pauses and restarts.
func TestSeriesOfTipsGetsNoLongerBurstsUnderAFakeLoad(t *testing.T) {
	for _, fakeTipCount := range []int{0, 20} {
		f := newMergingFixture(t)
		for index := range 12 {
			sent := f.submit("")
			if actual := f.takeBurst(sender.Conditions{BurstSize: 5}, 10); actual != 1 {
				t.Errorf("with %d fake tips after each, tip %d has a burst of %d; expected 1", fakeTipCount, index, actual)
			}
			f.receive(sent)
			if f.receiveForeignTips(fakeTipCount); index%4 == 3 {
				f.confirmSpread()
				f.runUntil(f.round + 400)
				f.restart()
				f.Tick(f.getTime())
			}
		}
	}
}

// Colluders must not be able to tell a skipped attempt from one that they have made fail.
func TestSkippedAttemptIsRetriedLikeALostOne(t *testing.T) {
	const tipCount = 3000
	f := newMergingFixture(t)
	skippedCount, roundsBySkip := 0, map[bool][]int{}
	for range tipCount {
		f.stored = outbox.Snapshot{}
		f.restart()
		f.runUntil(f.round + 10)
		sent, start := f.submit(""), f.round
		f.runUntil(start + 9)
		receipt, _ := f.GetReceipt(sent.ID())
		if roundsBySkip[receipt.WasSkipped] = nil; receipt.WasSkipped {
			skippedCount++
		}
		for _, round := range f.attemptRounds[sent.ID()] {
			roundsBySkip[receipt.WasSkipped] = append(roundsBySkip[receipt.WasSkipped], round-start)
		}
	}
	if lost, skipped := roundsBySkip[false], roundsBySkip[true]; len(lost) != 2 || !slices.Equal(skipped, lost[1:]) {
		t.Errorf("attempts in the rounds %v after a skip, and %v without one; expected that only the first is missing", skipped, lost)
	}
	if expected := tipCount * f.Roster.GetChannelBudget().SkipShare; float64(skippedCount) < expected/2 || float64(skippedCount) > 2*expected || expected < 15 {
		t.Errorf("%d of %d first attempts were skipped; expected about %.0f, and at least 15", skippedCount, tipCount, expected)
	}
}
