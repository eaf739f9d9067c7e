package outbox_test

import (
	"testing"

	"treecast/internal/inbox"
	"treecast/internal/outbox"
)

func TestOneFailedCheckDoesNotShowInAChannelsAcceptance(t *testing.T) {
	const secondRound, thirdRound = acceptRound + acceptRounds, acceptRound + 2*acceptRounds
	anonymous := outbox.Submission{Payload: tip, Channel: "a"}
	for name, test := range map[string]struct {
		submission outbox.Submission
		// The neighbors' evidence is missing from firstRound to lastRound.
		firstRound, lastRound int
		isMajorityUnproven    bool
		expectedRound         int
	}{
		"no denial":           {anonymous, 0, 0, false, secondRound},
		"first check denied":  {anonymous, 1, secondRound - 1, false, secondRound},
		"second check denied": {anonymous, acceptRound + 2, secondRound, false, secondRound},
		"both checks denied":  {anonymous, acceptRound, secondRound, false, thirdRound},
		"partition":           {anonymous, secondRound, secondRound, true, thirdRound},
		"one-shot":            {outbox.Submission{Payload: tip}, 0, 0, false, acceptRound},
		"unlimited":           {outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}, 0, 0, false, acceptRound},
	} {
		f := newAnonymousFixture(t)
		receipt := f.stage(test.submission)
		f.store()
		f.runUntil(burstSize)
		f.receive(f.stored.Records[0].Message)
		for round := burstSize + 1; round <= thirdRound; round++ {
			conditions := ready
			if f.confirmSpread(); round >= test.firstRound && round <= test.lastRound {
				conditions.IsBacklogged, conditions.IsEvidenceStale, conditions.IsMajorityUnproven = true, true, test.isMajorityUnproven
				f.log.SetProgress(inbox.Progress{})
			}
			f.SetConditions(conditions)
			f.runUntil(round)
		}
		if round := f.finalRounds[receipt.ID]; round != test.expectedRound {
			t.Errorf("%s: accepted in round %d; expected %d", name, round, test.expectedRound)
		}
	}
}
