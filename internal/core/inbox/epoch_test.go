package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
)

func TestVoidGapDoesNotCoverTheMessageThatTakesItsPosition(t *testing.T) {
	d := newDesk(t)
	d.listBelowFloor(d.newChannel().Sign(hour, "void"))
	d.run(time.Second)
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.log.Sync()
	messages := d.newChannel().SignMany(hour, 2)
	d.list(messages...)
	d.add(messages...)
	d.assertLog(nil, messages[0], messages[1])
}

func TestVoidListingThatWasMissingDoesNotKeepItsPosition(t *testing.T) {
	d := newDesk(t)
	d.list(d.newChannel().Sign(hour, "void"))
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	replacement := d.newChannel().Sign(hour, "replacement")
	d.list(replacement)
	if d.add(replacement); d.CountMissing() != 0 {
		t.Errorf("%d messages are missing; expected 0", d.CountMissing())
	}
}

func TestVoidHeightsAreNeitherSyncedNorStored(t *testing.T) {
	d := newDesk(t)
	void := d.newChannel().Sign(hour, "void")
	d.add(void)
	d.list(void)
	if d.run(time.Second); d.GetSyncedHeight() != 1 {
		t.Fatalf("the synced height is %d; expected 1", d.GetSyncedHeight())
	}
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.signer.List(d.now.Network, d.newChannel().Sign(hour, "replacement"))
	d.list()
	if height, unstored := d.GetSyncedHeight(), d.Chain.FindUnstored(0); height != 0 || unstored != (chain.Range{End: 1}) {
		t.Errorf("the synced height is %d, and the checkpoints of %+v are requested; expected 0 and position 0", height, unstored)
	}
}

func TestEpochThatDiscardsTheHistoryCausesAGap(t *testing.T) {
	network := newTestNetwork(t)
	d := newDeskOf(t, network)
	epoch, err := chain.SignEpoch(network.Operator, d.signer.Epoch, d.Chain.Head().WithoutHistory(d.now.Network), chain.IndexFromFloor, d.signer.Epoch.GetTerm().Directories)
	if err != nil {
		t.Fatal(err)
	}
	d.HandleEpoch(d.now, epoch)
	d.assertLog(nil)
}

func TestRestartContinuesFromTheLastStoredCheckpoint(t *testing.T) {
	d := newDesk(t)
	d.run(time.Second)
	d.list(d.newChannel().Sign(hour, "listed"))
	d.log.Sync()
	if d.crash(); d.Chain.Head().Height != 1 {
		t.Errorf("the head has height %d; expected 1", d.Chain.Head().Height)
	}
}
