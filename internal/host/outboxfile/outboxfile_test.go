package outboxfile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/knownbug"
)

// listTipStages returns the writes of one submission of count tips: pending, sent, accepted, concealed and expired.
func listTipStages(count int) []outbox.Snapshot {
	submitted := outbox.Snapshot{Records: newSnapshot(1, count).Records, IsRequested: true}
	sent, accepted, concealed := outbox.Snapshot{}, outbox.Snapshot{}, outbox.Snapshot{}
	for _, record := range submitted.Records {
		record.ArrivalCount = 1
		sent.Records = append(sent.Records, record)
		record.Message, record.Receipt.State = nil, outbox.StateAccepted
		accepted.Records, concealed.Sealed = append(accepted.Records, record), append(concealed.Sealed, record.Sealed)
	}
	return []outbox.Snapshot{submitted, sent, accepted, concealed, {}}
}

func TestEachWriteIsReadBack(t *testing.T) {
	for _, count := range []int{1, 8, 9, 40} {
		files := disktest.NewFileSystem()
		file, stored := openOutbox(t, files)
		require.Equal(t, "a missing outbox is empty", isSameSnapshot(stored, outbox.Snapshot{}), true)
		for _, snapshot := range listTipStages(count) {
			require.NoError(t, file.Write(&snapshot))
			require.Equal(t, "the number of sealed receipts", len(requireStored(t, files.Clone(), snapshot).Sealed), sealedBlockCount)
		}
	}
}

func TestScheduledWritesDoNotShowWhetherTheDeskSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		var calls []string
		file, _ := openOutbox(t, &hookedFileSystem{FileSystem: files, beforeWrite: func(_ diskio.File, _ string, _ int64, size int) error {
			calls = append(calls, fmt.Sprint(size))
			return nil
		}})
		files.SetFault(func(called disktest.Operation, path string) error {
			calls = append(calls, string(called)+" "+path)
			return nil
		})
		recordWrite := func(snapshot outbox.Snapshot, isFull bool) string {
			if calls, file.fullWriteTime = nil, time.Now().Add(time.Second); isFull {
				file.fullWriteTime = time.Time{}
			}
			require.NoError(t, file.Write(&snapshot))
			return fmt.Sprint(calls)
		}
		recordWrite(outbox.Snapshot{}, true)
		for _, isFull := range []bool{false, true} {
			expected := recordWrite(outbox.Snapshot{}, isFull)
			stages := listTipStages(8)
			recordWrite(stages[0], false)
			for index, snapshot := range stages[1:] {
				if index == 3 {
					recordWrite(stages[3], true) // A receipt outlives maxFullWriteInterval.
				}
				require.Equal(t, fmt.Sprint("the I/O of stage ", index+1), recordWrite(snapshot, isFull), expected)
			}
		}
		previousCount := files.GetCounts()[disktest.OperationSync]
		recordWrite(outbox.Snapshot{}, false)
		require.Equal(t, "the syncs of a scheduled write", files.GetCounts()[disktest.OperationSync]-previousCount, 1)
	})
}

// describeFile returns all that the bytes of an outbox show, apart from random values.
func describeFile(t *testing.T, data []byte) string {
	stored, err := decodeFile(testNetwork, slices.Clone(data))
	require.NoError(t, err)
	sealedCount := len(stored.snapshot.Sealed)
	stored.snapshot.Sealed = nil
	isZero := func(page []byte) bool { return bytes.Equal(page, make([]byte, pageSize)) }
	return fmt.Sprint(len(data), sealedCount, stored.snapshot, bytes.Equal(data[:rootSize], data[rootSize:bodyAreaOffset]), stored.layout.body.size,
		isZero(sumPages(data[bodyAreaOffset:][:bodySizeUnit])), isZero(sumPages(data[bodyAreaOffset+bodySizeUnit:])))
}

func TestFileOfAFormerSenderIsLikeThatOfAnIdleDesk(t *testing.T) {
	var expected string
	for _, count := range []int{0, 1, 8, 9, 40, 128} {
		files, stages := disktest.NewFileSystem(), listTipStages(count)
		file, _ := openOutbox(t, files)
		require.NoError(t, file.Write(&outbox.Snapshot{}))
		var secrets [][]byte
		for _, snapshot := range stages[:4] {
			require.NoError(t, file.Write(&snapshot))
			for _, located := range file.layout.body.messages {
				secrets = append(secrets, located.Key[:])
			}
		}
		for _, record := range stages[0].Records {
			secrets = append(secrets, record.Receipt.ID[:], record.Receipt.Tag[:], record.Message.Payload()[:16], record.Sealed.Label[:])
		}
		cached := slices.Clone(files.Cached[testPath].Cached)
		require.NoError(t, file.Write(&stages[3])) // It syncs the second copy of the root.
		for _, data := range [][]byte{cached, files.Cached[testPath].Durable} {
			if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(data, secret) }) {
				t.Errorf("after %d tips, the file has a key, an ID, a tag, a payload or a label", count)
			}
		}
		if count == 0 {
			expected = describeFile(t, cached)
		}
		require.Equal(t, fmt.Sprint("the file after ", count, " tips"), describeFile(t, cached), expected)
	}
}

