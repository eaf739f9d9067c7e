package inboxlog

import (
	"bytes"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/testutil/disktest"
)

// commitInterval is the default of Options.CommitInterval.
var commitInterval = func() time.Duration {
	var options Options
	options.ApplyDefaults()
	return options.CommitInterval
}()

// commitWithCheckpoint appends count messages and has their checkpoint synced with them, as a relay under load does.
func (disk *faultyDisk) commitWithCheckpoint(count, payloadSize int) ([]*message.Message, *chain.Checkpoint) {
	disk.log.reserveMutex.Lock() // It keeps the commit from starting between these calls.
	checkpoint := newCheckpoint(1, chain.Position(disk.Log().End()), count)
	messages := appendMessages(disk.Log(), count, payloadSize)
	disk.Log().PutCheckpoint(checkpoint)
	disk.Log().SyncCheckpoints(checkpoint.Listed)
	disk.log.reserveMutex.Unlock()
	advanceTime(commitInterval)
	return messages, checkpoint
}

// loseUnsyncedData is the power failure that keeps the least.
func (disk *faultyDisk) loseUnsyncedData() {
	killStore(disk.t, disk.Store, disk.files)
	clear(disk.files.Cached)
	for path, node := range disk.files.Durable {
		disk.files.Cached[path] = disktest.NewSyncedInode(node.Durable)
		disk.files.Durable[path] = disk.files.Cached[path]
	}
}

func TestOneSyncMakesTipsAndTheirCheckpointDurable(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		messages, _ := disk.commitWithCheckpoint(5, 1000)
		previousCounts := disk.files.GetCounts()
		const commitCount = 20
		for range commitCount {
			appended, checkpoint := disk.commitWithCheckpoint(5, 1000)
			messages = append(messages, appended...)
			require.Equal(t, "SyncCheckpoints", disk.Log().SyncCheckpoints(checkpoint.Listed), true)
		}
		counts := disk.files.GetCounts()
		require.Equal(t, "sync count", counts[disktest.OperationSync]-previousCounts[disktest.OperationSync], commitCount)
		require.Equal(t, "count of directory syncs", counts[disktest.OperationSyncDirectory], previousCounts[disktest.OperationSyncDirectory])
		for range 2 { // The second failure follows a recovery that has synced no checkpoint.
			disk.loseUnsyncedData()
			disk.Store = openStore(t, testDirectory, disk.options)
			require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
			for position := range chain.Position(len(messages)) {
				require.Equal(t, "first position", readCheckpoint(t, disk.Log(), position).Listed.First, position-position%5)
			}
		}
	})
}

func TestSyncedCheckpointsSurviveAPowerFailureAtAnyStep(t *testing.T) {
	for haltIndex, isComplete := 0, false; !isComplete; haltIndex++ {
		runOnFaultyDisk(t, Options{SegmentSize: 3000}, func(t *testing.T, disk *faultyDisk) {
			disk.files.HaltAfter(haltIndex)
			var checkpoints, synced []*chain.Checkpoint
			for index := range 12 {
				_, checkpoint := disk.commitWithCheckpoint(3, 200)
				if checkpoints = append(checkpoints, checkpoint); index%4 == 2 {
					disk.Log().SetProgress(&inbox.Progress{LogEnd: disk.Log().End()}, true)
				}
			}
			for _, checkpoint := range checkpoints {
				if disk.Log().SyncCheckpoints(checkpoint.Listed) {
					synced = append(synced, checkpoint)
				}
			}
			isComplete = len(synced) == len(checkpoints)
			killStore(t, disk.Store, disk.files)
			disk.files.LosePower(uint64(haltIndex))
			disk.Store = openStore(t, testDirectory, disk.options)
			for _, expected := range synced {
				for position := expected.Listed.First; position < expected.Listed.End; position++ {
					if stored := readCheckpoint(t, disk.Log(), position); stored == nil || stored.Hash() != expected.Hash() {
						t.Fatalf("after %d operations, position %d has lost its checkpoint", haltIndex, position)
					}
				}
			}
		})
	}
}

func TestNoteDoesNotUndoAReplacement(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		disk.commitWithCheckpoint(10, 10)
		replacement := newCheckpoint(2, 4, 2)
		disk.Log().PutCheckpoint(replacement)
		appendMessages(disk.Log(), 1, 10)
		require.Equal(t, "SyncCheckpoints before the sync", disk.Log().SyncCheckpoints(replacement.Listed), false)
		advanceTime(commitInterval)
		require.Equal(t, "SyncCheckpoints", disk.Log().SyncCheckpoints(replacement.Listed), true)
		disk.loseUnsyncedData()
		disk.Store = openStore(t, testDirectory, disk.options)
		require.Equal(t, "epoch", readCheckpoint(t, disk.Log(), 4).Epoch, 2)
	})
}

func TestCheckpointWithoutACommitIsSyncedAtOnce(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		checkpoint := newCheckpoint(1, 0, 3)
		disk.Log().PutCheckpoint(checkpoint)
		disk.Log().SyncCheckpoints(checkpoint.Listed)
		advanceTime(0)
		require.Equal(t, "SyncCheckpoints", disk.Log().SyncCheckpoints(checkpoint.Listed), true)
		appendMessages(disk.Log(), 1, 10)
		advanceTime(0)
		require.Equal(t, "SyncedEnd", disk.Log().SyncedEnd(), 1)
		disk.loseUnsyncedData()
		disk.Store = openStore(t, testDirectory, disk.options)
		require.Equal(t, "hash", readCheckpoint(t, disk.Log(), 2).Hash(), checkpoint.Hash())
	})
}

