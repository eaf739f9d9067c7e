package outbox_test

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/testutil/knownbug"
)

// Among 1,000 members, an outage of 14 minutes gives holds of up to a minute.
func TestBroadcastsAroundAnOutageLeaveUniformlyAfterIt(t *testing.T) {
	const outageRounds, spreadRounds = 840, 60
	f := newMeteredFixture(t, 1000, 1000)
	for _, isPending := range []bool{true, false} {
		var delays []int
		for range 100 {
			f.round = 0
			f.resetNetwork()
			f.publishCheckpoint()
			if !isPending {
				outages["restart"](f, outageRounds)
				f.runUntil(f.round + 1)
			}
			waiting := f.submit("")
			if isPending {
				outages["restart"](f, outageRounds)
			}
			for len(f.attemptRounds[waiting.ID()]) == 0 {
				if f.round > outageRounds+2*decisionRound && !f.HasDeferred() {
					t.Fatal("a held broadcast raises no warning")
				}
				f.runUntil(f.round + 1)
			}
			delays = append(delays, f.round)
		}
		slices.Sort(delays)
		if spread, median := delays[99]-delays[0], delays[50]-delays[0]; spread < 0.9*spreadRounds || spread > spreadRounds+1 || median < spreadRounds/3 || median > 2*spreadRounds/3 {
			t.Errorf("pending %t: the first attempts span %d s, with a median of %d s; expected %d s and half of that", isPending, spread, median, spreadRounds)
		}
	}
}

func TestUnlimitedChannelIsNotHeld(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	f.publishCheckpoint()
	outages["restart"](f, 8*roundsPerHour)
	f.runUntil(f.round + 1)
	sent := f.submitMany(outbox.Submission{Payload: tip, Channel: "open", IsUnlimited: true}, 1)[0]
	f.runUntil(f.round + 1)
	f.assertAttempts(sent, f.round)
}

// An outage of 14 hours gives holds of up to an hour, of which a thirtieth end within 2 minutes.
func TestRestartDoesNotEndTheHoldOfANewBroadcast(t *testing.T) {
	if err := checkHoldAcrossRestart(t, true); err != nil {
		t.Error(err)
	}
}

func TestRestartWithAnIdleOutboxDoesNotEndTheHold(t *testing.T) {
	knownbug.ExpectFailure(t, "short-outage-names-sender", checkHoldAcrossRestart(t, false))
}

func checkHoldAcrossRestart(t *testing.T, isPending bool) error {
	const trialCount, outageRounds = 20, 14 * roundsPerHour
	f, sentCount := newMeteredFixture(t, 1000, 1000), 0
	for range trialCount {
		f.round = 0
		f.resetNetwork()
		f.publishCheckpoint()
		outages["restart"](f, outageRounds)
		f.publishCheckpoint()
		f.runUntil(f.round + 1)
		if !isPending {
			f.runUntil(f.round + 30)
			f.restart()
			f.runUntil(f.round + 1)
		}
		waiting := f.submit("")
		if isPending {
			f.runUntil(f.round + 30)
			f.restart()
		}
		f.runUntil(outageRounds + 120)
		sentCount += min(len(f.attemptRounds[waiting.ID()]), 1)
	}
	if sentCount > trialCount/4 {
		return fmt.Errorf("%d of %d broadcasts left within 2 minutes of the node's return", sentCount, trialCount)
	}
	return nil
}

func TestEpochWithoutHistoryCausesNoHold(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	f.signEpoch(f.directory.header.WithoutHistory(f.getTime().Network))
	f.restore(outbox.Snapshot{})
	f.runUntil(f.round + 1)
	sent := f.submit("")
	f.runUntil(f.round + 2)
	if f.HasDeferred() || len(f.attemptRounds[sent.ID()]) == 0 {
		t.Error("the broadcast is held although the node restarted immediately after the epoch was signed")
	}
}