func TestRequestedErasureIsDurableAtOnce(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, errors.Join(file.Write(&snapshot), file.Write(&outbox.Snapshot{IsRequested: true})))
	require.Equal(t, "the disk has the ID", bytes.Contains(files.Cached[testPath].Durable, snapshot.Records[0].Receipt.ID[:]), false)
}

func TestExpiredReceiptIsErasedByAFullWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, stages := disktest.NewFileSystem(), listTipStages(1)
		file, _ := openOutbox(t, files)
		for _, snapshot := range stages {
			require.NoError(t, file.Write(&snapshot))
		}
		time.Sleep(maxFullWriteInterval)
		require.NoError(t, file.Write(&outbox.Snapshot{}))
		require.Equal(t, "the receipt is stored", slices.Contains(requireStored(t, files, outbox.Snapshot{}).Sealed, stages[3].Sealed[0]), false)
	})
}

// A repeat of the submission would take such a receipt for an acceptance.
func TestTipThatWasNotAcceptedLeavesNoSealedReceipt(t *testing.T) {
	files, pending := disktest.NewFileSystem(), listTipStages(1)[0]
	failed := pending.Records[0]
	failed.Message, failed.Receipt.State = nil, outbox.StateFailed
	file, _ := openOutbox(t, files)
	for index, snapshot := range []outbox.Snapshot{pending, {Records: []outbox.Record{failed}}, {}} {
		require.NoError(t, file.Write(&snapshot))
		require.Equal(t, fmt.Sprint("the receipt is stored by write ", index), slices.Contains(requireStored(t, files.Clone(), snapshot).Sealed, failed.Sealed), false)
	}
}

func TestEachProcessAddsOneBlockOfSealedReceipts(t *testing.T) {
	for _, ownCount := range []int{0, 1, sealedBlockCount} {
		files := disktest.NewFileSystem()
		for index := range 3 {
			file, stored := openOutbox(t, files)
			require.Equal(t, "the number of sealed receipts", len(stored.Sealed), index*sealedBlockCount)
			for range ownCount {
				stored.Sealed = append(stored.Sealed, newSealedReceipt())
			}
			require.NoError(t, file.Write(&stored))
		}
	}
}

func TestStopJustAfterABurstLeavesAsManySealedReceiptsAsAtAnIdleDesk(t *testing.T) {
	files, concealed := disktest.NewFileSystem(), listTipStages(129)[3]
	file, _ := openOutbox(t, files)
	require.NoError(t, file.Write(&concealed))
	var violation error
	if count := len(requireStored(t, files, concealed).Sealed); count != sealedBlockCount {
		violation = fmt.Errorf("the outbox has %d; expected %d", count, sealedBlockCount)
	}
	knownbug.ExpectFailure(t, "seized-desk-shows-recent-tips", violation)
}

// failOnceThenHalt fails the operation with index failedIndex, and all from haltIndex on. It returns the number of operations.
func failOnceThenHalt(files *disktest.FileSystem, failedIndex, haltIndex int, failure error) (getCount func() int) {
	count := 0
	files.SetFault(func(disktest.Operation, string) error {
		switch count++; {
		case count > haltIndex:
			return disktest.ErrHalted
		case count-1 == failedIndex:
			return failure
		}
		return nil
	})
	return func() int { return count }
}

// writeAll returns the snapshots that may be stored afterwards, of which candidates are those before. Like the daemon, it repeats a write whose outcome is unknown.
func writeAll(file *File, candidates, snapshots []outbox.Snapshot) []outbox.Snapshot {
	for _, snapshot := range snapshots {
		err := file.Write(&snapshot)
		if errors.Is(err, diskio.ErrOutcomeUnknown) {
			if err = file.Write(&snapshot); err != nil {
				return append(candidates, snapshot)
			}
		}
		if err == nil {
			candidates = []outbox.Snapshot{snapshot}
		} else if !snapshot.IsRequested {
			candidates = append(candidates, snapshot)
		}
	}
	return candidates
}

