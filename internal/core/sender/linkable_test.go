package sender_test

import (
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/message"
)

func (f *fixture) offerTree() relay.Content {
	return f.TakeAttempt(f.buildOffer())
}

func (f *fixture) submitUnlimited(channel string) *message.Message {
	return f.submitMany(outbox.Submission{Payload: tip, Channel: channel, IsUnlimited: true}, 1)[0]
}

func (f *fixture) receiveForeignTips(count int) {
	for range count {
		f.receive(f.signForeignMessage())
	}
}

func TestQueuedOneShotBroadcastsShareTreesOnlyInAQuietNetwork(t *testing.T) {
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
			var trees [][]int
			for content := f.offerTree(); content.Message != nil; content = f.offerTree() {
				f.receiveForeignTips(tipsPerRound)
				indexes := []int{slices.Index(sent, content.Message)}
				for _, sharer := range content.Successors {
					indexes = append(indexes, slices.Index(sent, sharer))
				}
				trees = append(trees, indexes)
			}
			if !slices.EqualFunc(trees, expected, slices.Equal) {
				t.Errorf("%d tips per round, restart %t: the trees carried %v; expected %v", tipsPerRound, isRestart, trees, expected)
			}
		}
	}
}

func TestTipWithASecretSharesNoTree(t *testing.T) {
	f := newMergingFixture(t)
	f.submitMany(outbox.Submission{Payload: tip}, 3)
	linked := f.submitMany(outbox.Submission{Payload: tip, IsLinked: true}, 1)[0]
	var last relay.Content
	for range 4 {
		if last = f.offerTree(); len(last.Successors) > 0 {
			t.Errorf("a tree carries %d further tips", len(last.Successors))
		}
	}
	if last.Message != linked {
		t.Error("the tip with a secret has no tree of its own")
	}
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

func TestSteadySubmissionsDoNotStarveABurstOfTrees(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	sent := f.submit("a")
	f.runUntil(15) // The third burst has sent the first of its two trees.
	f.receive(sent)
	for range 30 {
		other := f.submit("")
		f.runUntil(f.round + 1)
		f.receive(other)
		f.confirmSpread()
	}
	f.assertState(sent, outbox.StateAccepted)
}
