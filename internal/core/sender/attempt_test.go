package sender_test

import (
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

func TestBurstsRepeatAtFixedDeadlinesAndThenBackOff(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(20)
	f.assertAttempts(sent, 1, 2, 9, 10, 17, 18)
	f.runUntil(3000)
	// A series has 7 bursts of 2, and the delay doubles from 4 s after each.
	rounds := f.attemptRounds[sent.ID()]
	if len(rounds) != 94 {
		t.Fatalf("attempts in 50 minutes: %v; expected 94", rounds)
	}
	for burst := 1; burst < len(rounds)/burstSize; burst++ {
		delay := rounds[burst*burstSize] - rounds[burst*burstSize-1] - treeRounds
		if expected := retryRounds << ((burst - 1) / 7); delay != expected {
			t.Errorf("the delay after burst %d is %d s; expected %d s", burst, delay, expected)
		}
	}
}

func TestBurstIsNeverCancelledResizedOrInterleaved(t *testing.T) {
	f := newFixture(t)
	first, second := f.submit(""), f.submit("")
	f.runUntil(1)
	f.SetConditions(sender.Conditions{NotReadyReason: "cut off", BurstSize: 5, AdmissionProbability: 1})
	f.runUntil(4)
	f.SetConditions(sender.Conditions{BurstSize: 3, AdmissionProbability: 0})
	f.runUntil(5)
	f.SetConditions(sender.Conditions{BurstSize: 3, AdmissionProbability: 1})
	f.runUntil(8)
	f.assertAttempts(first, 1, 2)
	f.assertAttempts(second, 6, 7, 8)
}

func TestBurstStartsAtTheFloorOnceTheBroadcastHasWaitedTwoMinutes(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.SetConditions(sender.Conditions{BurstSize: 1, AdmissionProbability: 0, FloorProbability: 1})
	f.runUntil(122)
	f.assertAttempts(sent, 121)
}

func TestSuccessorIsNotResentAndNotAcceptedBeforeItsPredecessor(t *testing.T) {
	f := newFixture(t)
	first, second := f.submit("a"), f.submit("a")
	f.runUntil(5)
	f.receive(second)
	f.runUntil(10)
	f.receive(first)
	f.confirmSpread()
	f.runUntil(60)
	f.assertAttempts(second, 3, 4)
	if f.assertState(second, outbox.StateAccepted); f.finalRounds[second.ID()] < f.finalRounds[first.ID()] {
		t.Errorf("accepted in rounds %d and %d", f.finalRounds[first.ID()], f.finalRounds[second.ID()])
	}
}

func TestRestartWaitsForEarlierAttemptsAndForCatchUp(t *testing.T) {
	f := newFixture(t)
	lost, returned := f.submit(""), f.submit("")
	f.restart()
	f.runUntil(treeRounds + retryRounds - 1)
	f.SetConditions(sender.Conditions{NotReadyReason: "catching up"})
	f.runUntil(20)
	f.assertAttempts(lost)
	f.receive(returned)
	f.SetConditions(ready)
	f.runUntil(20 + retryRounds + burstSize)
	f.assertAttempts(lost, 23, 24)
	f.assertAttempts(returned)
}

func TestAcceptanceErasesTheMessageAndLaterTheReceipt(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize)
	f.receive(sent)
	f.confirmSpread()
	if f.runUntil(acceptRound); f.stored.Records[0].Message != nil || f.CountPending() != 0 {
		t.Error("the accepted message is still stored or pending")
	}
	f.restart()
	f.assertState(sent, outbox.StateAccepted)
	f.runUntil(acceptRound + int(outbox.AcceptedReceiptLifetime/time.Second))
	if _, exists := f.GetReceipt(sent.ID()); exists || len(f.stored.Records) != 0 {
		t.Error("the receipt outlives its lifetime")
	}
}

func TestErasureIsRepeatedAfterAFailedWrite(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize)
	f.receive(sent)
	f.confirmSpread()
	f.runUntil(f.round + effectRounds - 1)
	f.round++
	f.Tick(f.getTime())
	f.TakeWrite(f.getTime().Local)
	f.HandleWritten(f.getTime().Local, false)
	if f.runUntil(f.round + 2); f.stored.Records[0].Message != nil || f.finalRounds[sent.ID()] == 0 {
		t.Error("the message is still stored, or its acceptance was not reported")
	}
}

