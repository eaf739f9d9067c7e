package memorylog

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/directory"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

const testHour = 100

// appendMessages appends count new messages, each with its position as append time.
func appendMessages(t *testing.T, log *Log, label string, count int) []*message.Message {
	t.Helper()
	messages := make([]*message.Message, count)
	for index := range messages {
		signed, err := message.Sign(keys.NetworkID{}, message.ChannelKey{}, message.Reference{}, testHour, fmt.Append(nil, label, index))
		if err != nil {
			t.Fatal(err)
		}
		messages[index] = signed
		log.AppendMessage(signed, clock.Network(log.End()))
	}
	return messages
}

func assertFound(t *testing.T, log *Log, first inbox.Position, messages []*message.Message) {
	t.Helper()
	for offset, expected := range messages {
		if position, isFound := log.GetPosition(expected.Fingerprint().Key(log.salt)); !isFound || position != first+inbox.Position(offset) {
			t.Fatalf("Find = %d, %t; expected %d", position, isFound, first+inbox.Position(offset))
		}
	}
}

func assertAbsent(t *testing.T, log *Log, messages []*message.Message) {
	t.Helper()
	for _, absent := range messages {
		if position, isFound := log.GetPosition(absent.Fingerprint().Key(log.salt)); isFound {
			t.Fatalf("Find returned position %d for an absent message", position)
		}
	}
}

func TestFindAndReadAcrossChunksAndGaps(t *testing.T) {
	log := New(7)
	gap := inbox.Gap{Sequence: 3, Hour: testHour}
	for range 100 {
		log.AppendGap(gap, 0)
	}
	messages := appendMessages(t, log, "a", 3*512)
	assertFound(t, log, 100, messages)
	assertAbsent(t, log, appendMessages(t, New(7), "b", 200))

	fingerprints := []message.Fingerprint{{Hour: 1}, {}}
	if count, err := log.ReadFingerprints(99, fingerprints); err != nil || count != 2 || !slices.Equal(fingerprints, []message.Fingerprint{{}, messages[0].Fingerprint()}) {
		t.Errorf("ReadFingerprints = %d, %v; expected a gap and the first message", count, fingerprints)
	}
	if count, err := log.ReadFingerprints(log.End()+1, fingerprints); err != nil || count != 0 {
		t.Errorf("ReadFingerprints past End = %d; expected 0", count)
	}
	if actual, isGap := log.ReadGap(99); !isGap || actual != gap || log.GetMessage(99) != nil {
		t.Errorf("ReadGap(99) = %v, %t; expected %v", actual, isGap, gap)
	}
	if _, isGap := log.ReadGap(100); isGap || log.GetMessage(100) != messages[0] {
		t.Error("position 100 does not hold the first message")
	}
}

func TestAppendTimesNeverDecrease(t *testing.T) {
	log := New(1)
	log.AppendGap(inbox.Gap{}, 50)
	appendMessages(t, log, "a", 1)
	if first := log.GetFirstAfter(51); log.GetFirstAfter(50) != 0 || first != 2 {
		t.Errorf("GetFirstAfter(51) = %d; expected both entries to have the append time 50", first)
	}
}

func TestCrashKeepsSyncedEntriesAndAPrefix(t *testing.T) {
	log := New(1)
	synced := appendMessages(t, log, "a", 10)
	log.SetProgress(&inbox.Progress{LogEnd: 10}, true)
	begun := log.GetState()
	unsynced := appendMessages(t, log, "b", 10)
	log.AppendGap(inbox.Gap{Sequence: 1, Hour: testHour}, 0)
	log.SetProgress(&inbox.Progress{LogEnd: 20}, true)
	log.SyncTo(begun)

	log.Crash(3)
	if log.End() != 13 || log.SyncedEnd() != 13 || log.StoredProgress().LogEnd != 10 || len(log.gaps) != 0 {
		t.Fatalf("state after the crash is %+v with gaps %v; expected 13 synced messages", log.GetState(), log.gaps)
	}
	assertFound(t, log, 0, append(synced, unsynced[:3]...))
	assertAbsent(t, log, unsynced[3:])
	assertFound(t, log, 13, appendMessages(t, log, "c", 100))
}

