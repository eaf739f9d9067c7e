package inboxlog

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

// hookedFileSystem calls beforeRead, which may sleep or fail the read.
type hookedFileSystem struct {
	diskio.FileSystem
	beforeRead func(path string, offset int64) error
}

type hookedFile struct {
	diskio.File
	files *hookedFileSystem
	path  string
}

func (files *hookedFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.FileSystem.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return hookedFile{opened, files, path}, nil
}

func (opened hookedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := opened.files.beforeRead(opened.path, offset); err != nil {
		return 0, err
	}
	return opened.File.ReadAt(buffer, offset)
}

const coldEntryCount = 2000

// openColdLog returns a store whose messages are in segments and key files, and not in memory.
func openColdLog(t *testing.T, files diskio.FileSystem) (*Store, []*message.Message) {
	options := Options{Files: files, TailSize: 1, keyFlushCount: 8}
	store := openStore(t, testDirectory, options)
	messages := appendMessages(store.Log(), coldEntryCount, 100)
	advanceTime(time.Second)
	require.NoError(t, store.Close())
	store = openStore(t, testDirectory, options)
	advanceTime(time.Second)
	return store, messages
}

// readInEveryWay returns the errors of all three reads, and checks the other results.
func readInEveryWay(t *testing.T, log inbox.Log, position inbox.Position, expected *message.Message) []error {
	found, isLogged, findErr := log.Find(getKey(log, expected))
	if findErr == nil && (!isLogged || found != position) {
		t.Fatalf("Find returned %d, %t; expected position %d", found, isLogged, position)
	}
	stored, messageErr := log.ReadMessage(position)
	if messageErr == nil {
		requireSameMessage(t, stored, expected)
	}
	var fingerprints [1]message.Fingerprint
	_, fingerprintErr := log.ReadFingerprints(position, fingerprints[:])
	if fingerprintErr == nil {
		require.Equal(t, "fingerprint", fingerprints[0], expected.Fingerprint())
	}
	return []error{findErr, messageErr, fingerprintErr}
}

func TestTransientErrorIsNotAnAbsentMessage(t *testing.T) {
	for failed, errno := range map[disktest.Operation]error{disktest.OperationOpen: syscall.EMFILE, disktest.OperationRead: syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			files := disktest.NewFileSystem()
			store, messages := openColdLog(t, files)
			files.FailOperation(failed, errno)
			for range diskio.DamageTimeout/time.Second - 2 {
				// Key files stay open, so Find does not notice EMFILE.
				for _, err := range readInEveryWay(t, store.Log(), 700, messages[700])[1:] {
					require.Equal(t, "presence of an error", err != nil, true)
				}
				advanceTime(time.Second)
			}
			files.SetFault(nil)
			advanceTime(2 * time.Second)
			require.NoError(t, errors.Join(readInEveryWay(t, store.Log(), 700, messages[700])...))
			require.Equal(t, "unreadable count", len(findUnreadable(t, store, messages)), 0)
			require.NoError(t, store.Close())
		})
	}
}

func TestFailedReadIsReportedUntilReadsHaveStoppedFailing(t *testing.T) {
	for _, errno := range []error{syscall.EMFILE, syscall.EACCES} {
		synctest.Test(t, func(t *testing.T) {
			files := disktest.NewFileSystem()
			store, messages := openColdLog(t, files)
			readMessage(t, store.Log(), 0)
			require.NoError(t, store.ReadErr())
			files.FailOperation(disktest.OperationOpen, errno)
			readInEveryWay(t, store.Log(), 700, messages[700])
			files.SetFault(nil)
			readMessage(t, store.Log(), 1500)
			advanceTime(diskio.ReadErrorLifetime - time.Second)
			require.Equal(t, "presence of the errno", errors.Is(store.ReadErr(), errno), true)
			advanceTime(2 * time.Second)
			require.NoError(t, store.ReadErr())
			require.NoError(t, store.Close())
		})
	}
}

func TestSlowDiskDoesNotStallTheCore(t *testing.T) {
	for _, latency := range []time.Duration{100 * time.Microsecond, 10 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var isSlow atomic.Bool
			files := disktest.NewFileSystem()
			store, messages := openColdLog(t, &hookedFileSystem{files, func(string, int64) error {
				if isSlow.Load() {
					time.Sleep(latency)
				}
				return nil
			}})
			// The first read of the index also rebuilds and syncs it.
			files.ModifyFile(files.FindPaths(indexSuffix)[0], func(data []byte) []byte { return data[:diskformat.HeaderSize] })
			isSlow.Store(true)
			const batchCount = 250
			for next := 0; next < coldEntryCount; time.Sleep(max(latency, 25*time.Millisecond)) {
				start, isComplete := time.Now(), true
				for position := next; position < min(next+batchCount, coldEntryCount); position++ {
					err := errors.Join(readInEveryWay(t, store.Log(), inbox.Position(position), messages[position])...)
					if isComplete = isComplete && err == nil; !isComplete {
						break
					}
					next++
				}
				if elapsed := time.Since(start); elapsed > 25*time.Millisecond {
					t.Fatalf("with reads of %v, one event took %v; expected at most 25 ms", latency, elapsed)
				}
			}
			require.NoError(t, store.Close())
		})
	}
}

func TestCachedLookupDoesNotHideALaterAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := openColdLog(t, disktest.NewFileSystem())
		log := store.Log()
		// The filter passes about 3% of these keys on to a read.
		for serial := coldEntryCount; serial < 2*coldEntryCount; serial++ {
			_, isLogged := findKey(t, log, getKey(log, newMessage(serial, 1, 100)))
			require.Equal(t, "isLogged before the append", isLogged, false)
		}
		appended := appendMessages(log, coldEntryCount, 100)
		advanceTime(time.Second)
		for _, stored := range appended {
			_, isLogged := findKey(t, log, getKey(log, stored))
			require.Equal(t, "isLogged after the append", isLogged, true)
		}
		require.NoError(t, store.Close())
	})
}

// The core repeats a slow lookup at its next tick, and would never get a result that is evicted before.
func TestOffersOfOldMessagesEvictNoOtherLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		store, messages := openColdLog(t, &hookedFileSystem{disktest.NewFileSystem(), func(string, int64) error {
			readCount.Add(1)
			return nil
		}})
		log := store.Log()
		needed := getKey(log, messages[0])
		findKey(t, log, needed)
		for _, offered := range messages[1:] {
			_, _, _ = log.FindOffered(getKey(log, offered))
			for other := range message.ShortID(20) { // The filter passes some of these on to a read.
				_, _, _ = log.FindOffered(message.Key{Hour: needed.Hour, Short: getKey(log, offered).Short * (2*other + 3)})
			}
		}
		advanceTime(time.Second)
		previousCount := readCount.Load()
		findKey(t, log, needed)
		require.Equal(t, "count of further reads", readCount.Load()-previousCount, 0)
		require.NoError(t, store.Close())
	})
}