func TestBurstSizeGrowsWithLossUpToItsCap(t *testing.T) {
	parameters := roster.Parameters{Fanout: shape.Fanout{1}, Scalars: roster.Scalars{MaxBurstSize: 4}}
	for hopSuccess, expected := range map[float64]int{1: 2, 0.995: 2, 0.95: 2, 0.8: 3, 0.6: 4, 0.1: 4, 0: 4} {
		if actual := parameters.ComputeBurstSize(hopSuccess); actual != expected {
			t.Errorf("hop success %v gave %d attempts; expected %d", hopSuccess, actual, expected)
		}
	}
}

func TestSteadyOverloadDoesNotDelayAnAdmittedBroadcast(t *testing.T) {
	f := newFixture(t)
	f.SetConditions(sender.Conditions{BurstSize: 1, AdmissionProbability: 0.01})
	for f.CountPending() == 0 {
		_, _ = f.Submit(f.getTime().Network, outbox.Submission{Payload: []byte("tip")}) // mostly busy
	}
	f.TakeWrite(f.getTime().Local)
	if f.HandleWritten(f.getTime().Local, true); f.TakeAttempt(f.buildOffer()).Message == nil {
		t.Error("the next tree carries cover")
	}
}

func TestSlowedRetryDoesNotBlockALaterBroadcast(t *testing.T) {
	f := newFixture(t)
	f.SetConditions(sender.Conditions{BurstSize: 1, AdmissionProbability: 1, RetrySpread: 1e9})
	slowed := f.submit("")
	f.runUntil(20)
	later := f.submit("")
	f.runUntil(23)
	f.assertAttempts(slowed, 1)
	f.assertAttempts(later, 21)
}

func TestReturnBetweenTheDecisionAndTheTreeCancelsTheRetry(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(decisionRound - 1)
	f.round++
	f.Inbox.Tick(f.getTime(), true)
	f.Tick(f.getTime())
	f.receive(sent)
	if content := f.TakeAttempt(f.buildOffer()); content.Message != nil {
		t.Error("the tree carries the tip; expected cover")
	}
}

func TestBacklogPostponesARetry(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.SetConditions(sender.Conditions{BurstSize: 1, AdmissionProbability: 1, IsBacklogged: true})
	f.runUntil(1 + treeRounds + 2*retryRounds)
	f.SetConditions(ready)
	f.runUntil(2 + treeRounds + 3*retryRounds)
	f.assertAttempts(sent, 1, 1+treeRounds+3*retryRounds, 2+treeRounds+3*retryRounds)
}

func TestBurstsBeyondTheFaultBoundDoNotSlowRetriesAfterTheRecovery(t *testing.T) {
	const phaseRounds = 2000
	healthy := newFixture(t)
	id := healthy.submit("").ID()
	healthy.runUntil(phaseRounds)
	expectedCount := len(healthy.attemptRounds[id])

	f, outage := newFixture(t), ready
	id, outage.IsBeyondFaultBound = f.submit("").ID(), true
	f.SetConditions(outage)
	if f.runUntil(phaseRounds); len(f.attemptRounds[id]) != expectedCount {
		t.Fatalf("%d attempts during the outage; expected the %d of a healthy network", len(f.attemptRounds[id]), expectedCount)
	}
	f.SetConditions(ready)
	if f.runUntil(2 * phaseRounds); len(f.attemptRounds[id]) != 2*expectedCount {
		t.Fatalf("%d attempts after the recovery; expected %d", len(f.attemptRounds[id])-expectedCount, expectedCount)
	}
	for range 10 {
		for _, conditions := range []sender.Conditions{outage, ready} {
			f.SetConditions(conditions)
			f.runUntil(f.round + 10)
		}
	}
	if count := len(f.attemptRounds[id]) - 2*expectedCount; count > 2*burstSize {
		t.Errorf("10 further outages caused %d attempts; expected at most %d", count, 2*burstSize)
	}
}
