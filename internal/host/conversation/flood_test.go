package conversation

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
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
	_, _, err := f.SearchEntries(t.Context(), inboxlog.Search{
		MaxEntryCount: frameCacheCapacity,
		MayMatch:      func(tag message.Tag, _ []byte) bool { return tag == tip.Tag() },
		Visit:         func(inboxlog.Entry) bool { visitCount++; return true },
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

// indexFlood indexes count tips, retractions and replies of new authors, without the cost of their signatures. They follow the log.
func (f *fixture) indexFlood(count int) {
	for serial := range count {
		flooded := &frame{kind: []frameKind{frameTip, frameRetraction, frameSealed}[serial%3], author: authorKey(drawSecret())}
		flooded.linked = linkedFields{marker(flooded.author[:]), 1}
		f.indexFrame(flooded, nil, f.index.end+1000+inbox.Position(serial))
	}
}

func TestIndexDoesNotGrowWithAFlood(t *testing.T) {
	const floodCount = 100_000
	getHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	f := newFixture(t)
	f.indexFlood(30_000)
	initialSize := getHeapSize()
	f.indexFlood(floodCount)
	if growth := getHeapSize() - initialSize; growth > 2*floodCount {
		t.Errorf("%d further frames took %d bytes of memory", floodCount, growth)
	}
}

func TestFloodAndDamagedTableLoseNoRetractionOrCharge(t *testing.T) {
	f, secret, channel := newFixture(t), drawSecret(), newChannel()
	f.indexFlood(20_000)
	channel.Name = "story"
	payload, err := f.encodeRequest(channel, Request{Kind: client.KindTip, Secret: &secret})
	checkNoError(t, err)
	tip := f.signPayload(channel, payload)
	f.appendMessages(tip)
	retraction := f.deliverRequest(Request{Kind: client.KindRetraction, Secret: &secret})
	f.indexFlood(20_000)
	for range 2 {
		draft, err := f.NewDraft(t.Context(), Request{Kind: client.KindCorrection, Secret: &secret}, new(outbox.Submission))
		if checkNoError(t, err); draft.loggedCount != f.getChannelPart()+1 {
			t.Error("the channel's reserve is not charged for the retraction")
		}
		f.checkAmendment(tip, retraction, client.StatusRetracted)
		_ = os.Truncate(filepath.Join(f.directory, "frames"), 0) // The rebuilt table has no file.
	}
	if _, err := os.Stat(filepath.Join(f.directory, "frames")); err == nil {
		t.Error("the damaged table was not rebuilt")
	}
}
