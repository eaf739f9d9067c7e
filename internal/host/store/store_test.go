package store

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

func requireError(t failer, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v; expected %v", actual, expected)
	}
}

func TestOpenGuardsDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "data")
	store := openStore(t, directory, Options{})
	info, err := os.Stat(directory)
	requireNoError(t, err)
	if runtime.GOOS != "windows" {
		requireEqual(t, "directory mode", info.Mode().Perm(), diskio.DirectoryMode)
	}
	_, err = Open(directory, Options{Network: testNetwork})
	requireError(t, err, diskio.ErrLocked)
	requireNoError(t, store.Close())

	_, err = Open(directory, Options{Network: keys.NetworkID{2}})
	requireError(t, err, diskformat.ErrWrongNetwork)
	requireNoError(t, openStore(t, directory, Options{}).Close())
}

func TestInvalidCursorsAreRejected(t *testing.T) {
	deleted := openStore(t, testDirectory, Options{files: disktest.NewFileSystem()})
	foreign := deleted.EndCursor()
	requireNoError(t, deleted.Close())

	store := openStore(t, testDirectory, Options{files: disktest.NewFileSystem()})
	own := store.EndCursor()
	for text, expected := range map[string]error{
		foreign: ErrUnknownCursor, "0": ErrMalformedCursor, own + "A": ErrMalformedCursor,
		own[:20] + "_" + own[21:]: ErrMalformedCursor, own[:24] + "\n\n\n\n": ErrMalformedCursor,
	} {
		_, _, err := store.ReadEntries(text, 1)
		requireError(t, err, expected)
		requireError(t, store.WaitForEntries(t.Context(), text), expected)
	}
	requireNoError(t, store.Close())
}

func TestEpochListIsBounded(t *testing.T) {
	var epochs []epoch
	for end := range inbox.Position(2 * maxEpochCount) {
		epochs = appendEpoch(epochs, end)
	}
	requireEqual(t, "epoch count", len(epochs), maxEpochCount)
	requireEqual(t, "first position of the oldest epoch", epochs[0].First, maxEpochCount)
}

func TestWaitForEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files})
		files.FailOperation(disktest.OperationSync, syscall.EIO)
		appendMessages(store.Log(), 1, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requireError(t, store.WaitForEntries(ctx, ""), context.DeadlineExceeded)
		requireError(t, store.Err(), syscall.EIO)

		files.SetFault(nil)
		requireNoError(t, store.WaitForEntries(t.Context(), ""))
		requireEqual(t, "SyncedEnd", store.Log().SyncedEnd(), 1)

		result := make(chan error)
		go func() { result <- store.WaitForEntries(t.Context(), store.EndCursor()) }()
		synctest.Wait()
		requireNoError(t, store.Close())
		requireError(t, <-result, ErrClosed)
	})
}

func TestSteadyLoadCostsOneCommitPerIntervalAndNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files})
		log := store.Log()
		appendMessages(log, 1, 1)
		advanceTime(time.Second)
		before := files.GetCounts()
		for range 1000 {
			appended := appendMessages(log, 1, 4096)[0]
			log.SetProgress(&inbox.Progress{LogEnd: log.End()}, false)
			position, _ := findKey(t, log, getKey(log, appended))
			requireSameMessage(t, readMessage(t, log, position), appended)
			readFingerprints(t, log, position-min(position, 400), make([]message.Fingerprint, 400))
			advanceTime(5 * time.Millisecond)
		}
		after := files.GetCounts()
		requireEqual(t, "count of syncs in 5 s", after[disktest.OperationSync]-before[disktest.OperationSync], 1+int(5*time.Second/commitInterval))
		requireEqual(t, "read count", after[disktest.OperationRead], before[disktest.OperationRead])

		advanceTime(progressInterval)
		idle := files.GetCounts()
		advanceTime(24 * time.Hour)
		requireEqual(t, "an idle log does no I/O", maps.Equal(files.GetCounts(), idle), true)

		killStore(t, store, files)
		store = openStore(t, testDirectory, Options{files: files})
		requireEqual(t, "Progress", store.Log().StoredProgress().LogEnd, 1001)
		requireNoError(t, store.Close())
	})
}

func TestRetentionByAgeOnQuietLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files, RetentionAge: time.Hour})
		log := store.Log()
		var now clock.Network
		advanceClocks := func(duration time.Duration) {
			advanceTime(duration)
			now = now.Add(duration)
			allowRetention(log, now)
			synctest.Wait()
		}
		messages := appendMessages(log, 5, 100)
		advanceClocks(30 * time.Minute)
		for serial := 5; serial < 10; serial++ {
			messages = append(messages, newMessage(serial, 1, 100))
			log.AppendMessage(messages[serial], now)
		}
		advanceClocks(29 * time.Minute)
		requireEqual(t, "Start after 59 minutes", log.Start(), 0)
		advanceClocks(2 * time.Minute)
		requireEqual(t, "Start after 61 minutes", log.Start(), 5)
		advanceClocks(30 * time.Minute)
		requireEqual(t, "Start after 91 minutes", log.Start(), 10)
		requireEqual(t, "segment count", len(files.FindPaths(segmentSuffix)), 0)
		requireKeys(t, log, messages)

		log.ForgetHoursBefore(2)
		synctest.Wait()
		requireEqual(t, "key file count", len(files.FindPaths(keyFileSuffix)), 0)
		requireNoError(t, store.Close())
	})
}

func TestStepOfTheHostClockRemovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{files: disktest.NewFileSystem(), RetentionAge: time.Hour}
		for range 2 {
			store := openStore(t, testDirectory, options)
			appendMessages(store.Log(), 5, 100)
			advanceTime(48 * time.Hour)
			requireEqual(t, "Start", store.Log().Start(), 0)
			requireNoError(t, store.Close())
		}
	})
}

// The readers race with commits, key merges and retention on a real file system.
func TestConcurrentReadersNeitherSkipNorRepeat(t *testing.T) {
	const entryCount, retentionSize = 20_000, 1 << 20
	directory := t.TempDir()
	options := Options{RetentionSize: retentionSize, CommitInterval: time.Millisecond, tailSize: 10_000, keyFlushCount: 500}
	store := openStore(t, directory, options)
	var readers sync.WaitGroup
	for _, limit := range []int{1, 50, 5000} {
		readers.Go(func() {
			for after, position := "", 0; position < entryCount; {
				waitErr := store.WaitForEntries(t.Context(), after)
				entries, nextCursor, err := store.ReadEntries(after, limit)
				if err != nil || waitErr != nil || len(entries) == 0 {
					t.Errorf("read %d entries at position %d with errors %v and %v", len(entries), position, waitErr, err)
					return
				}
				for _, entry := range entries {
					if entry.Gap != nil && entry.Gap.Reason == GapRetention {
						position += int(entry.Gap.EntryCount)
					} else if position++; entry.Message == nil || entry.Message.ID() != newMessage(position-1, 1, 100).ID() {
						t.Errorf("position %d has the entry %+v", position-1, entry)
						return
					}
				}
				after = nextCursor
			}
		})
	}
	var messages []*message.Message
	for len(messages) < entryCount {
		messages = append(messages, appendMessages(store.Log(), 500, 100)...)
		allowRetention(store.Log(), 0)
		requireKeys(t, store.Log(), messages[:500])
	}
	readers.Wait()
	requireNoError(t, store.Close())

	store = openStore(t, directory, options)
	requireKeys(t, store.Log(), messages)
	requireNoError(t, store.Close())
}

func TestRetentionBySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retentionSize = 4 << 20
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files, RetentionSize: retentionSize})
		messages := appendMessages(store.Log(), 2000, 4096)
		advanceTime(time.Second)
		requireEqual(t, "Start before SetRetention", store.Log().Start(), 0)
		allowRetention(store.Log(), 0)
		advanceTime(time.Second)
		size := 0
		for path, node := range files.Clone().Cached {
			if strings.HasSuffix(path, segmentSuffix) || strings.HasSuffix(path, indexSuffix) {
				size += len(node.Cached)
			}
		}
		if size > retentionSize || size < retentionSize*7/8 {
			t.Errorf("the segments have %d bytes; expected just under %d", size, retentionSize)
		}
		requireKeys(t, store.Log(), messages)
		requireNoError(t, store.Close())
	})
}

func TestBatchesLargerThanBufferAndSegment(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory, Options{})
	store.log.writerMutex.Lock()
	messages := appendMessages(store.Log(), 1000, 4096)
	messages = append(messages, appendMessages(store.Log(), maxSegmentEntryCount, 1)...)
	store.log.writerMutex.Unlock()
	requireNoError(t, store.Close())
	requireNoError(t, os.Remove(store.log.getPath(segment{}.getName(indexSuffix))))

	store = openStore(t, directory, Options{})
	requireEqual(t, "unreadable count", len(findUnreadable(t, store, messages)), 0)
	requireKeys(t, store.Log(), messages)
	requireNoError(t, store.Close())
}
