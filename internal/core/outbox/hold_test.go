package outbox_test

import (
	"maps"
	"slices"
	"testing"

	"treecast/internal/core/outbox"
)

func TestBurstsOfALongAnonymousChannelStartAfterARandomHold(t *testing.T) {
	for name, test := range map[string]struct {
		submission     outbox.Submission
		expectedDelays []int
	}{
		"anonymous": {outbox.Submission{Payload: tip, Channel: "a"}, []int{0, 1, 2, 3, 4, 5, 6, 7}},
		"unlimited": {outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}, []int{0}},
		"one-shot":  {outbox.Submission{Payload: tip}, []int{0}},
	} {
		f := newAnonymousFixture(t)
		firstDelays, retryDelays := map[int]bool{}, map[int]bool{}
		for index := range 60 {
			receipt, submitRound := f.stage(test.submission), f.round
			f.store()
			sent := f.stored.Records[len(f.stored.Records)-1].Message
			firstSize := burstSize
			if index >= 4 && name == "anonymous" {
				firstSize = 1
			}
			for len(f.attemptRounds[receipt.ID]) < firstSize+burstSize {
				f.runUntil(f.round + 1)
			}
			f.receive(sent)
			f.confirmSpread()
			f.runUntil(f.round + acceptRound)
			rounds := f.attemptRounds[receipt.ID]
			if len(rounds) != firstSize+burstSize || rounds[firstSize+1] != rounds[firstSize]+1 || index < 4 && rounds[0] != submitRound+1 {
				t.Fatalf("%s: broadcast %d of round %d was sent in rounds %v", name, index+1, submitRound, rounds)
			}
			firstDelays[rounds[0]-submitRound-1], retryDelays[rounds[firstSize]-rounds[firstSize-1]-treeRounds-retryRounds] = true, true
		}
		for _, delays := range []map[int]bool{firstDelays, retryDelays} {
			if actual := slices.Sorted(maps.Keys(delays)); !slices.Equal(actual, test.expectedDelays) {
				t.Errorf("%s: bursts were held for %v rounds; expected %v", name, actual, test.expectedDelays)
			}
		}
	}
}
