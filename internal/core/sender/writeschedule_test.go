package sender_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
)

// listWriteTimes runs f until lastRound with four ticks in each round, and returns the times of its writes.
func (f *fixture) listWriteTimes(lastRound int) (times []clock.Network) {
	for f.round < lastRound {
		f.round++
		for offset := 100 * time.Millisecond; offset < time.Second; offset += 250 * time.Millisecond {
			now := clock.Instant{Local: f.getTime().Local.Add(offset), Network: f.getTime().Network.Add(offset)}
			f.Inbox.Tick(now, true)
			f.Tick(now)
			if offset > 800*time.Millisecond {
				if sent := f.TakeAttempt(f.buildOffer()).Message; sent != nil {
					f.RecordEmission(now.Local, sent)
				}
			}
			if snapshot := f.TakeWrite(now.Local); snapshot != nil {
				f.stored, times = *snapshot, append(times, now.Network)
				f.HandleWritten(now.Local, true)
			}
		}
	}
	return times
}

func TestSenderWritesAtTheSameTimesAsAnIdleNode(t *testing.T) {
	lastRound := acceptRound + int(outbox.AcceptedReceiptLifetime/time.Second) + 10
	expected := newAnonymousFixture(t).listWriteTimes(lastRound)
	if len(expected) != lastRound {
		t.Errorf("an idle node wrote %d times in %d s; expected once a second", len(expected), lastRound)
	}
	for _, channel := range []string{"", "story"} {
		f := newAnonymousFixture(t)
		sent := f.submit(channel)
		times := f.listWriteTimes(decisionRound)
		f.receive(sent)
		f.confirmSpread()
		times = append(times, f.listWriteTimes(acceptRound+5)...)
		f.assertState(sent, outbox.StateAccepted)
		times = append(times, f.listWriteTimes(lastRound)...)
		if len(f.stored.Records) > 0 {
			t.Errorf("with channel=%q, %d records remain after their lifetime", channel, len(f.stored.Records))
		}
		if !slices.Equal(times, expected) {
			t.Errorf("with channel=%q, the sender has %d writes after the submission's; expected the %d of an idle node, at the same times", channel, len(times), len(expected))
		}
	}
}

func TestAcceptanceIsNotReportedIfTheFloorHasPassedItDuringItsWrite(t *testing.T) {
	for _, isPassed := range []bool{true, false} {
		f := newFixture(t)
		sent := f.submitAndReturn("")
		f.confirmSpread()
		f.runUntil(f.round + effectRounds - 1)
		f.round++
		f.Tick(f.getTime())
		if written := f.TakeWrite(f.getTime().Local); written.Records[0].Receipt.State != outbox.StateAccepted {
			t.Fatalf("the write has the state %s; expected accepted", written.Records[0].Receipt.State)
		}
		f.round += 60
		expected := outbox.StateAccepted
		if f.publishCheckpoint(); isPassed {
			f.skipHistory()
			expected = outbox.StateListed
		}
		f.HandleWritten(f.getTime().Local, true)
		if isPassed {
			f.assertState(sent, outbox.StatePending)
			f.runWithCheckpoints(2 * acceptRound)
		}
		f.assertState(sent, expected)
	}
}

func TestStopStoresNoAcceptanceThatAwaitsItsWrite(t *testing.T) {
	f := newFixture(t)
	sent := f.submitAndReturn("")
	f.confirmSpread()
	f.runUntil(f.round + effectRounds - 1)
	f.round++
	f.Tick(f.getTime())
	f.RequestLastWrite()
	f.store()
	f.round += 60
	f.skipHistory()
	f.restart()
	f.assertState(sent, outbox.StatePending)
	f.runWithCheckpoints(2 * acceptRound)
	f.assertState(sent, outbox.StateListed)
}
