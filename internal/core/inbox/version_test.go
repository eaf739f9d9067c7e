package inbox_test

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

func TestOriginalIsRejectedAfterABackdatedVersion(t *testing.T) {
	d := newDesk(t)
	originals, backdated := d.newChannel().SignVersions(hour, hour-1, 1)
	d.list(backdated...)
	d.add(backdated[0], originals[0])
	d.run(time.Minute)
	d.assertLog(backdated...)
}

func TestSuccessorIsDeliveredAsAnOriginalOfOneHourOnly(t *testing.T) {
	d := newDesk(t)
	sign := func(predecessor message.Reference, signedHour message.Hour) *message.Message {
		signed, err := message.Draft{Predecessor: predecessor, Hour: signedHour, Form: message.FormOriginal, Payload: []byte("tip")}.Sign(d.members.NetworkID(), message.ChannelKey{})
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	first := sign(message.Reference{}, hour-2)
	second := sign(first.Reference(), hour-2)
	d.list(first, second)
	d.add(first, second)
	d.run(time.Minute)
	d.crash()
	d.add(sign(first.Reference(), hour))
	d.run(time.Minute)
	d.assertLog(first, second)
}

// addOriginalAfter delivers a renewed version, restarts the desk after delay hours, and then adds an original of that hour.
func (d *desk) addOriginalAfter(delay message.Hour, otherRenewedCount int) (renewed *message.Message) {
	originals, backdated := d.newChannel().SignVersions(hour+delay, hour, 1)
	d.list(backdated...)
	d.add(backdated...)
	for short := range message.ShortID(otherRenewedCount) {
		d.log.MarkRenewed(short)
	}
	d.now = clock.Instant{Local: clock.Local((hour + delay).Start()), Network: (hour + delay).Start()}
	d.log.ForgetHoursBefore(hour + delay - 2*d.GetRenewalSpan())
	d.run(time.Minute)
	d.crash()
	d.add(originals...)
	d.run(time.Minute)
	return backdated[0]
}

func TestOriginalIsNotDeliveredAfterARestartOrTheRemovalOfItsRenewedVersionsKey(t *testing.T) {
	for _, delay := range []message.Hour{1, 1000} {
		d := newDesk(t)
		d.assertLog(d.addOriginalAfter(delay, inbox.MaxRenewedCount-1))
	}
}

// expectSecondDelivery takes a desk that has delivered one ID at least once.
func expectSecondDelivery(t *testing.T, d *desk) {
	t.Helper()
	var violation error
	if d.log.End() == 0 {
		t.Fatal("the message is not delivered")
	} else if d.log.GetMessage(1) != nil {
		violation = errors.New("the log has two deliveries with one ID")
	}
	knownbug.ExpectFailure(t, "sender-repeats-own-id", violation)
}

func TestDishonestSenderCannotHaveAnIDDeliveredTwice(t *testing.T) {
	d := newDesk(t)
	d.addOriginalAfter(1, inbox.MaxRenewedCount)
	expectSecondDelivery(t, d)
}

func TestUnlistedOriginalIsNotDeliveredAgainAfterItsKeyHasExpired(t *testing.T) {
	d := newDesk(t)
	originals, renewed := d.newChannel().SignVersions(hour, hour+100, 1)
	d.add(originals...)
	d.advanceTo(hour + 100)
	d.signer.Next.FirstOpenHour = hour + 76
	d.runWithHeads(time.Minute)
	d.list(renewed...)
	d.add(renewed...)
	if d.log.GetMessage(0) != originals[0] || d.log.GetMessage(1) != nil || d.CountMissing() != 0 {
		t.Errorf("the log has %d entries, and %d positions are missing; expected one delivery and none", d.log.End(), d.CountMissing())
	}
}

func TestRenewalOfAListedMessageIsNotDeliveredAfterItsKeyHasExpired(t *testing.T) {
	d := newDesk(t)
	originals, renewed := d.newChannel().SignVersions(hour, hour+100, 1)
	d.add(originals...)
	d.list(originals...)
	d.advanceTo(hour + 100)
	d.signer.Next.FirstOpenHour = hour + 76
	d.listBelowFloor()
	d.run(time.Minute)
	d.add(renewed...)
	d.run(time.Minute)
	d.assertLog(originals...)
}

// The other nodes have delivered its original, and so pass it to no directory.
func TestRenewalOfAMessageInAGapLeavesThePool(t *testing.T) {
	d := newDesk(t)
	originals, renewed := d.newChannel().SignVersions(hour-2, hour, 1)
	d.add(renewed...)
	d.listBelowFloor(originals...)
	for range 4 * chain.OrphanLifetime {
		d.list()
	}
	if d.run(2 * time.Second); d.CountPooled() != 0 {
		t.Errorf("%d messages are pooled; expected 0", d.CountPooled())
	}
}

// The neighbors have dropped it, and a link does not repeat an offer.
func TestOrphanThatASkippedHeightHasSetAsideLeavesThePool(t *testing.T) {
	d := newDesk(t)
	orphan, single := d.newChannel().SignMany(hour, 2)[1], d.newChannel().Sign(hour, "omitted by the directories")
	d.add(orphan, single)
	for range 4*chain.OrphanLifetime + 1 {
		d.list()
	}
	if d.run(2 * time.Second); d.IsPooled(orphan.ID()) || !d.IsPooled(single.ID()) {
		t.Errorf("the orphan is pooled: %t, and the delivered message: %t; expected false and true", d.IsPooled(orphan.ID()), d.IsPooled(single.ID()))
	}
}
