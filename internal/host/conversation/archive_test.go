package conversation

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

func (f *fixture) signFrame(secret Secret, kind frameKind, revision uint32, size int) *message.Message {
	channel := newChannel()
	signed := &frame{kind: kind, content: bytes.Repeat([]byte("x"), size), linked: linkedFields{Revision: revision}}
	return f.signPayload(channel, signed.encodePayload(secret, channel))
}

// testTimeout only ends a wait that has hung. With the race detector, one retention takes over 10 s of CPU time.
const testTimeout = 5 * time.Minute

// appendUnindexed appends messages without a call of the conversation log.
func (f *fixture) appendUnindexed(messages ...*message.Message) {
	log := f.Store.Log()
	f.now = f.now.Add(10 * time.Minute)
	for _, appended := range messages {
		log.AppendMessage(appended, f.now)
	}
	for log.SyncedEnd() < log.End() {
		time.Sleep(time.Millisecond)
	}
}

// removeBefore lets retention remove the segments before end, without a restart.
func (f *fixture) removeBefore(end inbox.Position) {
	log := f.Store.Log()
	log.SetProgress(&inbox.Progress{LogEnd: log.End()}, true)
	for deadline := time.Now().Add(testTimeout); log.Start() < end; time.Sleep(time.Millisecond) {
		if log.SetRetention(f.now.Add(2*time.Hour), end); time.Now().After(deadline) {
			f.t.Fatalf("the log starts at %d; expected %d", log.Start(), end)
		}
	}
}

func (f *fixture) pinMessage(pinned *message.Message) {
	if entry, exists, err := f.FindEntry(pinned.ID()); exists || err != nil {
		checkNoError(f.t, err)
		checkNoError(f.t, f.AddPin(entry))
	}
}

func TestStatusDependsOnlyOnTheAmendmentsThatTheDeskHasHad(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.retentionSize = 16 // Each entry gets a segment of its own.
			f.reopenLog()
			var waiting, tips []*message.Message
			for range 3 {
				secret := drawSecret()
				tips = append(tips, f.signFrame(secret, frameTip, 0, 9))
				for range 4 { // The revisions repeat, as those from two copies of a secret do.
					kind := []frameKind{frameCorrection, frameCorrection, frameCorrection, frameCorrection, frameRetraction}[random.IntN(5)]
					waiting = append(waiting, f.signFrame(secret, kind, 1+random.Uint32N(2), 9))
				}
			}
			waiting = append(waiting, tips...)
			random.Shuffle(len(waiting), func(a, b int) { waiting[a], waiting[b] = waiting[b], waiting[a] })
			latest := map[authorKey]*message.Message{}
			describeRank := func(amendment *message.Message) string {
				return fmt.Sprint(parseFrame(amendment).kind, parseFrame(amendment).linked.Revision, amendment.ID().String())
			}
			for len(waiting) > 0 || f.GetStartPosition() < f.Store.Log().End() {
				switch log, step := f.Store.Log(), random.IntN(8); {
				case step < 4 && len(waiting) > 0:
					if parsed := parseFrame(waiting[0]); parsed.kind != frameTip && (latest[parsed.author] == nil || describeRank(waiting[0]) > describeRank(latest[parsed.author])) {
						latest[parsed.author] = waiting[0]
					}
					f.appendUnindexed(waiting[0])
					waiting = waiting[1:]
				case step == 4:
					f.reopenLog()
				case step == 5 && random.IntN(3) == 0:
					_, err := f.RemovePin(tips[random.IntN(len(tips))].ID())
					checkNoError(t, err)
				case step == 5:
					f.pinMessage(tips[random.IntN(len(tips))])
				default:
					f.removeBefore(min(log.Start()+1, log.End()))
				}
				if random.IntN(2) == 0 { // Otherwise no reader has updated the index before the next step.
					f.checkShownTips(latest)
				}
			}
			f.checkShownTips(latest)
		})
	}
}

