package outbox_test

import (
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/message"
)

func (f *fixture) offerWindow() relay.Content {
	offer := f.buildOffer()
	offer.MergedReleaseAt = offer.ReleaseAt
	return f.TakeAttempt(offer)
}

func (f *fixture) receiveForeignTips(count int) {
	for range count {
		f.receive(f.signForeignMessage())
	}
}

func TestQueuedOneShotBroadcastsShareWindowsOnlyInAQuietNetwork(t *testing.T) {
	for tipsPerRound, expected := range map[int][][]int{0: {{2, 3, 4, 5}}, 20: {{2}, {3}, {4}, {5}}} {
		for _, isRestart := range []bool{false, true} {
			f := newMergingFixture(t)
			sent := f.submitMany(outbox.Submission{Payload: tip}, 6)
			if isRestart {
				f.restart()
				f.round += treeRounds + retryRounds
				f.Tick(f.getTime())
				f.ClearDeferrals()
			}
			var windows [][]int
			for content := f.offerWindow(); content.Message != nil; content = f.offerWindow() {
				if f.receiveForeignTips(tipsPerRound); !content.IsMerged {
					continue
				}
				indexes := []int{slices.Index(sent, content.Message)}
				for _, sharer := range content.Successors {
					indexes = append(indexes, slices.Index(sent, sharer))
				}
				windows = append(windows, indexes)
			}
			if !slices.EqualFunc(windows, expected, slices.Equal) {
				t.Errorf("%d tips per round, restart %t: the windows carried %v; expected %v", tipsPerRound, isRestart, windows, expected)
			}
		}
	}
}

func TestTipWithASecretSharesNoWindow(t *testing.T) {
	f := newMergingFixture(t)
	f.submitMany(outbox.Submission{Payload: tip}, 3)
	linked := f.submitMany(outbox.Submission{Payload: tip, IsLinked: true}, 1)[0]
	var last relay.Content
	for range 4 {
		if last = f.offerWindow(); len(last.Successors) > 0 {
			t.Errorf("a window carries %d further tips", len(last.Successors))
		}
	}
	if last.Message != linked {
		t.Error("the tip with a secret has no window of its own")
	}
}

func TestUnmergedBroadcastsStayWithinAShareOfTheNetworksTips(t *testing.T) {
	const submissionCount = 10 // The tree limit permits no more.
	for otherCount, expected := range map[int]int{0: 2, 9: 6, 20: submissionCount} {
		f, unmergedCount := newMergingFixture(t), 0
		for range submissionCount {
			sent := f.submit("")
			if !f.offerWindow().IsMerged {
				unmergedCount++
			}
			f.receive(sent)
			f.receiveForeignTips(otherCount)
		}
		if unmergedCount != expected {
			t.Errorf("with %d other tips after each, %d of %d had no window; expected %d", otherCount, unmergedCount, submissionCount, expected)
		}
	}
}

// Colluders know their own tips, so those hide none of the desk's.
// The limit is 10 trees.
func TestSeriesOfTipsKeepsTheTreeLimitUnderAFakeLoad(t *testing.T) {
	const fakeTipCount = 20
	for burstSize, expected := range map[int][]int{3: {3, 2, 2, 1, 1, 1, 0, 0}, 7: {7, 3, 0, 0, 0}} {
		f := newMergingFixture(t)
		var treeCounts []int
		for range expected {
			sent := f.submit("")
			treeCounts = append(treeCounts, max(f.takeBurst(outbox.Conditions{BurstSize: burstSize}, 10), 0))
			f.receive(sent)
			f.receiveForeignTips(fakeTipCount)
		}
		if !slices.Equal(treeCounts, expected) {
			t.Errorf("with bursts of %d, the tips had %v trees without a merge; expected %v", burstSize, treeCounts, expected)
		}
	}
}

func TestNewBurstTakesTurnsWithoutProlongingAnother(t *testing.T) {
	f := newMergingFixture(t)
	f.SetConditions(outbox.Conditions{BurstSize: 3, AdmissionProbability: 1})
	first := f.submit("")
	f.runUntil(1)
	second := f.submit("")
	f.runUntil(6)
	f.assertAttempts(first, 1, 3)
	f.assertAttempts(second, 2, 4)
}

func TestMessageGetsOneTreeOfATurn(t *testing.T) {
	f := newMergingFixture(t)
	expected, offer := []*message.Message{f.submit(""), f.submit(""), nil}, f.buildOffer()
	for index, sent := range expected {
		if f.TakeAttempt(offer).Message != sent {
			t.Errorf("tree %d of the turn has the wrong content", index)
		}
	}
}

func TestSteadySubmissionsDoNotStarveABurstOfWindows(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	sent := f.submit("a")
	f.runUntil(15) // The third burst has sent the first of its two windows.
	f.receive(sent)
	for range 30 {
		other := f.submit("")
		f.runUntil(f.round + 1)
		f.receive(other)
		f.confirmSpread()
	}
	f.assertState(sent, outbox.StateAccepted)
}
