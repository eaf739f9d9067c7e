package sender_test

import (
	"testing"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/chain"
)

func TestAcceptanceAwaitsItsMomentWhileTheTimeIsUnconfirmed(t *testing.T) {
	for _, conditions := range []sender.Conditions{{NotReadyReason: "the clock is unsynchronized"}, {IsTimeUnconfirmed: true}} {
		for _, f := range []*fixture{newFixture(t), newAnonymousFixture(t)} {
			sent := f.submitAndReturn("")
			f.confirmSpread()
			f.SetConditions(conditions)
			// The node's time is ahead by the delay after which all other nodes accept.
			now, elapsed := f.getTime(), time.Duration(0)
			now.Network = now.Network.Add(follower.EffectDelay)
			for receipt, _ := f.GetReceipt(sent.ID()); receipt.State == outbox.StatePending && elapsed < time.Minute; receipt, _ = f.GetReceipt(sent.ID()) {
				now.Local, now.Network, elapsed = now.Local.Add(time.Second/2), now.Network.Add(time.Second/2), elapsed+time.Second/2
				if f.Tick(now); f.TakeWrite(now.Local) != nil {
					f.HandleWritten(now.Local, true)
				}
			}
			if f.assertState(sent, outbox.StateAccepted); elapsed < follower.EffectDelay {
				t.Errorf("with %+v, the broadcast is accepted %v after its replication; expected 2 s or more", conditions, elapsed)
			}
		}
	}
}

// The fixture's rounds are too long for this, so the test ticks by itself.
func TestSingleTipIsReportedAtOneWriteHoweverItsCheckpointArrives(t *testing.T) {
	const step = 50 * time.Millisecond
	f := newAnonymousFixture(t)
	for signedOffset := time.Duration(0); signedOffset < time.Second; signedOffset += 2 * step {
		expected := (signedOffset + follower.MinAcceptanceDelay + time.Second - 1).Truncate(time.Second)
		for arrivalOffset := signedOffset; arrivalOffset <= min(expected, signedOffset+follower.EffectDelay); arrivalOffset += 5 * step {
			f.round = 0
			f.resetNetwork()
			f.publishCheckpoint(f.submitAndReturn(""))
			f.directory.header.Time = f.getTime().Network.Add(signedOffset)
			replication, offset := f.signReplication(), time.Duration(0)
			for ; f.CountPending() > 0 && offset < time.Minute; f.store() {
				now := f.getTime()
				offset += step
				// The clock's offset moves, so that local time gains less than network time.
				now.Local, now.Network = now.Local.Add(offset-offset/100), now.Network.Add(offset)
				if offset == max(arrivalOffset, step) {
					if err := f.Inbox.HandleCheckpoint(now, replication); err != nil {
						t.Fatal(err)
					}
				}
				f.Tick(now)
			}
			if offset != expected {
				t.Errorf("with a checkpoint of %v that arrived at %v, the tip was reported at %v; expected %v", signedOffset, arrivalOffset, offset, expected)
			}
		}
	}
}

func TestFloorOfAnEarlierEpochDecidesNoBroadcast(t *testing.T) {
	f := newFixture(t)
	f.signCheckpoint(f.signForeignMessage())
	earlier := f.directory
	f.signEpoch(chain.Header{})
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	sent := f.submitAndReturn("")
	f.publishCheckpoint(sent)
	f.runUntil(20)
	f.RequestWrite()
	f.store()
	// A crash loses the log's record of the new epoch, and the replaced directories still sign.
	f.directory = earlier
	f.restore(f.stored, sent)
	f.skipHistory()
	for f.round < 60 {
		f.fetchCheckpoints(f.signReplication())
		f.runUntil(f.round + 1)
	}
	f.assertState(sent, outbox.StatePending)
}
