package sender_test

import (
	"math"
	"testing"

	"treecast/internal/core/outbox"
)

func TestChannelPaysForOutagesThatATimerWouldShow(t *testing.T) {
	// The channel has broadcasts in rounds 1 and 21, and the next in submitRound.
	for name, test := range map[string]struct {
		downRound, upRound, submitRound int
		expectedBits                    float64
	}{
		"missed tick":           {500, 700, 1221, 3},
		"delayed tick":          {500, 700, 720, 3},
		"between two ticks":     {100, 300, 1221, 0},
		"short pause at a tick": {616, 626, 1221, 0},
		"fast timer":            {30, 350, 360, 11},
	} {
		for _, isRestart := range []bool{false, true} {
			f := newAnonymousFixture(t)
			for _, round := range []int{1, 21} {
				f.runUntil(round)
				f.receive(f.submit("a"))
			}
			f.runUntil(test.downRound)
			if f.round = test.upRound - 1; isRestart && test.upRound-test.downRound > 60 {
				f.round -= treeRounds + retryRounds
				f.restart()
				f.catchUp()
			}
			f.runUntil(test.submitRound)
			f.stage(outbox.Submission{Payload: tip, Channel: "a"})
			f.store()
			if bits := float64(f.getExtraBits(0)); math.Abs(bits-test.expectedBits) > 0.2 {
				t.Errorf("%s, restart %t: %.1f bits; expected %.1f", name, isRestart, bits, test.expectedBits)
			}
		}
	}
}

func TestOutageBeyondTheBudgetEndsTheChannel(t *testing.T) {
	f := newAnonymousFixture(t)
	sent := f.submit("a")
	f.receive(sent)
	f.spendBudget(sent.Tag(), 1)
	f.runUntil(1)
	f.round = 100
	f.runUntil(101)
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	f.runUntil(1000)
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	if len(f.stored.Outages) != 0 {
		t.Errorf("the outages %v are stored without an open channel", f.stored.Outages)
	}
}

func TestShortOutageIsChargedOnlyIfAKnownTimerSkipsATick(t *testing.T) {
	// The channel has broadcasts in rounds 1 and 61.
	for name, test := range map[string]struct {
		restartRound, submitRound int
		expectedBits              float32
	}{
		"skipped tick":             {110, 181, 3},
		"no timer":                 {110, 170, 0},
		"restart between ticks":    {80, 181, 0},
		"client waits for the end": {101, 121, 0},
	} {
		f := newAnonymousFixture(t)
		for _, round := range []int{1, 61} {
			f.runUntil(round)
			f.receive(f.submit("a"))
		}
		f.runUntil(test.restartRound)
		f.restartSlowly()
		f.runUntil(test.submitRound)
		if f.submit("a"); f.getExtraBits(0) != test.expectedBits {
			t.Errorf("%s: %v bits; expected %v", name, f.getExtraBits(0), test.expectedBits)
		}
	}
}