// The index has never been synced, so only the notes have the keys of the damaged records.
func TestDamagedSectorAfterAPowerFailureCostsNoKey(t *testing.T) {
	for _, count := range []int{1, 12} {
		for sector, isLast := 0, false; !isLast; sector++ {
			runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
				var messages []*message.Message
				for len(messages) < 60 {
					messages = append(messages, appendMessages(disk.Log(), count, 500)...)
					advanceTime(commitInterval)
				}
				// The last commit has no proof yet.
				lastCommit, err := disk.log.readRawIndex(disk.log.findSegment(0), disk.Log().End()-inbox.Position(count), 1)
				require.NoError(t, err)
				isLast = (sector+3)*sectorSize > int(lastCommit[0].offset)
				disk.loseUnsyncedData()
				disk.files.ModifyFile(disk.files.FindPaths(segmentSuffix)[0], func(data []byte) []byte {
					clear(data[sector*sectorSize:][:sectorSize])
					return data
				})
				disk.Store = openStore(t, testDirectory, disk.options)
				if unreadableCount := len(findUnreadable(t, disk.Store, messages)); unreadableCount == 0 || unreadableCount > 8 {
					t.Errorf("sector %d has made %d entries unreadable", sector, unreadableCount)
				}
				requireKeys(t, disk.Log(), messages)
			})
		}
	}
}

func TestCommitThatIsDamagedJustAfterItsSyncKeepsItsKeys(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		damaged := appendMessages(disk.Log(), 1, 100)[0]
		advanceTime(indexSyncDelay / 2)
		cursor := disk.EndCursor()
		disk.loseUnsyncedData()
		disk.files.ModifyFile(disk.files.FindPaths(segmentSuffix)[0], func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
		disk.Store = openStore(t, testDirectory, disk.options)
		var violation error
		if _, isLogged := findKey(t, disk.Log(), getKey(disk.Log(), damaged)); !isLogged {
			_, violation = disk.ResolveCursor(cursor)
			require.Error(t, violation, ErrUnknownCursor)
		}
		knownbug.ExpectFailure(t, "destroyed-entry-is-delivered-again", violation)
	})
}

// The first attempt has a note, so the second one puts the last record at another offset.
func TestIndexEntryOfAFailedCommitHidesNoRecord(t *testing.T) {
	for haltIndex := range 8 {
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			messages, _ := disk.commitWithCheckpoint(1, 100)
			disk.files.SetFault(func(called disktest.Operation, path string) error {
				if filepath.Ext(path) == indexSuffix && called != disktest.OperationRead {
					return syscall.ENOSPC // It writes half of the entries.
				}
				return nil
			})
			appended, _ := disk.commitWithCheckpoint(4, 100)
			messages = append(messages, appended...)
			disk.files.HaltAfter(haltIndex)
			advanceTime(2 * retryInterval)
			killStore(t, disk.Store, disk.files)
			disk.Store = openStore(t, testDirectory, disk.options)
			require.Equal(t, fmt.Sprint("unreadable count after ", haltIndex, " operations"), len(findUnreadable(t, disk.Store, messages[:disk.Log().End()])), 0)
		})
	}
}

func TestSearchSkipsNotesWithoutLeavingItsFastPath(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		for range 4 {
			disk.commitWithCheckpoint(5, 2000)
		}
		var batch recordBatch
		defer batch.files.CloseFiles()
		require.Equal(t, "readRecordBatch", disk.log.readRecordBatch(0, 20, &batch), true)
		require.Equal(t, "record count", len(batch.records), 20)
	})
}

func FuzzDecodeNote(f *testing.F) {
	encoded := note{kindIndexNote, 1, indexEntry{kind: kindMessage}.appendTo(nil, 8)}.appendTo(nil, 2, 7)
	f.Add(encoded[:len(encoded)-diskformat.ChecksumSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		data := diskformat.AppendChecksum(bytes.Clone(content), 0, 7)
		if decoded, size := decodeNote(data, 7); size > 0 {
			decoded.copyIndexEntries(segment{Seed: 7}, make([]indexEntry, 2))
			require.Equal(t, "size", len(decoded.appendTo(nil, 0, 7)), size)
		}
	})
}

func TestScheduleSyncPostponesOrAdvancesOneCommit(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		log := disk.Log()
		for _, delay := range []time.Duration{3 * commitInterval, commitInterval / 5} {
			log.ScheduleSync(delay)
			appendMessages(log, 1, 100)
			advanceTime(delay - time.Millisecond)
			require.Equal(t, "the unsynced entries before the delay", log.End()-log.SyncedEnd(), 1)
			advanceTime(2 * time.Millisecond)
			require.Equal(t, "the unsynced entries after the delay", log.End()-log.SyncedEnd(), 0)
		}
		appendMessages(log, 1, 100)
		advanceTime(commitInterval)
		require.Equal(t, "the unsynced entries after the interval", log.End()-log.SyncedEnd(), 0)
	})
}
