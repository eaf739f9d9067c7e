package outbox_test

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/testutil/knownbug"
)

func TestAcceptanceAwaitsItsMomentWhileTheTimeIsUnconfirmed(t *testing.T) {
	f := newFixture(t)
	sent := f.submitAndReturn("")
	f.confirmSpread()
	f.SetConditions(outbox.Conditions{NotReadyReason: "the clock is unsynchronized"})
	// The node's time is ahead by the delay after which all other nodes accept.
	now := f.getTime()
	now.Network = now.Network.Add(follower.EffectDelay)
	for range 2 {
		now.Local, now.Network = now.Local.Add(time.Second/2), now.Network.Add(time.Second/2)
		f.Tick(now)
		if f.TakeWrite(now.Local) != nil {
			f.HandleWritten(now.Local, true)
		}
	}
	var violation error
	if receipt, _ := f.GetReceipt(sent.ID()); receipt.State == outbox.StateAccepted {
		violation = errors.New("the broadcast is accepted 1 s after its replication; expected 2 s")
	}
	knownbug.ExpectFailure(t, "unconfirmed-time-hastens-acceptance", violation)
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
