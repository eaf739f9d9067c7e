package inboxlog

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/disktest"
)

// readFault fails the reads of the files with one of suffixes, or of all files if there is none.
type readFault struct {
	errno    syscall.Errno
	suffixes []string
}

var readFaults = map[string]readFault{
	"device":    {errno: syscall.EIO},
	"bad pages": {syscall.EIO, []string{segmentSuffix, indexSuffix, keyFileSuffix}},
	"memory":    {errno: syscall.ENOMEM},
}

// faultyDisk is a store on a file system whose reads fail on demand.
type faultyDisk struct {
	*Store
	t       *testing.T
	files   *disktest.FileSystem
	options Options
}

const operationReadAt disktest.Operation = "read at"

func runOnFaultyDisk(t *testing.T, options Options, run func(*testing.T, *faultyDisk)) {
	synctest.Test(t, func(t *testing.T) {
		disk := &faultyDisk{t: t, files: disktest.NewFileSystem(), options: options}
		disk.options.Network, disk.options.TailSize = testNetwork, 1
		disk.options.Files = &hookedFileSystem{disk.files, func(path string, _ int64) error {
			return disk.files.RunOperation(operationReadAt, path, func() error { return nil })
		}}
		disk.Store = openStore(t, testDirectory, disk.options)
		defer func() { _ = disk.Close() }()
		run(t, disk)
	})
}

func runWithEachReadFault(t *testing.T, options Options, run func(*testing.T, *faultyDisk, readFault)) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			runOnFaultyDisk(t, options, func(t *testing.T, disk *faultyDisk) { run(t, disk, fault) })
		})
	}
}

func (disk *faultyDisk) startFault(fault readFault) {
	disk.files.SetFault(func(called disktest.Operation, path string) error {
		if called == operationReadAt && (fault.suffixes == nil || slices.Contains(fault.suffixes, filepath.Ext(path))) {
			return fault.errno
		}
		return nil
	})
}

// markUnmatched makes the next entries count as those of an earlier release.
func (disk *faultyDisk) markUnmatched() {
	disk.Log().SetProgress(&inbox.Progress{Migrated: inbox.Migrated{LogEnd: 1 << 20}}, true)
	advanceTime(time.Second)
}

func (disk *faultyDisk) reopenStore() {
	disk.files.SetFault(nil)
	advanceTime(time.Minute)
	require.NoError(disk.t, disk.Close())
	disk.Store = openStore(disk.t, testDirectory, disk.options)
	advanceTime(time.Second)
}

func TestReadOutageHidesNoEntryAfterwards(t *testing.T) {
	runWithEachReadFault(t, Options{}, func(t *testing.T, disk *faultyDisk, fault readFault) {
		messages := appendMessages(disk.Log(), 200, 10)
		disk.reopenStore()
		disk.startFault(fault)
		if entries, _, err := disk.ReadEntries("", 1); fault.suffixes == nil && !errors.Is(err, fault.errno) {
			t.Errorf("ReadEntries returned %+v, %v; expected %v", entries, err, fault.errno)
		}
		_, _ = disk.Log().ReadMessage(0)
		advanceTime(time.Minute)
		disk.files.SetFault(nil)
		_, _ = disk.Log().ReadMessage(0) // may return the failure
		requireSameMessage(t, readMessage(t, disk.Log(), 0), messages[0])
		require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
	})
}

func TestIntactRecordsThatTheIndexListsAsLostAreRecovered(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		messages := appendMessages(disk.Log(), 20, 10)
		disk.reopenStore()
		listed, entries := disk.log.locateSpan(0, 1).segment, make([]indexEntry, len(messages))
		disk.log.markLostEntries(listed, entries)
		require.NoError(t, disk.log.rewriteIndex(listed, entries))
		disk.reopenStore()
		require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
		requireKeys(t, disk.Log(), messages)
	})
}

