package outbox_test

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func TestOneFailedReadDoesNotFailABroadcast(t *testing.T) {
	for failingIndex := range 3 {
		f := newFixture(t)
		sent := f.submit("a")
		f.runUntil(burstSize)
		f.receive(sent)
		f.log.Sync()
		f.confirmSpread()
		readIndex := -1
		f.log.SetReadFault(func() bool {
			readIndex++
			return readIndex == failingIndex
		})
		f.runUntil(60)
		if readIndex < failingIndex {
			t.Fatalf("read %d did not happen", failingIndex)
		}
		f.assertState(sent, outbox.StateAccepted)
	}
}

// submitUnreadable returns a feed's broadcast that SpreadEnd has passed, and that the log cannot read.
func (f *fixture) submitUnreadable() *message.Message {
	f.Log = &damagedLog{f.log, []inbox.Position{0}}
	sent := f.submitMany(inFeed, 1)[0]
	f.receive(sent)
	f.confirmSpread()
	return sent
}

func TestReadOutageThatOutlastsTheLastBurstsFailsNoBroadcast(t *testing.T) {
	for _, hasSuccessor := range []bool{false, true} {
		f := newFixture(t)
		sent := f.submitUnreadable()
		if hasSuccessor {
			f.receive(f.submitMany(inFeed, 1)[0])
			f.confirmSpread()
		}
		f.runUntil(100)
		f.assertState(sent, outbox.StatePending)
		f.Log, f.spread = f.log, inbox.SpreadQuorum
		f.runUntil(f.round + 2*acceptRound)
		f.assertState(sent, outbox.StateAccepted)
	}
}

func TestDamagedEntryThatAQuorumHoldsIsAcceptedAfterItsLastBursts(t *testing.T) {
	f := newFixture(t)
	sent := f.submitUnreadable()
	f.spread = inbox.SpreadQuorum
	f.runUntil(100)
	if f.assertState(sent, outbox.StateAccepted); len(f.attemptRounds[sent.ID()]) != 4*burstSize {
		t.Errorf("attempts were sent in rounds %v; expected four bursts", f.attemptRounds[sent.ID()])
	}
}

func TestDamagedEntryWithoutAQuorumFailsAfterTheEvidenceTimeout(t *testing.T) {
	f := newFixture(t)
	sent := f.submitUnreadable()
	f.spread = inbox.SpreadQuorum
	f.runUntil(1)
	f.spread = inbox.SpreadFew // the holders have lost their logs
	f.runUntil(19 * 60)
	f.assertState(sent, outbox.StatePending)
	f.runUntil(21 * 60)
	f.assertState(sent, outbox.StateFailed)
}
