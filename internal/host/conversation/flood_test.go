package conversation

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/store"
	"treecast/internal/testutil/knownbug"
)

// appendFlood appends count retractions without a tip. Every second one has an invalid signature.
func (f *fixture) appendFlood(count int) []*message.Message {
	flood := make([]*message.Message, count)
	for index := range flood {
		channel := newChannel()
		payload := (&frame{kind: frameRetraction, content: []byte("flood")}).encodePayload(drawSecret(), channel)
		payload[0] += byte(index % 2)
		flood[index] = f.signPayload(channel, payload)
	}
	f.appendMessages(flood...)
	return flood
}

func (f *fixture) restartCleanly() {
	ctx, cancel := context.WithCancel(f.t.Context())
	cancel()
	f.Follow(ctx)
	f.reopenLog()
}

func TestFloodIsVerifiedNeitherAtAStartNorByASearch(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	retraction := f.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	flood := f.appendFlood(frameCacheCapacity / 2)
	f.restartCleanly()
	f.checkAmendment(tip, retraction, client.StatusRetracted)
	visitCount := 0
	_, _, err := f.SearchEntries(t.Context(), store.Search{
		MaxEntryCount: frameCacheCapacity,
		MayMatch:      func(tag message.Tag, _ []byte) bool { return tag == tip.Tag() },
		Visit:         func(store.Entry) bool { visitCount++; return true },
	})
	if err != nil || visitCount != 2 {
		t.Errorf("the search visited %d entries with error %v; expected the tip and its retraction", visitCount, err)
	}
	for index, flooded := range flood {
		if _, isVerified := f.frames.Get(flooded.ID()); isVerified {
			t.Fatalf("frame %d of the flood was verified again", index)
		}
	}
}

func TestVerdictsOfAnotherLogSuppressNoRetraction(t *testing.T) {
	other, f, secret := newFixture(t), newFixture(t), drawSecret()
	other.appendFlood(2)
	other.restartCleanly()
	foreign, err := os.ReadFile(filepath.Join(other.directory, "verdicts"))
	checkNoError(t, err)
	tip := f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
	retraction := f.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	for _, content := range [][]byte{foreign, foreign[1:]} {
		checkNoError(t, os.WriteFile(filepath.Join(f.directory, "verdicts"), content, 0o600))
		f.reopenLog()
		f.checkAmendment(tip, retraction, client.StatusRetracted)
	}
}

func TestIndexDoesNotGrowWithAFlood(t *testing.T) {
	const validCount = 500
	f := newFixture(t)
	f.appendFlood(2 * validCount)
	var violation error
	if len(f.index.amendments) >= validCount {
		violation = fmt.Errorf("memory has an entry for each of %d retractions without a tip", validCount)
	}
	knownbug.ExpectFailure(t, "frame-flood-grows-memory", violation)
}