func TestRecoveryTruncatesNothingThatItCannotRead(t *testing.T) {
	runWithEachReadFault(t, Options{}, func(t *testing.T, disk *faultyDisk, fault readFault) {
		messages := appendMessages(disk.Log(), 4, 10)
		advanceTime(time.Second)
		killStore(t, disk.Store, disk.files)
		disk.startFault(fault)
		opened, err := Open(testDirectory, disk.options)
		if err == nil {
			require.NoError(t, opened.Close())
		}
		require.Error(t, err, fault.errno)
		disk.reopenStore()
		require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
	})
}

// A power loss can tear the sector that is being written.
func TestUnreadableEndOfOneFilePreventsNoStart(t *testing.T) {
	for _, suffix := range []string{segmentSuffix, indexSuffix} {
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			messages := appendMessages(disk.Log(), 4, 10)
			advanceTime(time.Second)
			killStore(t, disk.Store, disk.files)
			disk.files.ModifyFile(disk.files.FindPaths(segmentSuffix)[0], func(data []byte) []byte { return append(data, make([]byte, 5000)...) })
			disk.startFault(readFault{syscall.EIO, []string{suffix}})
			disk.Store = openStore(t, testDirectory, disk.options)
			require.Equal(t, "End", disk.Log().End(), 4)
			requireKeys(t, disk.Log(), messages)
			messages = append(messages, appendMessages(disk.Log(), 2, 10)...)
			disk.reopenStore()
			require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 0)
		})
	}
}

func TestNoEntryIsSyncedBeforeTheSerialOfItsRoster(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), 1, 10)
		advanceTime(time.Second)
		disk.files.SetFault(func(_ disktest.Operation, path string) error {
			if strings.Contains(path, manifestName) {
				return syscall.ENOSPC
			}
			return nil
		})
		disk.Log().SetProgress(&inbox.Progress{LogEnd: 1, RosterSerial: 7}, true)
		appendMessages(disk.Log(), 1, 10)
		advanceTime(time.Minute)
		killStore(t, disk.Store, disk.files)
		disk.Store = openStore(t, testDirectory, disk.options)
		require.Equal(t, "End without the serial", disk.Log().End(), 1)

		appendMessages(disk.Log(), 1, 10)
		disk.Log().SetProgress(&inbox.Progress{LogEnd: 1 << 20, RosterSerial: 7}, true) // It never becomes storable.
		appendMessages(disk.Log(), 1, 10)
		advanceTime(time.Minute)
		killStore(t, disk.Store, disk.files)
		disk.Store = openStore(t, testDirectory, disk.options)
		require.Equal(t, "End", disk.Log().End(), 3)
		require.Equal(t, "RosterSerial", disk.Log().StoredProgress().RosterSerial, 7)
	})
}

func TestUnreadableKeyFileLosesNoKey(t *testing.T) {
	runWithEachReadFault(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk, fault readFault) {
		messages := appendMessages(disk.Log(), 20, 10)
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		disk.reopenStore()
		require.Equal(t, "start", disk.Log().Start(), 20)

		disk.startFault(fault)
		for range 60 {
			if _, isLogged, err := disk.Log().Find(getKey(disk.Log(), messages[0])); err == nil && !isLogged && disk.Log().FirstIndexedHour() <= messages[0].Hour() {
				t.Errorf("Find reports a delivered message as absent")
				break
			}
			advanceTime(time.Second)
		}
		disk.reopenStore()

		disk.startFault(fault)
		messages = append(messages, appendMessages(disk.Log(), 20, 10)...)
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		advanceTime(time.Minute)
		disk.reopenStore()
		require.Equal(t, "start", disk.Log().Start(), 40)
		requireKeys(t, disk.Log(), messages)
	})
}

