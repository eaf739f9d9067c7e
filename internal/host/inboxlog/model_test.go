package inboxlog

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/require"
)

// logModel is what a log that never removes anything would contain.
type logModel struct {
	entries []logEntry
	// progress is the last value passed to SetProgress. Its CompleteUntil is a serial number, and its
	// Done has the positions of all earlier checkpoints. storedSerial is the highest that was durable.
	progress         inbox.Progress
	storedSerial     clock.Network
	firstIndexedHour message.Hour
	// cursors maps the cursors that must be honored to their positions.
	cursors map[string]inbox.Position
}

func (model logModel) clone() logModel {
	model.entries, model.cursors = slices.Clone(model.entries), maps.Clone(model.cursors)
	return model
}

// logMachine applies random actions to a Store and to its model.
type logMachine struct {
	logModel
	options Options
	files   *disktest.FileSystem
	store   *Store
	log     inbox.Log
	salt    message.Salt

	serial int
	// maxStart is the highest keptFrom so far.
	maxStart     inbox.Position
	lostMessages []*message.Message
	// issuedCursors has every cursor with the last entry before it.
	issuedCursors map[string]logEntry
	backupFiles   *disktest.FileSystem
	backupModel   logModel
	backupSynced  inbox.Position
}

func TestLogMatchesModel(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			machine := &logMachine{
				logModel: logModel{cursors: map[string]inbox.Position{}},
				files:    disktest.NewFileSystem(), issuedCursors: map[string]logEntry{},
				options: Options{
					RetentionAge:  rapid.SampledFrom([]time.Duration{0, 10 * time.Second, time.Hour}).Draw(t, "age"),
					RetentionSize: rapid.SampledFrom([]int64{0, 8000, 40_000}).Draw(t, "size"),
					SegmentSize:   rapid.SampledFrom([]int64{1, 2000, 1 << 20}).Draw(t, "segmentSize"),
					TailSize:      rapid.SampledFrom([]int{1, 3000}).Draw(t, "tailSize"),
					keyFlushCount: rapid.SampledFrom([]int{1, 16, 1000}).Draw(t, "keyFlushCount"),
				},
			}
			machine.open(t)
			machine.salt = machine.log.Salt()
			defer func() { _ = machine.store.Close() }() // After a failure, this ends the goroutines.
			t.Repeat(map[string]func(*rapid.T){
				"append": machine.appendEntries, "wait": machine.wait, "setProgress": machine.setProgress,
				"forgetHours": machine.forgetHours, "reopen": machine.reopen, "crash": machine.crash,
				"failWrites": machine.failWrites, "backUp": machine.backUp, "rollBack": machine.rollBack,
				"setRetentionTime": machine.setRetentionTime, "": machine.check,
			})
			require.NoError(t, machine.store.Close())
			require.Equal(t, "count of open files", machine.files.OpenCount, 0)
		})
	})
}

func (machine *logMachine) open(t *rapid.T) {
	machine.options.Files = machine.files
	machine.store = openStore(t, testDirectory, machine.options)
	machine.log = machine.store.Log()
}

func (machine *logMachine) appendEntries(t *rapid.T) {
	for range rapid.IntRange(1, 20).Draw(t, "count") {
		machine.serial++
		hour := message.Hour(rapid.IntRange(1, 4).Draw(t, "hour"))
		appendTime := clock.Network(max(machine.serial-rapid.IntRange(0, 3).Draw(t, "clockStep"), 0))
		entry := logEntry{appendTime: appendTime}
		if count := len(machine.entries); count > 0 && appendTime < machine.entries[count-1].appendTime {
			entry.appendTime = machine.entries[count-1].appendTime
		}
		if kind := rapid.IntRange(0, 9).Draw(t, "kind"); kind >= 8 {
			entry.gap = &inbox.Gap{Sequence: uint32(kind - 8), Hour: hour, Until: clock.Network(machine.serial)}
			machine.log.AppendGap(*entry.gap, appendTime)
		} else {
			entry.message = newMessage(machine.serial, hour, 1+40*kind)
			machine.log.AppendMessage(entry.message, appendTime)
		}
		machine.entries = append(machine.entries, entry)
	}
}

