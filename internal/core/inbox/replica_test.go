package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// enforceTokens has the relay drop its pooled messages without a token.
func (d *desk) enforceTokens() {
	d.signer.Next.TokenMode = chain.TokensEnforced
	d.list()
	d.run(3 * time.Second)
}

func (d *desk) removeEntries() {
	d.run(time.Minute)
	d.log.RetainLast(0)
}

func (d *desk) advanceTo(next message.Hour) {
	d.now = clock.Instant{Local: clock.Local(next.Start()), Network: next.Start()}
}

// assertServes requires that the relay has confirmed the head, and answers a request for listed with that version.
func (d *desk) assertServes(listed *message.Message) {
	d.t.Helper()
	d.log.Sync()
	if body, err := d.ReadLogged(listed.Fingerprint()); body != listed || d.GetSyncedHeight() != d.Chain.Head().Height {
		d.t.Fatalf("the listed version is served: %t, with error %v, and height %d of %d is confirmed", body == listed, err, d.GetSyncedHeight(), d.Chain.Head().Height)
	}
}

// dropAndRemove delivers a message early, and has retention remove it. It returns the sender's repeat.
func (d *desk) dropAndRemove() *message.Message {
	original := d.newChannel().Sign(hour, "dropped for lack of a token")
	d.add(original)
	d.enforceTokens()
	if d.removeEntries(); d.log.Start() != 1 {
		d.t.Fatalf("the log starts at %d; expected 1", d.log.Start())
	}
	return original.WithToken(message.Token{Key: [32]byte{1}})
}

func TestRelayStoresARepeatWhoseEarlyDeliveryRetentionHasRemoved(t *testing.T) {
	d := newDesk(t)
	repeat := d.dropAndRemove()
	d.add(repeat)
	d.list(repeat)
	if d.GetSyncedHeight() == d.Chain.Head().Height {
		t.Error("the height is confirmed before the replica is synced")
	}
	d.assertServes(repeat)
	d.crash()
	d.list()
	d.removeEntries()
	d.assertServes(repeat)
	d.assertLog(nil, nil)
}

func TestRelayFetchesAListedMessageThatRetentionHasRemoved(t *testing.T) {
	d := newDesk(t)
	repeat := d.dropAndRemove()
	d.list(repeat)
	for range 2 {
		if d.run(time.Minute); d.GetSyncedHeight() == d.Chain.Head().Height || d.GetHeldRanges()[0].Contains(0) || d.rateOffer(repeat) != inbox.NeedListed {
			t.Fatal("the relay confirms or advertises a message that it has removed, or does not need it")
		}
		d.crash()
	}
	d.add(repeat)
	d.assertServes(repeat)
	d.assertLog(nil, nil)
}

func TestListingKeepsADroppedEntryFromRetentionAtOnce(t *testing.T) {
	d := newDesk(t)
	original := d.newChannel().Sign(hour, "dropped")
	d.add(original)
	d.enforceTokens()
	d.run(time.Minute)
	d.list(original)
	d.log.RetainLast(0)
	d.assertServes(original)
}

func TestRelayStoresALateRenewalOfADeliveredMessage(t *testing.T) {
	d := newDesk(t)
	late := hour + d.GetRenewalSpan() + 1
	originals, renewed := d.newChannel().SignVersions(hour, late, 1)
	d.add(originals...)
	d.advanceTo(late)
	d.list(renewed...)
	d.add(originals[0], renewed[0])
	d.assertServes(renewed[0])
	d.assertLog(originals[0], nil)
}

func TestKeysOutlastTheirHourWhileTheirListingIsAboveTheFloor(t *testing.T) {
	d := newDesk(t)
	listed := d.newChannel().Sign(hour, "listed")
	d.add(listed)
	d.list(listed)
	d.advanceTo(hour + 100)
	d.signer.Next.FirstOpenHour = hour + 76
	d.runWithHeads(time.Minute)
	d.assertServes(listed)
	d.listBelowFloor()
	if d.run(time.Minute); d.log.FirstIndexedHour() != hour+76-d.GetRenewalSpan() {
		t.Errorf("the log has keys from hour %d on below the floor; expected %d", d.log.FirstIndexedHour(), hour+76-d.GetRenewalSpan())
	}
}

