package outbox_test

import (
	"slices"
	"testing"

	"treecast/internal/core/outbox"
)

func TestQueuedBroadcastsAreWithheldOnlyAfterManySplitRounds(t *testing.T) {
	for splitCount, expected := range map[int]outbox.State{3: outbox.StatePending, 4: outbox.StateFailed} {
		f := newAnonymousFixture(t)
		sent := f.submitMany(nextInChannel, 3)
		f.runUntil(1)
		for range splitCount {
			f.ChargeSplit(sent[0].Tag(), 1)
		}
		f.runUntil(30)
		f.assertState(sent[0], outbox.StatePending)
		if f.assertState(sent[2], expected); expected == outbox.StateFailed {
			if f.restart(); !f.HasWithheld() {
				t.Error("a restart has ended the warning")
			}
			f.assertAttempts(sent[1])
		}
	}
}

func TestQueuedOneShotBroadcastsTravelInWindows(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		f := newAnonymousFixture(t)
		f.Roster.Parameters.MergeLayer = 1
		sent := f.submitMany(outbox.Submission{Payload: tip}, 6)
		if isRestart {
			f.restart()
			f.round += treeRounds + retryRounds
			f.Tick(f.getTime())
		}
		offer := f.buildOffer()
		offer.MergedReleaseAt = offer.ReleaseAt
		var mergedIndexes []int
		for content := f.TakeAttempt(offer); content.Message != nil; content = f.TakeAttempt(offer) {
			if content.IsMerged && len(content.Successors) == 0 {
				mergedIndexes = append(mergedIndexes, slices.Index(sent, content.Message))
			}
		}
		if !slices.Equal(mergedIndexes, []int{2, 3, 4, 5}) {
			t.Errorf("restart %t: the broadcasts %v had a window each; expected all but the first two", isRestart, mergedIndexes)
		}
	}
}

func TestConsecutiveOneShotBroadcastsTravelInWindowsOnlyInAQuietNetwork(t *testing.T) {
	for otherCount, expected := range map[int]bool{0: true, 10: false} {
		f := newAnonymousFixture(t)
		f.Roster.Parameters.MergeLayer = 1
		f.receive(f.submit(""))
		f.receive(f.submit(""))
		for range otherCount {
			f.receive(f.signForeignMessage())
		}
		f.confirmSpread()
		f.runUntil(2 * acceptRound)
		f.submit("")
		offer := f.buildOffer()
		offer.MergedReleaseAt = offer.ReleaseAt
		if content := f.TakeAttempt(offer); content.Message == nil || content.IsMerged != expected {
			t.Errorf("after %d other broadcasts the tree has %+v; expected IsMerged to be %t", otherCount, content, expected)
		}
	}
}

func TestTreesThatReachTheLeavesAreBoundedOverALifetime(t *testing.T) {
	f, conditions := newAnonymousFixture(t), ready
	f.Roster.Parameters.MessageLifetimeHours, conditions.ArrivalProbability = 24, 1
	for _, submission := range []outbox.Submission{{Payload: tip}, nextInChannel} {
		f.round = 0
		clear(f.attemptRounds)
		f.resetNetwork()
		f.SetConditions(conditions)
		sent := f.submitMany(submission, 3)
		f.runUntil(24 * roundsPerHour)
		var rounds []int
		for _, linked := range sent {
			if linked.Tag() == sent[0].Tag() {
				rounds = append(rounds, f.attemptRounds[linked.ID()]...)
			}
		}
		if len(rounds) > 200 || slices.Max(rounds) < 22*roundsPerHour || !f.HasDeferred() {
			t.Errorf("channel %q: %d attempts until round %d; expected at most 200, until the expiry", submission.Channel, len(rounds), slices.Max(rounds))
		}
	}
}

func TestRetriedOneShotBroadcastStaysInWindowsAfterARestart(t *testing.T) {
	f, conditions := newAnonymousFixture(t), ready
	conditions.ArrivalProbability = 1
	f.SetConditions(conditions)
	f.submit("")
	f.runUntil(2 * acceptRound)
	f.Roster.Parameters.MergeLayer = 1
	f.restart()
	f.round += treeRounds + retryRounds
	f.Tick(f.getTime())
	offer := f.buildOffer()
	offer.MergedReleaseAt = offer.ReleaseAt
	if content := f.TakeAttempt(offer); content.Message == nil || !content.IsMerged {
		t.Errorf("the tree has %+v; expected a window", content)
	}
}

func TestRestartsGiveABroadcastWithManyArrivalsFewBursts(t *testing.T) {
	f := newRenewingFixture(t)
	sent := f.submit("")
	f.stored.Records[0].ArrivalCount = 120
	for range 20 {
		f.restart()
		f.runUntil(f.round + 30)
	}
	if count := len(f.attemptRounds[sent.ID()]); count > burstSize {
		t.Errorf("it had %d attempts in 10 minutes; expected at most one burst", count)
	}
}
