package outbox_test

import (
	"slices"
	"testing"

	"treecast/internal/core/outbox"
)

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
	f.ClearDeferrals()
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