func TestKeyFileWithBadPageIsRebuiltFromTheIndexes(t *testing.T) {
	runOnFaultyDisk(t, Options{keyFlushCount: 8}, func(t *testing.T, disk *faultyDisk) {
		messages := appendMessages(disk.Log(), 20, 10)
		disk.reopenStore()
		badPath := disk.files.FindPaths(keyFileSuffix)[0]
		disk.files.SetFault(func(called disktest.Operation, path string) error {
			if called == operationReadAt && path == badPath {
				return syscall.EIO
			}
			return nil
		})
		requireKeys(t, disk.Log(), messages)
		advanceTime(time.Minute)
		require.Equal(t, "presence of the unreadable file", slices.Contains(disk.files.FindPaths(keyFileSuffix), badPath), false)
		disk.reopenStore()
		requireKeys(t, disk.Log(), messages)
	})
}

// appendAndRemoveMessages returns messages whose keys are only in the key file at path.
func (disk *faultyDisk) appendAndRemoveMessages(count int) (messages []*message.Message, path string) {
	messages = appendMessages(disk.Log(), count, 10)
	allowRetention(disk.Log(), clock.Network(2*time.Hour))
	disk.reopenStore()
	require.Equal(disk.t, "start", int(disk.Log().Start()), count)
	return messages, disk.files.FindPaths(keyFileSuffix)[0]
}

func TestParityRestoresOneBlockOfRemovedKeys(t *testing.T) {
	for _, isUnreadable := range []bool{false, true} {
		runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
			messages, badPath := disk.appendAndRemoveMessages(1200)
			disk.files.ModifyFile(badPath, func(data []byte) []byte {
				data[getBlockOffset(1)] ^= 1
				return data
			})
			disk.options.Files = &hookedFileSystem{disk.files, func(path string, offset int64) error {
				if isUnreadable && path == badPath && offset == getBlockOffset(1) {
					return syscall.EIO
				}
				return nil
			}}
			disk.reopenStore()
			advanceTime(time.Minute)
			requireKeys(t, disk.Log(), messages)
		})
	}
}

func TestUnreadableKeyFileOfUnmatchedEntriesBlocksLookupsOnlyUntilItIsDeleted(t *testing.T) {
	for _, failed := range []disktest.Operation{disktest.OperationOpen, operationReadAt} {
		runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
			disk.markUnmatched()
			_, badPath := disk.appendAndRemoveMessages(20)
			require.NoError(t, disk.Close())
			disk.files.SetFault(func(called disktest.Operation, path string) error {
				if called == failed && path == badPath && (failed == operationReadAt || disk.files.Cached[path] != nil) {
					return syscall.EIO
				}
				return nil
			})
			disk.Store = openStore(t, testDirectory, disk.options)
			key := getKey(disk.Log(), newMessage(100, 1, 10))
			_, err := disk.log.searchKeyFiles(key)
			require.Error(t, err, syscall.EIO)
			require.NoError(t, disk.files.Remove(badPath))
			_, isLogged := findKey(t, disk.Log(), key)
			require.Equal(t, "isLogged", isLogged, false)
		})
	}
}

func TestSlowSyncsAreNoFailure(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), 1, 10)
		advanceTime(time.Second)
		disk.files.SetFault(func(called disktest.Operation, _ string) error {
			if called == disktest.OperationSync {
				time.Sleep(4 * time.Second)
			}
			return nil
		})
		appendMessages(disk.Log(), 1, 10)
		advanceTime(7 * time.Second)
		require.NoError(t, disk.Err())
	})
}

func TestKeyFileIsRepairedBeforeItsIndexesAreRemoved(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour, keyFlushCount: 8}, func(t *testing.T, disk *faultyDisk) {
		messages := appendMessages(disk.Log(), 20, 10)
		disk.reopenStore()
		disk.files.ModifyFile(disk.files.FindPaths(keyFileSuffix)[0], func(data []byte) []byte {
			data[keyBlockSize] ^= 1
			return data[:len(data)-keyBlockSize] // without the parity, as in version 1
		})
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		disk.reopenStore()
		require.Equal(t, "start", disk.Log().Start(), 20)
		requireKeys(t, disk.Log(), messages)
	})
}

