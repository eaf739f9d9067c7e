package outbox_test

import (
	"testing"

	"treecast/internal/core/outbox"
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