func TestRetentionKeepsKeysAndRollBackRestoresEntries(t *testing.T) {
	log := New(1)
	messages := appendMessages(t, log, "a", 10)
	log.SetProgress(&inbox.Progress{LogEnd: 10}, true)
	log.SetRetention(0, 20)
	log.Sync()
	backup := log.GetSyncedState()
	later := appendMessages(t, log, "b", 10)

	log.RetainSince(4)
	if log.Start() != 4 || log.GetMessage(3) != nil || log.GetFirstAfter(0) != 4 {
		t.Fatalf("state after RetainSince(4) is %+v; expected start 4", log.GetState())
	}
	if log.RetainLast(1); log.Start() != 10 {
		t.Fatalf("Start = %d; expected retention to stop at SyncedEnd 10", log.Start())
	}
	assertFound(t, log, 0, messages)
	log.ForgetHoursBefore(testHour + 1)
	assertFound(t, log, 0, messages)
	log.Sync()
	assertAbsent(t, log, messages)

	log.RollBack(backup)
	if log.GetMessage(0) != messages[0] {
		t.Error("the rollback did not restore position 0")
	}
	assertFound(t, log, 0, messages)
	assertAbsent(t, log, later)
}

func TestRetentionAwaitsKeptFromAndTheLateProgress(t *testing.T) {
	log := New(1)
	messages := appendMessages(t, log, "a", 10)
	log.SetRetention(0, 6)
	for callIndex, expectedStart := range []inbox.Position{0, 0, 0, 0, 0, 6} {
		log.SetProgress(&inbox.Progress{LogEnd: 10}, false)
		log.Sync()
		if log.RetainLast(0); log.Start() != expectedStart {
			t.Fatalf("Start = %d after call %d of SetProgress; expected %d", log.Start(), callIndex, expectedStart)
		}
	}
	log.LoseRemovedKeys()
	assertAbsent(t, log, messages[:6])
	assertFound(t, log, 6, messages[6:])
	if log.FirstIndexedHour() != testHour+1 {
		t.Errorf("FirstIndexedHour = %d; expected %d", log.FirstIndexedHour(), testHour+1)
	}
}

func TestCheckpointsAreReplacedDroppedAndLostInACrash(t *testing.T) {
	log := New(1)
	putCheckpoint := func(first chain.Position, count int) *chain.Checkpoint {
		checkpoint := chain.NewCheckpoint(chain.Header{Listed: chain.Range{First: first}}, make([]chain.Listing, count), nil)
		log.PutCheckpoint(checkpoint)
		return checkpoint
	}
	assertRanges := func(expected string) {
		t.Helper()
		if actual := fmt.Sprint(log.ListCheckpointRanges()); actual != expected {
			t.Fatalf("ListCheckpointRanges = %s; expected %s", actual, expected)
		}
	}
	for _, first := range []chain.Position{10, 20, 30, 40, 0} {
		putCheckpoint(first, 10)
	}
	log.Sync()
	replacement := putCheckpoint(25, 10)
	assertRanges("[{0 20} {25 35} {40 50}]")
	if read, err := log.ReadCheckpoint(34); read != replacement || err != nil {
		t.Errorf("ReadCheckpoint(34) = %v, %v; expected the replacement", read, err)
	}
	log.DropCheckpointsBefore(19)
	assertRanges("[{10 20} {25 35} {40 50}]")
	log.Crash(0)
	assertRanges("[{0 50}]")
}

func TestDirectoryStorageLosesUnsyncedBatches(t *testing.T) {
	storage := NewDirectoryStorage(nil)
	storage.Write([]directory.Change{{Key: []byte("b"), Value: []byte("1")}, {Key: []byte("a"), Value: []byte("2")}})
	storage.Sync()
	storage.Write([]directory.Change{{Key: []byte("a")}, {Key: []byte("c"), Value: []byte("3")}})
	storage.Write([]directory.Change{{Key: []byte("d"), Value: []byte("4")}})
	clone := storage.Clone()
	storage.Crash(1)
	for scanned, expected := range map[*DirectoryStorage]string{clone: "a2b1", storage: "b1c3"} {
		actual := ""
		for _, value := range scanned.ListValues() {
			actual += string(value.Key) + string(value.Value)
		}
		if actual != expected || scanned.CountSynced() != 0 {
			t.Errorf("ListValues = %q with %d synced batches; expected %q and none", actual, scanned.CountSynced(), expected)
		}
	}
}
