package inbox_test

import (
	"fmt"
	"testing"
	"time"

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

func TestDishonestSenderCannotHaveAnIDDeliveredTwice(t *testing.T) {
	d := newDesk(t)
	originals, backdated := d.newChannel().SignVersions(hour, hour-1, 1)
	d.list(backdated...)
	d.add(backdated...)
	d.run(time.Minute)
	d.crash()
	var violation error
	if d.add(originals...); d.log.End() != 1 {
		violation = fmt.Errorf("the log has %d entries with one ID", d.log.End())
	}
	knownbug.ExpectFailure(t, "sender-repeats-own-id", violation)
}