func TestEarlyDeliveryIsMatchedToAListingThatArrivesAfterItsHourHasClosed(t *testing.T) {
	d := newDesk(t)
	delivered := d.newChannel().Sign(hour, "delivered during an outage")
	d.add(delivered)
	d.advanceTo(hour + 100)
	missed := d.signer.List(d.now.Network, delivered)
	d.signer.Next.FirstOpenHour = hour + 76
	d.list()
	d.run(time.Minute)
	d.crash()
	d.receive(missed)
	d.add(delivered)
	d.run(time.Minute)
	d.assertLog(delivered)
}

func TestRepeatIsPooledAfterItsEarlyKeyIsEvicted(t *testing.T) {
	d := newDesk(t)
	original, listed := d.newChannel().Sign(hour, "honest"), d.newChannel().Sign(hour, "listed")
	d.add(original, listed)
	d.list(listed)
	d.add(d.signSingles(1<<16+1, 1)...)
	d.enforceTokens()
	d.run(time.Minute)
	d.crash()
	logEnd, repeat := d.log.End(), original.WithToken(message.Token{Key: [32]byte{1}})
	if need := d.rateOffer(repeat); need != inbox.NeedUnlisted || d.Add(d.now, repeat) != inbox.ResultAdded {
		t.Fatalf("RateOffer returns %d for the repeat of an unlisted message, or it is not pooled", need)
	}
	d.list(repeat)
	if d.log.End() != logEnd || d.rateOffer(repeat) != inbox.NeedNone || d.rateOffer(listed) != inbox.NeedNone {
		t.Errorf("%d messages are delivered again, or a listed one is needed", d.log.End()-logEnd)
	}
}

func TestPositionTakesNoVersionWithAnImpossibleHour(t *testing.T) {
	d := newDesk(t)
	span := d.GetRenewalSpan()
	for versionHour, isTaken := range map[message.Hour]bool{hour - span - 1: false, hour - span: true, hour + 1: true, hour + 2: false, hour + 1_000_000: false} {
		listed, other := d.newChannel().SignVersions(hour, versionHour, 1)
		d.list(listed...)
		if result := d.Add(d.now, other[0]); (result == inbox.ResultAdded) != isTaken {
			t.Errorf("Add returns %d for a version of hour %d, which is listed for %d", result, versionHour, hour)
		}
	}
}

func TestNewRelayAdvertisesNothingThatItHasRemovedAsADesk(t *testing.T) {
	network := newNetworkWithNonRelay(t)
	d := newBudgetedDesk(t, network)
	d.downloadRate = 0
	d.crash()
	removed, kept := d.newChannel().Sign(hour, "removed"), d.newChannel().Sign(hour, "kept")
	d.add(removed)
	d.list(removed)
	d.signer.Replicate()
	d.list()
	d.removeEntries()
	d.self = 0
	d.crash()
	d.add(kept)
	d.list(kept)
	if held := d.GetHeldRanges(); held != [2]chain.Range{{First: 1, End: 2}} {
		t.Errorf("the relay advertises %v; expected only position 1", held)
	}
}

func TestSyncedHeightNeedsTheCheckpointOnDisk(t *testing.T) {
	d := newDesk(t)
	listed := d.newChannel().Sign(hour, "synced before its listing")
	d.add(listed)
	d.log.Sync()
	if d.list(listed); d.GetSyncedHeight() != 0 || !d.AwaitsSync() {
		t.Error("the height is confirmed before its checkpoint is synced, or awaits no sync")
	}
	if d.log.Sync(); d.AwaitsSync() {
		t.Error("the height awaits a further sync")
	}
	d.assertServes(listed)
}
