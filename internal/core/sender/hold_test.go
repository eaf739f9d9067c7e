package sender_test

import (
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/message"
)

// Among 1,000 members, an outage of 14 minutes gives holds of up to a minute.
func TestBroadcastsAfterAnOutageLeaveUniformly(t *testing.T) {
	const outageRounds, spreadRounds = 840, 60
	for _, name := range []string{"restart", "full disk"} {
		f := newMeteredFixture(t, 1000, 1000)
		var delays []int
		for range 100 {
			f.round = 0
			f.resetNetwork()
			f.publishCheckpoint()
			f.runUntil(1)
			outages[name](f, outageRounds)
			f.runUntil(f.round + 1)
			waiting := f.submit("")
			for receipt := (outbox.Receipt{}); len(f.attemptRounds[waiting.ID()]) == 0 && !receipt.WasSkipped; receipt, _ = f.GetReceipt(waiting.ID()) {
				if f.round > outageRounds+2*decisionRound && !f.HasDeferred() {
					t.Fatal("a held broadcast raises no warning")
				}
				f.runUntil(f.round + 1)
			}
			delays = append(delays, f.round)
		}
		slices.Sort(delays)
		if spread, median := delays[99]-delays[0], delays[50]-delays[0]; spread < 0.9*spreadRounds || spread > spreadRounds+1 || median < spreadRounds/3 || median > 2*spreadRounds/3 {
			t.Errorf("%s: the first attempts span %d s, with a median of %d s; expected %d s and half of that", name, spread, median, spreadRounds)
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

func TestRestartDoesNotEndTheHoldOfANewBroadcast(t *testing.T) {
	assertHoldAcrossRestart(t, func(f *fixture) *message.Message {
		f.runUntil(f.round + 1)
		waiting := f.submit("")
		f.runUntil(f.round + 30)
		f.restart()
		return waiting
	})
}

func TestRestartWithAnIdleOutboxDoesNotEndTheHold(t *testing.T) {
	for name, conditions := range map[string]sender.Conditions{"ready": ready, "catching up": {NotReadyReason: "catching up"}} {
		t.Run(name, func(t *testing.T) {
			assertHoldAcrossRestart(t, func(f *fixture) *message.Message {
				f.SetConditions(conditions)
				f.runUntil(f.round + 31)
				f.restart()
				f.runUntil(f.round + 1)
				return f.submit("")
			})
		})
	}
}

// An outage of 14 hours gives holds of up to an hour, of which a thirtieth end within 2 minutes.
func assertHoldAcrossRestart(t *testing.T, submitAroundRestart func(*fixture) *message.Message) {
	const trialCount, outageRounds = 20, 14 * roundsPerHour
	f, sentCount := newMeteredFixture(t, 1000, 1000), 0
	for range trialCount {
		f.round = 0
		f.resetNetwork()
		f.publishCheckpoint()
		outages["restart"](f, outageRounds)
		f.publishCheckpoint()
		waiting := submitAroundRestart(f)
		f.runUntil(outageRounds + 120)
		sentCount += min(len(f.attemptRounds[waiting.ID()]), 1)
	}
	if sentCount > trialCount/4 {
		t.Errorf("%d of %d broadcasts left within 2 minutes of the node's return", sentCount, trialCount)
	}
}

func TestStoredHoldIntervalShowsNoSenderAndEndsDespiteRestarts(t *testing.T) {
	listIntervals := func(isSender bool) (intervals []outbox.HoldInterval) {
		f := newMeteredFixture(t, 1000, 1000)
		f.publishCheckpoint()
		for _, outageRounds := range []int{840, 1, 1, 1, 1, 1, 1} {
			for index := range 20 {
				if f.runUntil(f.round + 1); isSender && index == 0 {
					f.submit("")
				}
				intervals = append(intervals, f.stored.HoldInterval)
			}
			f.publishCheckpoint()
			outages["restart"](f, f.round+outageRounds)
		}
		return intervals
	}
	intervals := listIntervals(false)
	if atSender := listIntervals(true); !slices.Equal(atSender, intervals) {
		t.Errorf("a sender has stored %v; expected %v as at an idle node", atSender, intervals)
	}
	if first, last := intervals[20], intervals[len(intervals)-1]; first.Until == first.From || last.Until != last.From {
		t.Errorf("the interval is %v after the outage, and %v 2 minutes later; expected only the latter to be empty", first, last)
	}
}

func TestEpochWithoutHistoryCausesNoHold(t *testing.T) {
	f := newMeteredFixture(t, 1000, 1000)
	f.signEpoch(f.directory.header.WithoutHistory(f.getTime().Network, 0))
	f.restore(outbox.Snapshot{})
	f.runUntil(f.round + 1)
	sent := f.submit("")
	f.runUntil(f.round + 2)
	if f.HasDeferred() || len(f.attemptRounds[sent.ID()]) == 0 {
		t.Error("the broadcast is held although the node restarted immediately after the epoch was signed")
	}
}
