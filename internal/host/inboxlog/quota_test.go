package inboxlog

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

// quotaFileSystem writes as much as fits into capacity bytes.
type quotaFileSystem struct {
	*disktest.FileSystem
	capacity int64
}

type quotaFile struct {
	diskio.File
	files quotaFileSystem
}

func (files quotaFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.FileSystem.OpenFile(path, flag, mode)
	return quotaFile{opened, files}, err
}

func (files quotaFileSystem) getFreeSize() int64 {
	files.Mutex.Lock()
	defer files.Mutex.Unlock()
	size := files.capacity
	for _, node := range files.Cached {
		size -= int64(len(node.Cached))
	}
	return size
}

func (opened quotaFile) WriteAt(data []byte, offset int64) (int, error) {
	size, _ := opened.GetSize() // no fault is set
	if limit := max(size+opened.files.getFreeSize()-offset, 0); int64(len(data)) > limit {
		count, _ := opened.File.WriteAt(data[:limit], min(offset, size))
		return count, syscall.ENOSPC
	}
	return opened.File.WriteAt(data, offset)
}

func TestBacklogThatExceedsTheDiskIsCommittedInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: quotaFileSystem{disktest.NewFileSystem(), 1 << 20}})
		messages := appendMessages(store.Log(), 1, 4096)
		advanceTime(time.Second)
		messages = append(messages, appendMessages(store.Log(), 600, 4096)...)
		advanceTime(time.Minute) // An entry that fits only at a later attempt restarts the retention of its segment.
		for index := range time.Duration(3) {
			allowRetention(store.Log(), clock.Network((2+index)*time.Hour))
			advanceTime(time.Minute)
			if stored := store.Log().StoredProgress(); int(stored.LogEnd) < len(messages) {
				require.Equal(t, "early key count", len(stored.EarlyKeys), int(stored.LogEnd))
			}
		}
		if syncedEnd := store.Log().SyncedEnd(); int(syncedEnd) != len(messages) {
			t.Errorf("%d of %d entries are synced", syncedEnd, len(messages))
		}
		requireKeys(t, store.Log(), messages)
		require.NoError(t, store.Close())
	})
}

func TestBacklogOfAFullDiskIsRetainedFromItsCommitOn(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		disk.files.SetFault(func(disktest.Operation, string) error { return syscall.ENOSPC })
		appendMessages(disk.Log(), 3, 10)
		advanceTime(time.Minute)
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		disk.files.SetFault(nil)
		advanceTime(time.Minute)
		require.Equal(t, "Start after the commit", disk.Log().Start(), 0)
		allowRetention(disk.Log(), clock.Network(3*time.Hour))
		advanceTime(time.Minute)
		require.Equal(t, "Start an hour later", disk.Log().Start(), 3)
	})
}

func TestBacklogOfAHangingDiskIsRetainedFromItsCommitOn(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		resumed := make(chan struct{})
		advanceTime(time.Minute)
		disk.files.SetFault(func(_ disktest.Operation, path string) error {
			if filepath.Ext(path) == segmentSuffix {
				<-resumed
			}
			return nil
		})
		appendMessages(disk.Log(), 3, 10)
		time.Sleep(time.Minute)
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		close(resumed)
		advanceTime(time.Minute)
		require.Equal(t, "Start after the commit", disk.Log().Start(), 0)
	})
}

func newAmendment(t *testing.T, serial int) *message.Message {
	trailer := slices.Concat([]byte{message.FrameKindRetraction}, make([]byte, message.FrameTrailerSize-len(message.FrameMagic)), []byte(message.FrameMagic))
	amendment, err := message.ParseTrusted(testNetwork, slices.Concat(newMessage(serial, 1, 3900).Bytes(), trailer))
	require.NoError(t, err)
	return amendment
}

