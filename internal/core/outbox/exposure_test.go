package outbox_test

import (
	"errors"
	"testing"

	"treecast/internal/core/outbox"
)

func TestExposedAttemptsShortenAChannel(t *testing.T) {
	// The budget is 30 for each of 3 broadcasts, and a burst has 2 attempts.
	for exposure, expectedRemaining := range map[float64]int{15: 2, 16: 1, 31: 0} {
		f := newFixture(t)
		f.exposure = exposure
		sent := f.submit("a")
		f.runUntil(burstSize)
		f.receive(sent)
		f.confirmSpread()
		f.runUntil(acceptRound)
		f.restart()
		if receipt, _ := f.GetReceipt(sent.ID()); receipt.State != outbox.StateAccepted || receipt.Remaining != expectedRemaining {
			t.Errorf("exposure %v: the receipt is %+v; expected acceptance with %d remaining", exposure, receipt, expectedRemaining)
		}
		f.catchUp()
		if expectedRemaining > 0 {
			f.submit("a")
			f.runUntil(f.round + burstSize)
		}
		if expectedRemaining > 1 {
			f.submit("a")
		}
		f.assertRefused(outbox.Submission{Payload: tip, Channel: "a"}, outbox.ErrChannelExhausted)
	}
}

func TestExposureNeverStopsAPendingBroadcastOrAnUnlimitedChannel(t *testing.T) {
	f := newFixture(t)
	f.exposure = 1000
	f.stage(outbox.Submission{Payload: tip, Channel: "open", IsUnlimited: true})
	sent := f.submit("a")
	if f.runUntil(20); len(f.attemptRounds[sent.ID()]) < 2*burstSize {
		t.Errorf("attempts were sent in rounds %v; expected a second burst", f.attemptRounds[sent.ID()])
	}
	if receipt := f.stage(outbox.Submission{Payload: tip, Channel: "open"}); receipt.Remaining != outbox.UnlimitedRemaining {
		t.Errorf("the receipt is %+v", receipt)
	}
}

func TestSplitRoundsAllowOnePendingBroadcastAndThenEndTheChannel(t *testing.T) {
	f := newFixture(t)
	for range 8 {
		f.RecordSplit(1)
	}
	first := f.submit("a")
	var busy *outbox.BusyError
	if _, err := f.Submit(f.getTime().Network, outbox.Submission{Payload: tip, Channel: "a"}); !errors.As(err, &busy) {
		t.Errorf("the second broadcast gave %v; expected busy", err)
	}
	f.submit("")
	f.submit("b")
	f.ChargeSplit(first.Tag(), 1)
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "a"}, outbox.ErrChannelExhausted)
}

func TestQueuedBroadcastOfAChannelHasSingleAttemptsWhileRoundsAreSplit(t *testing.T) {
	f := newFixture(t)
	first, second := f.submit("a"), f.submit("a")
	f.RecordSplit(1)
	f.runUntil(2 * burstSize)
	f.assertAttempts(first, 1, 2)
	f.assertAttempts(second, 3)
}

func TestExhaustedBudgetStaysExhausted(t *testing.T) {
	failWrite := func(f *fixture) {
		f.stage(outbox.Submission{Payload: tip})
		f.TakeWrite(f.getTime().Local)
		f.HandleWritten(f.getTime().Local, false)
	}
	for name, exhaust := range map[string]func(f *fixture, charge func()){
		"restart":      func(f *fixture, charge func()) { charge(); f.store(); f.restart() },
		"failed write": func(f *fixture, charge func()) { charge(); failWrite(f) },
		"failed write and restart": func(f *fixture, charge func()) {
			charge()
			failWrite(f)
			f.runUntil(f.round + 1)
			f.restart()
		},
		"charge during a write, and a failed one": func(f *fixture, charge func()) {
			f.stage(outbox.Submission{Payload: tip})
			f.TakeWrite(f.getTime().Local)
			charge()
			f.HandleWritten(f.getTime().Local, true)
			failWrite(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			sent := f.submit("a")
			f.runUntil(burstSize)
			exhaust(f, func() { f.ChargeSplit(sent.Tag(), 1) })
			f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
		})
	}
}

func TestRestartDoesNotForgetTheSplitRoundOfAPendingBroadcast(t *testing.T) {
	f := newFixture(t)
	idle := f.deliver(false)
	f.submit("pending")
	f.runUntil(f.round + 1)
	f.restart()
	for range 8 {
		f.RecordSplit(1)
	}
	f.catchUp()
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "pending"}, outbox.ErrChannelExhausted)
	f.assertContinuesAfter(idle)
}
