package inboxlog

import (
	"context"
	"maps"
	"os"
	"strings"
	"sync"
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

func TestInvalidCursorsAreRejected(t *testing.T) {
	deleted := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem()})
	foreign := deleted.EndCursor()
	require.NoError(t, deleted.Close())

	store := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem()})
	own := store.EndCursor()
	for text, expected := range map[string]error{
		foreign: ErrUnknownCursor, "0": ErrMalformedCursor, own + "A": ErrMalformedCursor,
		own[:20] + "_" + own[21:]: ErrMalformedCursor, own[:24] + "\n\n\n\n": ErrMalformedCursor,
	} {
		_, _, err := store.ReadEntries(text, 1)
		require.Error(t, err, expected)
		require.Error(t, store.WaitForEntries(t.Context(), text), expected)
	}
	require.NoError(t, store.Close())
}

func TestEpochListIsBounded(t *testing.T) {
	var epochs []epoch
	for end := range inbox.Position(2 * maxEpochCount) {
		epochs = appendEpoch(epochs, end)
	}
	require.Equal(t, "epoch count", len(epochs), maxEpochCount)
	require.Equal(t, "first position of the oldest epoch", epochs[0].First, maxEpochCount)
}

func TestWaitForEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files})
		files.FailOperation(disktest.OperationSync, syscall.EIO)
		appendMessages(store.Log(), 1, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Error(t, store.WaitForEntries(ctx, ""), context.DeadlineExceeded)
		require.Error(t, store.Err(), syscall.EIO)

		files.SetFault(nil)
		require.NoError(t, store.WaitForEntries(t.Context(), ""))
		require.Equal(t, "SyncedEnd", store.Log().SyncedEnd(), 1)

		result := make(chan error)
		go func() { result <- store.WaitForEntries(t.Context(), store.EndCursor()) }()
		synctest.Wait()
		require.NoError(t, store.Close())
		require.Error(t, <-result, ErrClosed)
	})
}

func TestSteadyLoadCostsOneCommitPerIntervalAndNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files})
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
		require.Equal(t, "count of syncs in 5 s", after[disktest.OperationSync]-before[disktest.OperationSync], 1+int(5*time.Second/commitInterval))
		require.Equal(t, "read count", after[disktest.OperationRead], before[disktest.OperationRead])

		advanceTime(progressInterval)
		idle := files.GetCounts()
		advanceTime(24 * time.Hour)
		require.Equal(t, "an idle log does no I/O", maps.Equal(files.GetCounts(), idle), true)

		killStore(t, store, files)
		store = openStore(t, testDirectory, Options{Files: files})
		require.Equal(t, "Progress", store.Log().StoredProgress().LogEnd, 1001)
		require.NoError(t, store.Close())
	})
}

func TestRetentionByAgeOnQuietLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files, RetentionAge: time.Hour})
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
		require.Equal(t, "Start after 59 minutes", log.Start(), 0)
		advanceClocks(2 * time.Minute)
		require.Equal(t, "Start after 61 minutes", log.Start(), 5)
		advanceClocks(30 * time.Minute)
		require.Equal(t, "Start after 91 minutes", log.Start(), 10)
		require.Equal(t, "segment count", len(files.FindPaths(segmentSuffix)), 0)
		requireKeys(t, log, messages)

		log.ForgetHoursBefore(2)
		synctest.Wait()
		require.Equal(t, "key file count", len(files.FindPaths(keyFileSuffix)), 0)
		require.NoError(t, store.Close())
	})
}

func TestStepOfTheHostClockRemovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{Files: disktest.NewFileSystem(), RetentionAge: time.Hour}
		for range 2 {
			store := openStore(t, testDirectory, options)
			appendMessages(store.Log(), 5, 100)
			advanceTime(48 * time.Hour)
			require.Equal(t, "Start", store.Log().Start(), 0)
			require.NoError(t, store.Close())
		}
	})
}

// The readers race with commits, key merges and retention on a real file system.
func TestConcurrentReadersNeitherSkipNorRepeat(t *testing.T) {
	const entryCount, retentionSize = 20_000, 1 << 20
	directory := t.TempDir()
	options := Options{RetentionSize: retentionSize, CommitInterval: time.Millisecond, TailSize: 10_000, keyFlushCount: 500}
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
	require.NoError(t, store.Close())

	store = openStore(t, directory, options)
	requireKeys(t, store.Log(), messages)
	require.NoError(t, store.Close())
}

func TestRetentionBySize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retentionSize = 4 << 20
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files, RetentionSize: retentionSize})
		messages := appendMessages(store.Log(), 2000, 4096)
		advanceTime(time.Second)
		require.Equal(t, "Start before SetRetention", store.Log().Start(), 0)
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
		require.NoError(t, store.Close())
	})
}

func TestBatchesLargerThanBufferAndSegment(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory, Options{})
	store.log.writerMutex.Lock()
	messages := appendMessages(store.Log(), 1000, 4096)
	messages = append(messages, appendMessages(store.Log(), maxSegmentEntryCount, 1)...)
	store.log.writerMutex.Unlock()
	require.NoError(t, store.Close())
	require.NoError(t, os.Remove(store.log.getPath(segment{}.getName(indexSuffix))))

	store = openStore(t, directory, Options{})
	require.Equal(t, "unreadable count", len(findUnreadable(t, store, messages)), 0)
	requireKeys(t, store.Log(), messages)
	require.NoError(t, store.Close())
}