func (f *fixture) checkShownTips(latest map[authorKey]*message.Message) {
	f.t.Helper()
	entries, _, err := f.ReadEntries("", 100)
	checkNoError(f.t, err)
	pins, err := f.ListPins()
	checkNoError(f.t, err)
	for _, entry := range append(entries, pins...) {
		if entry.Gap != nil || entry.Annotation.Kind == client.KindRetraction {
			continue
		}
		var actualID, expectedID string
		if entry.Annotation.Amendment != nil {
			actualID = entry.Annotation.Amendment.ID
		}
		if expected := latest[parseFrame(entry.Message).author]; expected != nil && expected.ID() != entry.Message.ID() {
			expectedID = expected.ID().String()
		}
		if actualID != expectedID {
			f.t.Fatalf("the entry has the amendment %q; expected %q", actualID, expectedID)
		}
	}
}

func TestFloodEvictsNoAmendmentOfAShownTip(t *testing.T) {
	const earlyCount, floodCount = 1100, (maxChunkCount + 8) * chunkSize / client.MaxFramedSize
	f, pinnedSecret := newFixture(t), drawSecret()
	pinned := f.signFrame(pinnedSecret, frameTip, 0, 9)
	f.appendUnindexed(pinned, f.signFrame(pinnedSecret, frameRetraction, 1, 9))
	f.pinMessage(pinned)
	var tips, retractions []*message.Message
	for index := range earlyCount + floodCount {
		secret, size := drawSecret(), client.MaxFramedSize
		if index < earlyCount {
			tips, size = append(tips, f.signFrame(secret, frameTip, 0, 9)), 9
		}
		retractions = append(retractions, f.signFrame(secret, frameRetraction, 1, size))
	}
	f.appendUnindexed(retractions...)
	f.reopenLog()
	end := f.Store.Log().End()
	f.appendUnindexed(tips...)
	f.removeBefore(end)
	for range 2 {
		for index := 0; index < earlyCount; index += 50 {
			f.checkAmendment(tips[index], retractions[index], client.StatusRetracted)
		}
		f.checkAmendment(pinned, nil, client.StatusRetracted)
		if numbers, err := f.ListChunks(); err != nil || len(numbers) > maxChunkCount+2 || numbers[0] == 0 {
			t.Errorf("the archive has the chunks %v with the error %v; expected the latest %d", numbers, err, maxChunkCount)
		}
		f.reopenLog()
	}
}

func TestUnwritableArchiveLosesNoRetractionAndIsReported(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	obstacle := filepath.Join(f.directory, "archive", "0.tmp", "file")
	checkNoError(t, os.MkdirAll(obstacle, 0o700))
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	f.appendUnindexed(retraction)
	f.reopenLog() // This starts a new segment.
	f.appendUnindexed(tip)
	f.awaitFailedRemoval(1)
	f.checkAmendment(tip, retraction, client.StatusRetracted)
	checkNoError(t, os.Remove(obstacle))
	f.removeBefore(1)
	waitUntil(t, "the write", func() bool { return f.Err() == nil })
	f.reopenLog()
	f.checkAmendment(tip, retraction, client.StatusRetracted)
}

func TestRestartWithAnUnwritableArchiveLosesNoRetraction(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	obstacle := filepath.Join(f.directory, "archive", "0.tmp", "file")
	checkNoError(t, os.MkdirAll(obstacle, 0o700))
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	f.appendUnindexed(retraction)
	f.reopenLog() // This starts a new segment.
	f.appendUnindexed(tip)
	f.awaitFailedRemoval(1)
	if f.Close() == nil {
		t.Error("the stop does not report the unwritten archive")
	}
	checkNoError(t, os.Remove(obstacle))
	f.Log = nil
	f.reopenLog()
	f.checkAmendment(tip, retraction, client.StatusRetracted)
	f.removeBefore(1)
	f.reopenLog()
	f.checkAmendment(tip, retraction, client.StatusRetracted)
}

// awaitFailedRemoval permits the removal of the entries before end, and waits for the store's error.
func (f *fixture) awaitFailedRemoval(end inbox.Position) {
	log := f.Store.Log()
	log.SetProgress(&inbox.Progress{LogEnd: log.End()}, true)
	waitUntil(f.t, "the store's error", func() bool {
		log.SetRetention(f.now.Add(2*time.Hour), end)
		return f.Err() != nil
	})
	time.Sleep(2 * time.Second) // The store retries every second, and must not remove the entries then.
}

