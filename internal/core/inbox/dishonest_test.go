package inbox_test

import (
	"fmt"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/testutil/knownbug"
)

func TestOriginalIsRejectedAfterABackdatedVersion(t *testing.T) {
	f := newFixture()
	originals, backdated := newChannel("a").SignVersions(hour, hour-1, 2)
	f.assertAdd(t, inbox.ResultOrphaned, backdated[1])
	f.assertAdd(t, inbox.ResultDelivered, backdated[0])
	f.assertAdd(t, inbox.ResultRejected, originals...)
}

func TestDishonestSenderCannotHaveAnIDDeliveredTwice(t *testing.T) {
	for name, addVersions := range map[string]func(f *fixture){
		"a restart follows a backdated version": func(f *fixture) {
			originals, backdated := newChannel("a").SignVersions(hour, hour-1, 1)
			f.Add(f.now, backdated[0])
			f.restart()
			f.Add(f.now, originals[0])
		},
		"a version follows the removal of the key": func(f *fixture) {
			lateHour := hour + lifetimeHours + f.GetRenewalSpan() + 1
			originals, late := newChannel("a").SignVersions(hour, lateHour, 1)
			f.Add(f.now, originals[0])
			f.setTime(lateHour.Start())
			f.Add(f.now, late[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			addVersions(f)
			var violation error
			if count := len(f.readLog()); count > 1 {
				violation = fmt.Errorf("one ID is delivered %d times", count)
			}
			knownbug.ExpectFailure(t, "sender-repeats-own-id", violation)
		})
	}
}

func TestSuccessorIsDeliveredAsAnOriginalOfOneHourOnly(t *testing.T) {
	f, key := newFixture(), message.ChannelKey{1}
	signOriginal := func(predecessor message.Reference, signedHour message.Hour) *message.Message {
		signed, err := message.Draft{Predecessor: predecessor, Hour: signedHour, Form: message.FormOriginal, Payload: []byte("tip")}.Sign(keys.NetworkID{}, key)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	first := signOriginal(message.Reference{}, hour-1)
	f.assertAdd(t, inbox.ResultDelivered, first, signOriginal(first.Reference(), hour-1))
	f.assertAdd(t, inbox.ResultRejected, signOriginal(first.Reference(), hour))
}