func TestBacklogOfAmendmentsThatExceedsTheDiskLeavesRoomForTheArchive(t *testing.T) {
	for _, capacity := range []int64{5 << 19, 3 << 20, 7 << 19} {
		synctest.Test(t, func(t *testing.T) {
			store := openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: quotaFileSystem{disktest.NewFileSystem(), capacity}})
			defer func() { _ = store.Close() }()
			const amendmentCount = 280
			var amendments []Entry
			store.SetArchiver(func(_ context.Context, first, end inbox.Position) ([]inbox.Position, error) {
				for position := first; position < min(end, amendmentCount); position += 64 {
					store.WriteChunk(ChunkNumber(position), amendments[position:min(position+64, end, amendmentCount)])
				}
				return nil, nil
			})
			store.log.reserveMutex.Lock() // One commit gets the whole backlog.
			for index := range amendmentCount {
				amendments = append(amendments, Entry{Message: newAmendment(t, index)})
				store.Log().AppendMessage(amendments[index].Message, 0)
			}
			appendMessages(store.Log(), 720, 4096)
			store.log.reserveMutex.Unlock()
			for index := range time.Duration(20) {
				advanceTime(time.Minute)
				allowRetention(store.Log(), clock.Network((2+index)*time.Hour))
			}
			require.Equal(t, "SyncedEnd", store.Log().SyncedEnd(), store.Log().End())
		})
	}
}

// An earlier release's reserve has no room for the archive.
func TestRetentionWithAShortReserveArchivesOneSegmentAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := quotaFileSystem{disktest.NewFileSystem(), 8 << 20}
		options := Options{RetentionAge: time.Hour, Files: files}
		store := openStore(t, testDirectory, options)
		amendments := map[inbox.Position]Entry{}
		for range 10 {
			for range 10 {
				amendment := newAmendment(t, int(store.Log().End()))
				amendments[store.Log().End()] = Entry{Message: amendment}
				store.Log().AppendMessage(amendment, 0)
			}
			appendMessages(store.Log(), 30, 4096)
			advanceTime(5 * time.Minute)
		}
		require.NoError(t, store.Close())
		files.ModifyFile(store.log.getPath(reserveName), func(data []byte) []byte { return data[:2*reserveStepSize] })
		require.NoError(t, diskio.ReplaceFile(files, "other program", make([]byte, files.getFreeSize()), diskio.FileMode))
		store = openStore(t, testDirectory, options)
		defer func() { _ = store.Close() }()
		store.SetArchiver(func(_ context.Context, first, end inbox.Position) ([]inbox.Position, error) {
			var chunk []Entry
			for position := first; position < end; position++ {
				if amendment, exists := amendments[position]; exists {
					chunk = append(chunk, amendment)
				}
			}
			store.WriteChunk(ChunkNumber(first), chunk)
			return nil, nil
		})
		allowRetention(store.Log(), clock.Network(2*time.Hour))
		advanceTime(2 * time.Minute)
		require.Equal(t, "Start", store.Log().Start(), store.Log().End())
	})
}

// openArchivingStore returns a store whose archive gets amendmentCount amendments from a full disk's log, which has those and 1,500 other messages.
func openArchivingStore(t *testing.T, files quotaFileSystem, amendmentCount int) *Store {
	store := openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: files})
	var amendments []Entry
	for index := range amendmentCount {
		amendment := newAmendment(t, index)
		store.Log().AppendMessage(amendment, 0)
		amendments = append(amendments, Entry{Message: amendment})
	}
	appendMessages(store.Log(), 1500, 4096)
	advanceTime(time.Minute)
	require.NoError(t, store.Close())
	store = openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: files})
	store.SetArchiver(func(context.Context, inbox.Position, inbox.Position) ([]inbox.Position, error) {
		store.WriteChunk(0, amendments)
		return nil, nil
	})
	require.NoError(t, diskio.ReplaceFile(files, "other program", make([]byte, files.getFreeSize()), diskio.FileMode))
	return store
}

func TestRetentionFreesAFullDiskOnlyAfterItHasArchivedTheAmendments(t *testing.T) {
	for _, amendmentCount := range []int{64, 1000} { // A full chunk, and a flood.
		synctest.Test(t, func(t *testing.T) {
			files := quotaFileSystem{disktest.NewFileSystem(), 24 << 20}
			store := openArchivingStore(t, files, amendmentCount)
			defer func() { require.NoError(t, store.Close()) }()
			var isArchivedFirst atomic.Bool
			files.SetFault(func(called disktest.Operation, path string) error {
				if called == disktest.OperationRemove && filepath.Ext(path) == segmentSuffix {
					isArchivedFirst.Store(files.Cached[store.log.getArchivePath("0")] != nil)
				}
				return nil
			})
			allowRetention(store.Log(), clock.Network(1_000_000*time.Hour))
			advanceTime(time.Minute)
			require.Equal(t, "Start", store.Log().Start(), store.Log().End())
			require.Equal(t, "the chunk precedes the deletion", isArchivedFirst.Load(), true)
		})
	}
}