func waitUntil(t testing.TB, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// invertByte changes one byte of damaged in the first file that matches pattern and has it. It returns the function that undoes that.
func (f *fixture) invertByte(pattern string, damaged *message.Message) (restore func()) {
	paths, _ := filepath.Glob(filepath.Join(f.directory, pattern))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if offset := bytes.Index(content, damaged.Payload()); offset >= 0 {
			changed := slices.Clone(content)
			changed[offset] ^= 255
			checkNoError(f.t, os.WriteFile(path, changed, 0o600))
			return func() { checkNoError(f.t, os.WriteFile(path, content, 0o600)) }
		}
	}
	f.t.Fatalf("no file matches %s and has the message", pattern)
	return nil
}

func TestDamagedArchiveFailsRequestsWhileThatLasts(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	f.appendUnindexed(retraction)
	f.expireEntries(tip)
	restore := f.invertByte("archive/0", retraction)
	if _, _, err := f.FindEntry(tip.ID()); err == nil || !strings.Contains(err.Error(), filepath.Join("archive", "0")) {
		t.Errorf("the lookup gave %v; expected an error that names the file", err)
	}
	restore()
	f.checkAmendment(tip, retraction, client.StatusRetracted)
}

func TestRetractionThatWasUnreadableAtAStartCountsOnceItIsReadable(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	f.appendUnindexed(tip, retraction, f.signPayload(newChannel(), []byte("later")))
	f.reopenLog()
	restore := f.invertByte("inbox/*.segment", retraction)
	f.checkAmendment(tip, nil, "")
	restore()
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { f.Follow(ctx); close(stopped) }()
	defer func() { cancel(); <-stopped }()
	waitUntil(t, "the status", func() bool {
		entry, _, _ := f.FindEntry(tip.ID())
		return entry.Annotation.Status == client.StatusRetracted
	})
	f.invertByte("inbox/*.segment", retraction)
	f.checkAmendment(tip, nil, client.StatusRetracted)
}

func TestAmendmentsFileOfAnEarlierReleaseIsKept(t *testing.T) {
	f, other, secret := newFixture(t), newFixture(t), drawSecret()
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	checkNoError(t, other.Store.AddPin(inboxlog.Entry{Message: retraction})) // That file has the format of the pins.
	checkNoError(t, os.Rename(filepath.Join(other.directory, "pins"), filepath.Join(f.directory, "amendments")))
	f.reopenLog()
	f.appendMessages(tip)
	f.reopenLog()
	f.checkAmendment(tip, retraction, client.StatusRetracted)
	if _, err := os.Stat(filepath.Join(f.directory, "amendments")); !os.IsNotExist(err) {
		t.Errorf("the earlier file remains, with the error %v", err)
	}
}

func TestRestoredPinsHaveTheirAmendments(t *testing.T) {
	f, restored, secret := newFixture(t), newFixture(t), drawSecret()
	tip, retraction := f.signFrame(secret, frameTip, 0, 9), f.signFrame(secret, frameRetraction, 1, 9)
	f.appendMessages(tip)
	f.pinMessage(tip)
	f.appendMessages(retraction)
	checkNoError(t, os.Rename(filepath.Join(f.directory, "pins"), filepath.Join(restored.directory, "pins")))
	restored.reopenLog()
	restored.checkAmendment(tip, retraction, client.StatusRetracted)
	if pins, err := restored.ListPins(); len(pins) != 1 {
		t.Errorf("%d entries are pinned, with the error %v; expected the tip", len(pins), err)
	}
}

func TestRetentionGapCountsNoReply(t *testing.T) {
	f, secret := newFixture(t), drawSecret()
	f.deliverRequest(Request{Kind: client.KindQuestion, To: f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret}).ID()})
	f.expireEntries()
	if entries, _, err := f.ReadEntries("", 1); err != nil || entries[0].Gap.EntryCount != 1 {
		t.Errorf("the first entry is %+v with the error %v; expected a gap of 1 tip", entries[0].Gap, err)
	}
}