// The writes migrate or create the file, overwrite it, and make it grow and shrink. The process is killed at each
// operation, with or without an earlier failure. A second process may run briefly before the power fails.
func TestPowerFailureAtAnyStepKeepsTheLastConfirmedSnapshot(t *testing.T) {
	snapshots, earlier, later := slices.Concat(listTipStages(1)[:3], listTipStages(9)[:3], []outbox.Snapshot{newSnapshot(2, 1)}), newSnapshot(3, 1), newSnapshot(4, 0)
	for variant := range 6 {
		failure, isUpgrade := []error{nil, syscall.EIO, syscall.ENOSPC}[variant%3], variant >= 3
		t.Run(fmt.Sprint(failure, " ", isUpgrade), func(t *testing.T) {
			t.Parallel()
			for haltIndex, isComplete := 0, false; !isComplete; haltIndex++ {
				files, candidates := disktest.NewFileSystem(), []outbox.Snapshot{{}}
				if isUpgrade {
					require.NoError(t, writeVersion8(Options{files, testNetwork, testPath, ""}, &earlier, noncePair{}, true))
					candidates[0] = earlier
				}
				file, _ := openOutbox(t, files)
				getCount := failOnceThenHalt(files, haltIndex-1-haltIndex*(variant+1)%7, haltIndex, failure)
				candidates = writeAll(file, candidates, snapshots)
				isComplete = getCount() < haltIndex
				if files.SetFault(nil); haltIndex%2 == variant%2 {
					file, _ = openOutbox(t, files)
					files.HaltAfter(haltIndex / 2 % 16)
					candidates = writeAll(file, candidates, []outbox.Snapshot{later})
				}
				_, stored := reopenAfterPowerLoss(t, files, haltIndex)
				if !slices.ContainsFunc(candidates, func(candidate outbox.Snapshot) bool { return isSameSnapshot(stored, candidate) }) {
					t.Fatalf("after %d operations, the outbox has %d records, and IsRestored is %t", haltIndex, len(stored.Records), stored.IsRestored)
				}
			}
		})
	}
}

// The first process fails to sync a root, which the second one reads from the page cache.
func TestRootThatWasNeverSyncedDoesNotReleaseTheDurableBody(t *testing.T) {
	snapshots := []outbox.Snapshot{newSnapshot(1, 1), newSnapshot(2, 1), newSnapshot(3, 1)}
	for seed := range 36 {
		files := disktest.NewFileSystem()
		file, _ := openOutbox(t, files)
		require.NoError(t, file.Write(&snapshots[0]))
		failOnceThenHalt(files, 5, 6, syscall.EIO)
		require.Error(t, file.Write(&snapshots[1]), diskio.ErrOutcomeUnknown)
		files.SetFault(nil)
		file, _ = openOutbox(t, files)
		files.HaltAfter(seed / 2)
		_ = file.Write(&snapshots[2])
		_, stored := reopenAfterPowerLoss(t, files, seed)
		require.Equal(t, "one of the snapshots is stored", slices.ContainsFunc(snapshots, func(written outbox.Snapshot) bool { return isSameSnapshot(stored, written) }), true)
	}
}

func TestFailingSyncsRefuseARequestWithAKnownOutcome(t *testing.T) {
	files, previous, next := disktest.NewFileSystem(), newSnapshot(1, 1), newSnapshot(2, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, file.Write(&previous))
	files.FailOperation(disktest.OperationSync, syscall.EIO)
	previous.IsRequested = false
	for _, snapshot := range []outbox.Snapshot{previous, next, previous} {
		if err := file.Write(&snapshot); err == nil || errors.Is(err, diskio.ErrOutcomeUnknown) {
			t.Fatalf("the write returned %v", err)
		}
	}
	requireStored(t, files, previous)
}

func TestDeletedOrUnwritableFileIsReplaced(t *testing.T) {
	files, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1)
	file, _ := openOutbox(t, files)
	require.NoError(t, errors.Join(file.Write(&snapshot), files.Remove(testPath), file.Write(&snapshot)))
	requireStored(t, files, snapshot)
	damaged, snapshot := files.Cached[testPath], newSnapshot(2, 1)
	files.SetFault(func(called disktest.Operation, path string) error {
		if called == disktest.OperationWrite && path == testPath && files.Cached[path] == damaged {
			return syscall.EIO
		}
		return nil
	})
	require.NoError(t, file.Write(&snapshot))
	requireStored(t, files, snapshot)
}

func damagePage(files *disktest.FileSystem, offset int64) {
	files.ModifyFile(testPath, func(data []byte) []byte {
		_, _ = rand.Read(data[offset:][:pageSize])
		return data
	})
}