func TestRetentionAwaitsTheArchiveIfAnotherProgramTakesTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := quotaFileSystem{disktest.NewFileSystem(), 24 << 20}
		store := openArchivingStore(t, files, 1000)
		defer func() { require.NoError(t, store.Close()) }()
		files.SetFault(func(_ disktest.Operation, path string) error {
			if strings.Contains(path, archiveDirectoryName) {
				return syscall.ENOSPC
			}
			return nil
		})
		allowRetention(store.Log(), clock.Network(1_000_000*time.Hour))
		advanceTime(time.Minute)
		start := store.Log().Start()
		files.SetFault(nil)
		advanceTime(time.Minute)
		require.Equal(t, "Start while the archive is unwritable", start, 0)
		require.Equal(t, "Start afterwards", store.Log().Start(), store.Log().End())
	})
}

func TestReserveOfASmallLogHoldsTheLastChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, chunk := quotaFileSystem{disktest.NewFileSystem(), 2 << 20}, slices.Repeat([]Entry{{Message: newMessage(0, 1, 4096)}}, 60)
		store := openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: files})
		store.WriteChunk(0, chunk[1:])
		require.NoError(t, store.Close())
		store = openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: files})
		store.SetArchiver(func(context.Context, inbox.Position, inbox.Position) ([]inbox.Position, error) {
			store.WriteChunk(0, chunk)
			return nil, nil
		})
		appendMessages(store.Log(), 10, 4096)
		advanceTime(time.Minute)
		require.NoError(t, diskio.ReplaceFile(files, "other program", make([]byte, files.getFreeSize()), diskio.FileMode))
		allowRetention(store.Log(), clock.Network(1_000_000*time.Hour))
		advanceTime(time.Minute)
		start := store.Log().Start()
		require.NoError(t, store.Close())
		require.Equal(t, "Start", start, 10)
	})
}

// inodeFileSystem holds at most maxFileCount files.
type inodeFileSystem struct {
	*disktest.FileSystem
	maxFileCount *atomic.Int64
}

func (files inodeFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	files.Mutex.Lock()
	isRefused := flag&os.O_CREATE != 0 && files.Cached[path] == nil && int64(len(files.Cached)) >= files.maxFileCount.Load()
	files.Mutex.Unlock()
	if isRefused {
		return nil, syscall.ENOSPC
	}
	return files.FileSystem.OpenFile(path, flag, mode)
}

func TestRetentionWorksWithoutAFreeInode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := inodeFileSystem{disktest.NewFileSystem(), new(atomic.Int64)}
		files.maxFileCount.Store(1000)
		store := openStore(t, testDirectory, Options{RetentionAge: time.Hour, Files: files})
		defer func() { _ = store.Close() }()
		appendMessages(store.Log(), 10, 10)
		advanceTime(time.Minute)
		files.maxFileCount.Store(int64(len(files.Cached)))
		allowRetention(store.Log(), clock.Network(2*time.Hour))
		advanceTime(time.Minute)
		require.Equal(t, "segment count", len(files.FindPaths(segmentSuffix)), 0)
	})
}

func TestReserveHoldsTheAmendmentsThatPrecedeACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := quotaFileSystem{disktest.NewFileSystem(), 8 << 20}
		options := Options{RetentionAge: time.Hour, Files: files}
		store := openStore(t, testDirectory, options)
		var amendments []Entry
		for index := range 300 {
			amendments = append(amendments, Entry{Message: newAmendment(t, index)})
			store.Log().AppendMessage(amendments[index].Message, 0)
		}
		appendMessages(store.Log(), 10, 4096)
		advanceTime(time.Second)
		expectedSize := store.log.root.segments[0].AmendmentSize
		killStore(t, store, files.FileSystem)
		store = openStore(t, testDirectory, options)
		defer func() { _ = store.Close() }()
		recoveredSize := store.log.root.segments[0].AmendmentSize
		store.SetArchiver(func(context.Context, inbox.Position, inbox.Position) ([]inbox.Position, error) {
			store.WriteChunk(0, amendments)
			return nil, nil
		})
		appendMessages(store.Log(), 3000, 4096) // This fills the disk.
		advanceTime(time.Minute)
		allowRetention(store.Log(), clock.Network(2*time.Hour))
		advanceTime(time.Minute)
		require.Equal(t, "retention has removed the amendments", store.Log().Start() >= 300, true)
		require.Equal(t, "AmendmentSize after the crash", recoveredSize, expectedSize)
	})
}