func (machine *logMachine) wait(t *rapid.T) {
	advanceTime(rapid.SampledFrom([]time.Duration{2 * time.Second, time.Minute}).Draw(t, "duration"))
	require.NoError(t, machine.store.Err())
	require.Equal(t, "SyncedEnd", machine.log.SyncedEnd(), machine.log.End())
}

func (machine *logMachine) setRetentionTime(t *rapid.T) {
	keptFrom := machine.log.End() - inbox.Position(rapid.IntRange(0, len(machine.entries)).Draw(t, "keptCount"))
	machine.maxStart = max(machine.maxStart, keptFrom)
	machine.log.SetRetention(clock.Network(rapid.IntRange(0, machine.serial).Draw(t, "expiredTime")).Add(machine.options.RetentionAge), keptFrom)
}

func (machine *logMachine) setProgress(t *rapid.T) {
	machine.serial++
	// One of these checkpoints spans two files.
	checkpoint := newCheckpoint(1, positionsPerFile-4+3*chain.Position(rapid.IntRange(0, 20).Draw(t, "checkpointIndex")), 3)
	if !machine.progress.Done.Contains(checkpoint.Listed.First) { // A crash in a replacement may lose both.
		machine.log.PutCheckpoint(checkpoint)
	}
	progress := inbox.Progress{LogEnd: machine.log.End(), CompleteUntil: clock.Network(machine.serial), Done: slices.Clone(machine.progress.Done)}
	progress.Done.Add(checkpoint.Listed)
	machine.progress = progress
	machine.log.SetProgress(&progress, rapid.Bool().Draw(t, "isUrgent"))
}

func (machine *logMachine) forgetHours(t *rapid.T) {
	hour := message.Hour(rapid.IntRange(0, 3).Draw(t, "hour"))
	machine.firstIndexedHour = max(machine.firstIndexedHour, hour)
	machine.log.ForgetHoursBefore(hour)
}

func (machine *logMachine) reopen(t *rapid.T) {
	require.NoError(t, machine.store.Close())
	machine.open(t)
	require.Equal(t, "serial of the Progress after a clean stop", machine.log.StoredProgress().CompleteUntil, machine.progress.CompleteUntil)
}

// crash halts in the middle of some work, perhaps again during the recovery.
func (machine *logMachine) crash(t *rapid.T) {
	machine.files.HaltAfter(rapid.IntRange(0, 60).Draw(t, "operationCount"))
	machine.setProgress(t)
	machine.appendEntries(t)
	machine.setProgress(t)
	machine.setRetentionTime(t)
	advanceTime(rapid.SampledFrom([]time.Duration{time.Second, time.Minute}).Draw(t, "duration"))
	machine.restart(t)
}

func (machine *logMachine) restart(t *rapid.T) {
	killStore(t, machine.store, machine.files)
	syncedEnd := machine.log.SyncedEnd()
	machine.storedSerial = machine.log.StoredProgress().CompleteUntil
	for {
		if rapid.Bool().Draw(t, "losesPower") {
			machine.files.LosePower(rapid.Uint64().Draw(t, "powerLossSeed"))
		}
		if !rapid.Bool().Draw(t, "crashesInRecovery") {
			break
		}
		machine.files.HaltAfter(rapid.IntRange(0, 30).Draw(t, "operationCount"))
		options := machine.options
		options.Network = testNetwork
		if store, err := Open(testDirectory, options); err == nil {
			killStore(t, store, machine.files)
			syncedEnd = store.Log().SyncedEnd()
		} else if !errors.Is(err, disktest.ErrHalted) {
			t.Fatalf("Open failed with %v; expected %v", err, disktest.ErrHalted)
		}
		machine.files.SetFault(nil)
	}
	machine.open(t)
	machine.acceptLoss(t, syncedEnd)
}

// acceptLoss checks that a restart lost no more than it may, and updates the model.
func (machine *logMachine) acceptLoss(t *rapid.T, syncedEnd inbox.Position) {
	end := machine.log.End()
	if end < syncedEnd || end > inbox.Position(len(machine.entries)) {
		t.Fatalf("End is %d; expected %d to %d", end, syncedEnd, len(machine.entries))
	}
	for _, entry := range machine.entries[end:] {
		if entry.message != nil {
			machine.lostMessages = append(machine.lostMessages, entry.message)
		}
	}
	machine.entries = machine.entries[:end]
	machine.progress = *machine.log.StoredProgress()
	machine.firstIndexedHour = min(machine.firstIndexedHour, machine.log.FirstIndexedHour())
}