func TestOutboxSurvivesTheLossOfAnyPageAfterAPowerFailure(t *testing.T) {
	files, stages := disktest.NewFileSystem(), listTipStages(8)
	file, _ := openOutbox(t, files)
	require.NoError(t, errors.Join(file.Write(&stages[0]), file.Write(&stages[1])))
	for offset := int64(0); offset < file.layout.fileSize; offset += pageSize {
		damaged := files.Clone()
		damaged.ModifyFile(testPath, func([]byte) []byte { return files.Cached[testPath].Durable })
		damagePage(damaged, offset)
		requireStored(t, damaged, stages[1])
	}
	requireStored(t, &hookedFileSystem{FileSystem: files, beforeRead: func(_ diskio.File, path string, offset int64, _ int) error {
		if path == testPath && offset == 0 {
			return diskio.ErrBadPage
		}
		return nil
	}}, stages[1])
}

func TestCorruptOutboxIsAnError(t *testing.T) {
	intact, previous, snapshot := disktest.NewFileSystem(), newSnapshot(1, 1), newSnapshot(2, 1)
	file, _ := openOutbox(t, intact)
	require.NoError(t, errors.Join(file.Write(&previous), file.Write(&snapshot)))
	live := file.layout.body
	for _, offsets := range [][]int64{{live.offset, live.offset + pageSize}, {0, pageSize, rootSize, rootSize + pageSize}} {
		files := intact.Clone()
		for _, offset := range offsets {
			damagePage(files, offset)
		}
		_, _, err := Open(Options{files, testNetwork, testPath, ""})
		require.Error(t, err, diskformat.ErrCorrupt)
	}
	for _, size := range []int64{0, 100, rootSize - pageSize, rootSize, live.getEnd() - 1} {
		files := intact.Clone()
		files.ModifyFile(testPath, func(data []byte) []byte { return data[:size] })
		_, _, err := Open(Options{files, testNetwork, testPath, ""})
		require.Error(t, err, diskformat.ErrCorrupt)
	}
	_, _, err := Open(Options{Files: intact, Path: testPath})
	require.Error(t, err, diskformat.ErrWrongNetwork)
}

// Each restart adds a block of padding, until the disk has no room for that.
func TestFullDiskAllowsEveryErasureButNoLargerBody(t *testing.T) {
	for _, count := range []int{1, 8, 22, 140} {
		files, stages := disktest.NewFileSystem(), listTipStages(count)
		file, _ := openOutbox(t, files)
		require.NoError(t, file.Write(&stages[0]))
		full := &hookedFileSystem{FileSystem: files, beforeWrite: refuseGrowth}
		var stored outbox.Snapshot
		for range 6 {
			file, stored = openOutbox(t, full)
			require.NoError(t, file.Write(&stored))
		}
		larger := newSnapshot(2, count+20)
		if err := file.Write(&larger); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, diskio.ErrOutcomeUnknown) {
			t.Fatalf("a larger snapshot returned %v", err)
		}
		for _, snapshot := range stages[1:] {
			snapshot.Sealed = append(snapshot.Sealed, stored.Sealed...)
			require.NoError(t, file.Write(&snapshot))
			requireStored(t, files.Clone(), snapshot)
		}
	}
}

func TestFileOfVersion9HasAFixedLayout(t *testing.T) {
	data, err := os.ReadFile("testdata/outbox-version-9")
	require.NoError(t, err)
	stored, err := decodeFile(testNetwork, data)
	require.NoError(t, err)
	require.Equal(t, "the snapshots are equal", isSameSnapshot(stored.snapshot, newVersion7Snapshot(t)), true)
}

func FuzzDecodeFile(f *testing.F) {
	snapshot := outbox.Snapshot{Records: []outbox.Record{newPendingRecord(1, 4)}}
	planned := planBody(testNetwork, &snapshot, nil).compact()
	located, content := planned.encodeBody(noncePair{})
	root := storedRoot{BodyOffset: bodyAreaOffset, BodySize: uint32(located.size), BodySeed: located.seed, Table: located.table}
	f.Add(diskformat.AppendList(diskformat.AppendValue(nil, root), encodeHead(testNetwork, &snapshot, noncePair{}, located.messages)))
	f.Fuzz(func(t *testing.T, body []byte) {
		data := slices.Concat(make([]byte, bodyAreaOffset), content)
		stored, err := decodeRoot(testNetwork, diskformat.EncodeDocument(rootFormat, testNetwork, body), data)
		if err == nil && (stored.layout.body.getEnd() > int64(len(data)) || getRecordsSize(stored.snapshot.Records) > len(body)*message.MaxEncodedSize) {
			t.Error("the outbox exceeds its file")
		}
	})
}
