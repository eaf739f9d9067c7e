package inbox_test

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

// fillBuffer adds orphans until the pool has no room for another without a token.
func (d *desk) fillBuffer() {
	for orphans := d.newChannel().SignMany(hour, 5000)[1:]; d.HasBufferRoom(false); orphans = orphans[1:] {
		d.add(orphans[0])
	}
}

func TestSuccessorsAndRenewalsAwaitTheirListingThroughoutAnOutage(t *testing.T) {
	d := newDesk(t)
	channel := d.newChannel().SignMany(hour, 3)
	_, renewed := d.newChannel().SignVersions(hour-1, hour, 2)
	d.list()
	d.add(channel[2], channel[1], channel[0], renewed[1], renewed[0])
	d.run(26 * time.Hour)
	d.assertLog(channel[0])
	d.list(append(channel, renewed...)...)
	d.assertLog(append(channel, renewed...)...)
}

func TestEarlyDeliveryIsStillOfferedAfterACrashAndADay(t *testing.T) {
	d := newDesk(t)
	singles := d.signSingles(3, 1)
	d.add(singles...)
	d.run(11 * time.Second)
	d.crash()
	if d.run(26 * time.Hour); d.CountPooled() != len(singles) {
		t.Fatalf("%d messages are still offered; expected %d", d.CountPooled(), len(singles))
	}
	d.list(singles...)
	d.assertLog(singles...)
}

func TestDiscardedOfferIsLackingUntilItArrivesOrIsListed(t *testing.T) {
	d := newDesk(t)
	messages := d.signSingles(2, 1)
	for _, declined := range messages {
		key := d.GetKey(declined.Fingerprint())
		d.DeclineOffer(d.now.Local, key, false, 1, 1)
		d.DiscardOffer(key.Short)
	}
	d.list(messages[0])
	d.run(time.Minute)
	wasLacking := d.LacksUnlisted(d.now.Local)
	if d.add(messages[1]); !wasLacking || d.LacksUnlisted(d.now.Local) {
		t.Errorf("LacksUnlisted is %t before the arrival, and %t after it; expected true and false", wasLacking, d.LacksUnlisted(d.now.Local))
	}
}

func TestSequencesOfATagDoNotFallWithoutAVerdict(t *testing.T) {
	d := newDesk(t)
	channel := d.newChannel()
	first, copied := channel.Sign(hour, "first"), *channel
	listed := append([]*message.Message{first}, channel.SignMany(hour, 4)...)
	d.add(listed...)
	d.list(listed...)
	d.add(copied.Sign(hour, "a second message with sequence 2"))
	d.runWithHeads(time.Minute)
	d.run(time.Minute)
	d.assertLog(listed...)
}

// Its sender would otherwise take it for dropped, and send further trees.
func TestSuccessorBelowTheBarStaysPooledThroughoutAnOutage(t *testing.T) {
	d := newDesk(t)
	messages := d.newChannel().SignMany(hour, 2)
	d.listBelowFloor(messages[0])
	d.run(time.Second)
	d.add(messages[1])
	d.run(time.Hour)
	if d.runWithHeads(30 * time.Second); !d.IsPooled(messages[1].ID()) {
		t.Error("the successor has left the pool before the directories could list it")
	}
}

func TestFullBufferDelaysNoFirstMessageThatAwaitsARead(t *testing.T) {
	d := newDesk(t)
	d.fillBuffer()
	messages := d.newChannel().SignMany(hour, 2)
	d.log.SetReadFault(func() bool { return true })
	d.add(messages[0])
	d.log.SetReadFault(nil)
	if result := d.Add(d.now, messages[1]); result != inbox.ResultRefused || d.AwaitsBufferRoom(0, false) {
		t.Errorf("Add returns %d for a successor, and AwaitsBufferRoom %t; expected ResultRefused and false", result, d.AwaitsBufferRoom(0, false))
	}
	d.run(2 * time.Second)
	d.assertLog(messages[0])
}

func TestFullBufferStopsNoFirstMessageAtADeskWithAGap(t *testing.T) {
	d := newDesk(t)
	d.listBelowFloor(d.newChannel().Sign(hour, "missed"))
	d.run(time.Minute)
	d.fillBuffer()
	single := d.newChannel().Sign(hour, "below the bar")
	d.add(single)
	d.run(12 * time.Second)
	d.assertLog(nil, single)
}

func TestSequenceIsDeliveredOnceIfANewEpochListsTheOtherBranch(t *testing.T) {
	d := newDesk(t)
	channel := d.newChannel()
	first, restored := channel.Sign(hour, "first"), *channel
	void, other := channel.Sign(hour, "void"), restored.Sign(hour, "other")
	d.add(first, void)
	d.list(first)
	d.list(void)
	d.HandleEpoch(d.now, d.signer.StartEpoch(1))
	d.list(other)
	var violation error
	if d.add(other); d.log.End() > 2 {
		violation = fmt.Errorf("sequence %d is delivered twice", other.Sequence())
	}
	knownbug.ExpectFailure(t, "machine-snapshot-reuses-sequence", violation)
}
