package sender_test

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestStandingQueueIsRefusedOnlyUnderLoad(t *testing.T) {
	for _, test := range []struct {
		isLoaded                bool
		storedCount, roundCount int
		isRefused               bool
	}{{true, 20, 7, true}, {false, 20, 7, false}, {true, 20, 3, false}, {true, 7, 7, false}} {
		f := newFixture(t)
		conditions := ready
		conditions.IsLoaded = test.isLoaded
		f.SetConditions(conditions)
		f.submitMany(outbox.Submission{Payload: tip}, test.storedCount)
		f.runUntil(test.roundCount)
		if count := f.fillQueue(outbox.Submission{Payload: tip}); count == 0 != test.isRefused {
			t.Errorf("the outbox took %d more submissions; expected %+v", count, test)
		}
		if f.fillQueue(inFeed) == 0 {
			t.Error("the queue of anonymous broadcasts shows in a refusal of a public one")
		}
	}
}

func TestQueueInOneLaneCausesNoRefusalInTheOthers(t *testing.T) {
	single, inChannel, inOtherChannel := outbox.Submission{Payload: tip}, outbox.Submission{Payload: tip, Channel: "a"}, outbox.Submission{Payload: tip, Channel: "b"}
	for _, test := range []struct {
		extraTreeRate uint8
		queued, next  outbox.Submission
		isRefused     bool
	}{{7, inChannel, single, false}, {7, single, inChannel, false}, {7, inChannel, inOtherChannel, true}, {7, single, single, true}, {0, inChannel, single, true}} {
		f := newFixture(t)
		f.SetRoster(rostertest.NewNetwork(t, largeMemberCount, func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = roster.NewDefaultParameters(largeMemberCount)
			parameters.MaxChannelLength, parameters.NotAnonymous, members[f.Self].ExtraTreeRate = 45, 1, test.extraTreeRate
		}).Roster)
		conditions := ready
		conditions.IsLoaded = true
		f.SetConditions(conditions)
		f.submitMany(test.queued, 9)
		_, err := f.Submit(f.getTime().Network.Add(6*time.Second), test.next)
		if _, isBusy := errors.AsType[*outbox.BusyError](err); isBusy != test.isRefused || !isBusy && err != nil {
			t.Errorf("the submission returned %v; expected %+v", err, test)
		}
	}
}
