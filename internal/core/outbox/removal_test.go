package outbox_test

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func TestMessageThatMostRelaysHaveRemovedFails(t *testing.T) {
	f := newFixture(t)
	removed, retained := f.submit(""), f.submit("")
	f.runUntil(2 * burstSize)
	f.receive(removed)
	f.receive(retained)
	f.confirmSpread()
	conditions := ready
	conditions.RemovedEnd, conditions.RemovedUntil = 1, f.getTime().Network
	f.SetConditions(conditions)
	f.runUntil(40)
	f.assertState(removed, outbox.StateFailed)
	f.assertState(retained, outbox.StateAccepted)
}

func TestBroadcastFailsIfAnUnfinishedPredecessorWasRemoved(t *testing.T) {
	f := newFixture(t)
	predecessor, successor, unrelated := f.submit("story"), f.submit("story"), f.submit("")
	f.runUntil(3 * burstSize)
	f.receive(predecessor)
	f.confirmSpread()
	f.runUntil(30)
	f.assertState(predecessor, outbox.StateAccepted)
	f.log.RetainLast(0)
	f.receive(successor)
	f.receive(unrelated)
	f.confirmSpread()
	f.runUntil(70)
	f.assertState(unrelated, outbox.StateAccepted)
	f.assertState(successor, outbox.StateFailed)
}

func TestPredecessorThatFailedAndExpiredIsNotStatedAsFinal(t *testing.T) {
	f := newFixture(t)
	failed := f.submit("story")
	f.runUntil(4 * 3600)
	f.assertState(failed, outbox.StateFailed)
	if finalSequence := f.submit("story").FinalSequence(); finalSequence != 0 {
		t.Errorf("FinalSequence is %d; expected 0", finalSequence)
	}
}

// RemovedEnd covers a whole catch-up as soon as the relays have removed its start.
func TestRemovalBeforeTheSubmissionDoesNotFailABroadcast(t *testing.T) {
	f := newFixture(t)
	conditions := ready
	conditions.RemovedEnd, conditions.RemovedUntil = 1, f.getTime().Network
	f.runUntil(1)
	sent := f.submit("")
	f.restart()
	f.receive(sent)
	f.confirmSpread()
	f.SetConditions(conditions)
	f.runUntil(40)
	f.assertState(sent, outbox.StateAccepted)
}

func TestRemovalFailsNoSuccessorThatNeedsNoSkip(t *testing.T) {
	for name, submit := range map[string]func(f *fixture) []*message.Message{
		"its predecessor is stated as final": func(f *fixture) []*message.Message {
			f.receive(f.signForeignMessage())
			f.log.RetainLast(0)
			return f.submitMany(nextInChannel, 1)
		},
		"the removal precedes its submission": func(f *fixture) []*message.Message {
			f.log.RetainLast(0)
			return f.submitMany(nextInChannel, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.deliver(true)
			f.runUntil(100)
			sent := submit(f)
			for _, returned := range sent {
				f.receive(returned)
			}
			f.confirmSpread()
			f.runUntil(140)
			f.assertState(sent[len(sent)-1], outbox.StateAccepted)
		})
	}
}

// stepBackAfterLosses leaves a removal and a time gap half an hour ahead of network time.
func (f *fixture) stepBackAfterLosses() {
	f.round = roundsPerHour / 2
	f.receive(f.signForeignMessage())
	f.log.RetainLast(0)
	f.log.SetProgress(inbox.Progress{MissedUntil: f.getTime().Network})
	f.round = 1
}

func TestGapAndRemovalFromBeforeABackwardStepFailNoLaterBroadcast(t *testing.T) {
	f := newFixture(t)
	f.stepBackAfterLosses()
	sent := f.submitMany(nextInChannel, 2)
	f.runUntil(acceptRound)
	f.assertAcceptedOnReturn(sent...)
}

func TestGapFromBeforeABackwardStepFailsNoBroadcastAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.stepBackAfterLosses()
	sent := f.submitMany(nextInChannel, 2)
	f.restart()
	f.runUntil(f.round + 1)
	f.submit("") // a write during the search
	f.restart()
	f.catchUp()
	f.assertAcceptedOnReturn(sent...)
	f.assertContinuesAfter(sent[1])
}

func TestChannelContinuesIfTimeStepsBackToBeforeARemovalAtARestart(t *testing.T) {
	f := newFixture(t)
	f.round = roundsPerHour / 2
	last := f.deliver(true)
	f.log.RetainLast(0)
	f.runUntil(f.round + 11)
	f.round = 1
	f.restart()
	f.catchUp()
	f.assertContinuesAfter(last)
}

func TestRemovalAfterABackwardStepEndsARestoredChannel(t *testing.T) {
	f := newFixture(t)
	f.stepBackAfterLosses()
	f.assertAcceptedOnReturn(f.submit("a"))
	backup := f.stored
	f.assertAcceptedOnReturn(f.submit("a"))
	f.log.RetainLast(0)
	f.stored = backup
	f.restart()
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}

func TestAcceptanceWaitsWhileARemovalIsSuspected(t *testing.T) {
	f := newFixture(t)
	suspected, retained := f.submit(""), f.submit("")
	f.runUntil(2 * burstSize)
	f.receive(suspected)
	f.receive(retained)
	f.confirmSpread()
	conditions := ready
	conditions.SuspectedEnd, conditions.SuspectedUntil = 1, f.getTime().Network
	f.SetConditions(conditions)
	f.runUntil(40)
	f.assertState(suspected, outbox.StatePending)
	f.assertState(retained, outbox.StateAccepted)
	f.SetConditions(ready)
	f.runUntil(70)
	f.assertState(suspected, outbox.StateAccepted)
}
