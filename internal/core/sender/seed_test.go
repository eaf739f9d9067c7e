package sender_test

import (
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func TestSeededRepeatHasTheSameIDAfterARollback(t *testing.T) {
	for postdating := time.Duration(0); postdating < time.Hour; postdating += 30 * time.Second {
		f := newFixture(t)
		f.round = 1800
		seed := &outbox.Seed{Key: message.ChannelKey{1}, Time: f.getTime().Network, PostdatingDraw: uint64(postdating)}
		first := f.stage(outbox.Submission{Payload: []byte("tip"), Seed: seed})
		f.round += 59
		f.restart()
		if repeat := f.stage(outbox.Submission{Payload: []byte("tip"), Seed: seed}); repeat.ID != first.ID {
			t.Fatalf("with a postdating of %s, the repeat has the ID %s; expected %s", postdating, repeat.ID, first.ID)
		}
	}
}

func TestSeedWithADistantTimeDoesNotSetTheHour(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		f := newFixture(t)
		f.stage(outbox.Submission{Payload: []byte("tip"), Seed: &outbox.Seed{Key: message.ChannelKey{1}, Time: f.getTime().Network.Add(offset)}})
		f.store()
		if hour := f.stored.Records[0].Message.Hour(); hour != startHour {
			t.Errorf("with an offset of %s, the hour is %d; expected %d", offset, hour, startHour)
		}
	}
}

func TestSeededRepeatInAChannelThatARollbackHasEndedHasAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(true)
	backup, repeat := f.stored, nextInChannel
	repeat.Seed = &outbox.Seed{Time: f.getTime().Network}
	f.deliver(true)
	f.restore(backup, first)
	f.catchUp()
	f.assertRefused(repeat, outbox.ErrUnknownKey)
	repeat.Seed.Time = f.getTime().Network
	f.assertRefused(repeat, outbox.ErrChannelExhausted)
}