// failWrites fails one operation for a while, and then repairs it or restarts.
func (machine *logMachine) failWrites(t *rapid.T) {
	failed := rapid.SampledFrom([]disktest.Operation{disktest.OperationWrite, disktest.OperationSync, disktest.OperationSyncDirectory, disktest.OperationRename, disktest.OperationOpen, disktest.OperationRemove}).Draw(t, "operation")
	successCount := rapid.IntRange(0, 6).Draw(t, "successCount")
	machine.files.SetFault(func(called disktest.Operation, _ string) error {
		if called == failed {
			if successCount--; successCount < 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	for range 2 {
		machine.appendEntries(t)
		advanceTime(2 * time.Second)
	}
	if machine.log.SyncedEnd() < machine.log.End() && !errors.Is(machine.store.Err(), syscall.ENOSPC) {
		t.Fatalf("Err is %v while entries stay unsynced", machine.store.Err())
	}
	if isUnsynced := machine.log.SyncedEnd() < machine.log.End(); isUnsynced && !machine.log.IsSyncFailing() {
		t.Fatal("IsSyncFailing is false while entries stay unsynced")
	}
	if rapid.Bool().Draw(t, "restarts") {
		machine.restart(t)
	} else {
		machine.files.SetFault(nil)
		machine.wait(t)
	}
}

func (machine *logMachine) backUp(*rapid.T) {
	machine.backupFiles, machine.backupModel, machine.backupSynced = machine.files.Clone(), machine.clone(), machine.log.SyncedEnd()
}

func (machine *logMachine) rollBack(t *rapid.T) {
	if machine.backupFiles == nil {
		t.Skip("there is no backup")
	}
	require.NoError(t, machine.store.Close())
	machine.files, machine.logModel, machine.lostMessages = machine.backupFiles.Clone(), machine.backupModel.clone(), nil
	machine.open(t)
	machine.acceptLoss(t, machine.backupSynced)
}

func (machine *logMachine) check(t *rapid.T) {
	advanceTime(0)
	machine.checkLog(t)
	machine.checkKeys(t)
	machine.checkProgress(t)
	machine.checkCursors(t)
}

func (machine *logMachine) checkLog(t *rapid.T) {
	log, start, end := machine.log, machine.log.Start(), inbox.Position(len(machine.entries))
	require.Equal(t, "End", log.End(), end)
	require.Equal(t, "Salt", log.Salt(), machine.salt)
	require.Equal(t, "FirstIndexedHour", log.FirstIndexedHour(), machine.firstIndexedHour)
	if start > 0 {
		require.Equal(t, "retention is enabled", machine.options.RetentionAge > 0 || machine.options.RetentionSize > 0, true)
	}

	first := inbox.Position(rapid.IntRange(0, int(end)).Draw(t, "first"))
	fingerprints := make([]message.Fingerprint, rapid.IntRange(0, 50).Draw(t, "fingerprintCount"))
	count := readFingerprints(t, log, first, fingerprints)
	require.Equal(t, "fingerprint count", count, min(len(fingerprints), int(end-first)))
	for i, fingerprint := range fingerprints[:count] {
		position, expected := first+inbox.Position(i), logEntry{}
		if position >= start {
			expected = machine.entries[position]
		}
		require.Equal(t, "fingerprint", fingerprint, expected.getFingerprint())
		requireSameMessage(t, readMessage(t, log, position), expected.message)
	}
	requireSameMessage(t, readMessage(t, log, end), nil)
}

func (machine *logMachine) checkProgress(t *rapid.T) {
	log, stored := machine.log, machine.log.StoredProgress()
	if stored.LogEnd > log.SyncedEnd() || log.Start() > min(stored.LogEnd, machine.maxStart) || stored.CompleteUntil < machine.storedSerial {
		t.Fatalf("the Progress is %+v for positions %d to %d, after serial %d and keptFrom %d", stored, log.Start(), log.SyncedEnd(), machine.storedSerial, machine.maxStart)
	}
	machine.storedSerial = stored.CompleteUntil
	for _, span := range machine.progress.Done {
		require.Equal(t, "count of stored positions", log.ListCheckpointRanges().CountWithin(span), span.Count())
		for position := span.First; position < span.End; position += 2 {
			require.Equal(t, "presence of a checkpoint", readCheckpoint(t, log, position) != nil, true)
		}
	}
}

func requireSameMessage(t require.T, actual, expected *message.Message) {
	t.Helper()
	if (actual == nil) != (expected == nil) || (actual != nil && !bytes.Equal(actual.Bytes(), expected.Bytes())) {
		t.Fatalf("the message is %v; expected %v", actual, expected)
	}
}

func (machine *logMachine) checkKeys(t *rapid.T) {
	for position, entry := range machine.entries {
		if entry.message != nil && entry.message.Hour() >= machine.firstIndexedHour {
			if found, isFound := findKey(t, machine.log, getKey(machine.log, entry.message)); !isFound || int(found) != position {
				t.Fatalf("Find returned %d, %v; expected position %d", found, isFound, position)
			}
		}
	}
	for _, lost := range machine.lostMessages {
		if found, isFound := findKey(t, machine.log, getKey(machine.log, lost)); isFound {
			t.Fatalf("Find returned position %d for a message that a crash lost", found)
		}
	}
}

func (machine *logMachine) checkCursors(t *rapid.T) {
	machine.recordCursor(machine.store.EndCursor(), machine.log.SyncedEnd())
	// A cursor is honored only if the log still has the history that it has read.
	for text, previous := range machine.issuedCursors {
		position, err := machine.store.log.resolveCursor(text)
		if expected, isValid := machine.cursors[text]; isValid {
			require.NoError(t, err)
			require.Equal(t, "cursor position", position, expected)
		} else if !errors.Is(err, ErrUnknownCursor) && (err != nil || machine.getPreviousEntry(position) != previous) {
			t.Fatalf("a cursor of a lost history gave position %d and error %v", position, err)
		}
	}

	after, position := "", inbox.Position(0)
	// Epoch IDs are random, so only a choice by position is reproducible.
	limitPosition := inbox.Position(rapid.IntRange(0, len(machine.entries)).Draw(t, "afterPosition"))
	for text, candidate := range machine.cursors {
		if position < candidate && candidate <= limitPosition {
			after, position = text, candidate
		}
	}
	limit := rapid.IntRange(0, 60).Draw(t, "limit")
	entries, nextCursor, err := machine.store.ReadEntries(after, limit)
	require.NoError(t, err)
	for _, entry := range entries {
		if start := machine.log.Start(); position < start {
			require.Equal(t, "gap", *entry.Gap, Gap{Reason: GapRetention, EntryCount: uint64(start - position)})
			position = start
		} else {
			requireSameMessage(t, entry.Message, machine.entries[position].message)
			if gap := machine.entries[position].gap; gap != nil {
				require.Equal(t, "gap", *entry.Gap, Gap{Reason: GapMissed, Missed: *gap})
			}
			position++
		}
		require.Equal(t, "exactly one of Message and Gap is set", (entry.Gap == nil) != (entry.Message == nil), true)
		machine.recordCursor(entry.Cursor, position)
	}
	if syncedEnd := machine.log.SyncedEnd(); len(entries) > limit || position > syncedEnd || (len(entries) < limit && position < syncedEnd) {
		t.Fatalf("read %d of %d entries up to position %d; SyncedEnd is %d", len(entries), limit, position, syncedEnd)
	}
	machine.recordCursor(nextCursor, position)
}

func (machine *logMachine) getPreviousEntry(position inbox.Position) logEntry {
	if position == 0 {
		return logEntry{}
	}
	return machine.entries[position-1]
}

func (machine *logMachine) recordCursor(text string, position inbox.Position) {
	machine.cursors[text] = position
	if _, isIssued := machine.issuedCursors[text]; !isIssued {
		machine.issuedCursors[text] = machine.getPreviousEntry(position)
	}
}
