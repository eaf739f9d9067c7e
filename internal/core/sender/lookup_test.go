package sender_test

import (
	"errors"
	"testing"

	"treecast/internal/core/outbox"
)

func TestLookupFindsABroadcastAndStoresNone(t *testing.T) {
	f := newFixture(t)
	lookup := outbox.Submission{Payload: []byte("tip"), IdempotencyKey: "key", IsLookup: true}
	if _, err := f.Submit(f.getTime().Network, lookup); !errors.Is(err, outbox.ErrUnknownKey) {
		t.Fatalf("the lookup of a new key returned %v; expected ErrUnknownKey", err)
	}
	stored := f.stage(outbox.Submission{Payload: []byte("tip"), IdempotencyKey: "key"})
	if found := f.stage(lookup); found != stored {
		t.Errorf("the lookup returned %+v; expected %+v", found, stored)
	}
}

func TestExpectedTagRefusesAClosedOrReopenedChannel(t *testing.T) {
	f := newFixture(t)
	submission := outbox.Submission{Payload: []byte("tip"), Channel: "a", ExpectedTag: f.submit("a").Tag()}
	f.stage(submission)
	f.closeChannel("a")
	f.store()
	for _, state := range []string{"closed", "reopened"} {
		if _, err := f.Submit(f.getTime().Network, submission); !errors.Is(err, outbox.ErrChannelChanged) {
			t.Errorf("the submission to the %s channel returned %v; expected ErrChannelChanged", state, err)
		}
		f.submit("a")
	}
}

func TestRepeatFindsABroadcastWithAnEncodedPayload(t *testing.T) {
	f := newFixture(t)
	submission := outbox.Submission{Payload: []byte("tip"), IdempotencyKey: "key", EncodePayload: func(outbox.Channel) ([]byte, error) { return []byte("frame"), nil }}
	if stored, repeated := f.stage(submission), f.stage(submission); repeated != stored {
		t.Errorf("the repeat returned %+v; expected %+v", repeated, stored)
	}
}