func TestFailedReadOfAReaderIsReported(t *testing.T) {
	for failed, errno := range map[disktest.Operation]error{disktest.OperationOpen: syscall.EMFILE, operationReadAt: syscall.EIO} {
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			appendMessages(disk.Log(), 3, 10)
			advanceTime(time.Second)
			disk.files.FailOperation(failed, errno)
			time.AfterFunc(5*time.Second, func() { disk.files.SetFault(nil) })
			_, _, _ = disk.ReadEntries("", 1)
			require.Error(t, disk.ReadErr(), errno)
		})
	}
}

func TestBlockedCommitCountsAsFailing(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), 1, 10)
		advanceTime(time.Second)
		resumed := make(chan struct{})
		disk.files.SetFault(func(disktest.Operation, string) error { <-resumed; return nil })
		appendMessages(disk.Log(), 1, 10)
		advanceTime(10 * time.Second)
		isFailing, err := disk.Log().IsSyncFailing(), disk.Err()
		close(resumed)
		if !isFailing || err == nil {
			t.Errorf("IsSyncFailing is %t and Err is %v; expected true and an error", isFailing, err)
		}
		advanceTime(10 * time.Second)
		require.NoError(t, disk.Err())
	})
}

func TestDamagedLastCommitIsNoTornTail(t *testing.T) {
	for seed := range uint64(20) {
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			messages := appendMessages(disk.Log(), 3, 100)
			advanceTime(time.Second)
			killStore(t, disk.Store, disk.files)
			disk.files.LosePower(seed)
			disk.files.ModifyFile(disk.files.FindPaths(segmentSuffix)[0], func(data []byte) []byte {
				data[len(data)-1] ^= 1
				return data
			})
			disk.reopenStore()
			require.Equal(t, "unreadable count", len(findUnreadable(t, disk.Store, messages)), 1)
			requireKeys(t, disk.Log(), messages)
		})
	}
}

func TestUnreadableKeyFileRaisesFirstIndexedHourBeforeItAnswers(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		messages, _ := disk.appendAndRemoveMessages(20)
		disk.startFault(readFaults["bad pages"])
		_, isLogged := findKey(t, disk.Log(), getKey(disk.Log(), messages[0]))
		require.Equal(t, "isLogged", isLogged, false)
		require.Equal(t, "FirstIndexedHour", disk.Log().FirstIndexedHour(), 2)
		disk.reopenStore()
		require.Equal(t, "FirstIndexedHour after a restart", disk.Log().FirstIndexedHour(), 2)
		requireKeys(t, disk.Log(), messages)
	})
}

func TestUnreadableKeyFileBlocksNoSearchOfAllHours(t *testing.T) {
	for _, failed := range []disktest.Operation{disktest.OperationOpen, operationReadAt} {
		runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
			_, badPath := disk.appendAndRemoveMessages(1200)
			later := newMessage(5000, 2, 10)
			disk.Log().AppendMessage(later, 0)
			require.NoError(t, disk.Close())
			disk.files.SetFault(func(called disktest.Operation, path string) error {
				if called == failed && path == badPath {
					return syscall.EIO
				}
				return nil
			})
			disk.Store = openStore(t, testDirectory, disk.options)
			for searched, isExpected := range map[*message.Message]bool{later: true, newMessage(5001, 2, 10): false} {
				var found inbox.LoggedVersion
				completeRead(t, func() (err error) {
					found, err = disk.Log().FindVersion(getKey(disk.Log(), searched).Short, 0)
					return err
				})
				require.Equal(t, "IsLogged", found.IsLogged, isExpected)
			}
			require.Equal(t, "FirstIndexedHour", disk.Log().FirstIndexedHour(), 2)
		})
	}
}
