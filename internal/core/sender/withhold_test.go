package sender_test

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

// The strongest attack named a fifth of the senders whose tips the leaves had shed 40 times, which took 3 minutes.
func TestShedTipHasAboutAsManyAttemptsAsAChannel(t *testing.T) {
	f, conditions := newMergingFixture(t), ready
	conditions.BurstSize, conditions.ArrivalProbability = 1, 1
	f.SetConditions(conditions)
	shed := f.submit("")
	f.runUntil(f.round + roundsPerHour/6)
	if count, limit := len(f.attemptRounds[shed.ID()]), int(f.Roster.GetChannelLimit()); count < limit*2/3 || count > limit*4/3 {
		t.Errorf("it had %d attempts in 10 minutes; expected within a third of %d", count, limit)
	}
}
