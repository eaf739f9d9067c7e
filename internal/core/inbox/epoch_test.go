package inbox_test

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/knownbug"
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

func TestListingOfASkippedEpochIsNeitherDoneNorAccepted(t *testing.T) {
	network := newTestNetwork(t)
	d := newDeskOf(t, network)
	majority := chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	void, valid := d.newChannel().Sign(hour, "void"), d.newChannel().Sign(hour, "valid")
	d.HandleEpoch(d.now, d.signer.StartEpoch(0))
	d.list(void)
	d.add(void)

	missed := majority.List(d.now.Network, valid)
	majority.Epoch = &chain.Epoch{Terms: []chain.Term{majority.Epoch.GetTerm(), {IsSkipped: true}}}
	d.HandleEpoch(d.now, majority.StartEpoch(1))
	if checkpoint, _ := d.Chain.ReadCheckpoint(0); checkpoint != nil || !d.IsPooled(void.ID()) {
		t.Errorf("position 0 has the checkpoint %v, and the void message is pooled: %t; expected nil and true", checkpoint, d.IsPooled(void.ID()))
	}
	d.receive(missed)
	if d.run(time.Second); d.CountMissing() != 1 {
		t.Errorf("%d messages are missing; expected 1", d.CountMissing())
	}
	d.add(valid)
	d.run(3 * time.Second)
	d.assertLog(void, valid)
}

func TestForkAcrossMissingHeightsStopsAcceptance(t *testing.T) {
	network := newTestNetwork(t)
	d := newDeskOf(t, network)
	d.list(d.newChannel().Sign(hour, "abandoned"))
	rolledBack := chaintest.NewSigner(network.Roster.NetworkID(), network.Operator)
	rolledBack.List(d.now.Network, d.newChannel().Sign(hour, "replacement"))
	rolledBack.List(d.now.Network)
	rolledBack.Replicate()
	d.receive(rolledBack.List(d.now.Network))
	var violation error
	if _, isAccepted := d.Chain.FindAcceptance(0); isAccepted {
		violation = errors.New("the other branch has made position 0 accepted")
	}
	knownbug.ExpectFailure(t, "fork-across-missing-heights", violation)
}

func TestKeysAreForgottenOneRenewalSpanAfterTheChainHasClosedTheirHour(t *testing.T) {
	d := newDesk(t)
	d.signer.Next.FirstOpenHour = hour + d.GetRenewalSpan()
	d.list()
	if d.run(2 * time.Second); d.log.FirstIndexedHour() != hour {
		t.Errorf("the first indexed hour is %d; expected %d", d.log.FirstIndexedHour(), hour)
	}
}
