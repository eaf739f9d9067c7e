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

// submitUnlimited returns a broadcast that travels in trees without a merge.
func (f *fixture) submitUnlimited(channel string) *message.Message {
	return f.submitMany(outbox.Submission{Payload: tip, Channel: channel, IsUnlimited: true}, 1)[0]
}

func (f *fixture) receiveForeignTips(count int) {
	for range count {
		f.receive(f.signForeignMessage())
	}
}

func TestQueuedOneShotBroadcastsShareWindowsOnlyInAQuietNetwork(t *testing.T) {
	for tipsPerRound, expected := range map[int][][]int{0: {{0}, {1}, {2, 3, 4, 5}}, 20: {{0}, {1}, {2}, {3}, {4}, {5}}} {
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
					t.Errorf("restart %t: a tip has a tree outside a window", isRestart)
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

func TestNewBurstTakesTurnsWithoutProlongingAnother(t *testing.T) {
	f := newMergingFixture(t)
	f.SetConditions(outbox.Conditions{BurstSize: 3, AdmissionProbability: 1})
	first := f.submitUnlimited("a")
	f.runUntil(1)
	second := f.submitUnlimited("b")
	f.runUntil(6)
	f.assertAttempts(first, 1, 3)
	f.assertAttempts(second, 2, 4)
}

func TestMessageGetsOneTreeOfATurn(t *testing.T) {
	f := newMergingFixture(t)
	expected, offer := []*message.Message{f.submitUnlimited("a"), f.submitUnlimited("b"), nil}, f.buildOffer()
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
