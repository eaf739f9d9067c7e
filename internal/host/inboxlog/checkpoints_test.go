package inboxlog

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

const checkpointSuffix = ".checkpoints"

func newCheckpoint(epoch chain.EpochID, first chain.Position, count int) *chain.Checkpoint {
	return chain.NewCheckpoint(chain.Header{Epoch: epoch, Listed: chain.Range{First: first}}, make([]chain.Listing, count), nil)
}

func newFullProgress() *inbox.Progress {
	return &inbox.Progress{
		LogEnd: 2, Head: newCheckpoint(1, 3, 4), Done: chain.RangeSet{{First: 5, End: 6}}, Gaps: chain.RangeSet{{First: 7, End: 8}},
		CompleteUntil: 9, BarHour: 10, EarlyKeys: []inbox.EarlyKey{{Fingerprint: message.Fingerprint{Low: 11}, Position: 1, IsPooled: true}},
		RetentionMarks: []inbox.RetentionMark{{End: 12, Position: 13}},
		Migrated:       inbox.Migrated{LogEnd: 1, CompleteUntil: 14, MissedUntil: 15, ChannelGaps: []inbox.Gap{{Sequence: 16}}, Offered: chain.RangeSet{{End: 17}}, IsMatched: true},
		Unverified:     chain.Range{First: 18, End: 19}, OpenGaps: []inbox.Gap{{Sequence: 20}}, Void: inbox.Void{RecordedUntil: 21, Unlisted: chain.RangeSet{{End: 22}}},
		Forks: inbox.Forks{
			Skipped: []inbox.SkippedHead{{LogEnd: 23, IsComplete: true}}, Resumptions: []chain.SignedHeader{{SignatureCount: 24}},
			Own: chain.Conflict{Rival: chain.SignedHeader{SignatureCount: 25}}, Loss: chain.Conflict{Abandoned: chain.SignedHeader{SignatureCount: 26}}, RecordedUntil: 27,
		},
		CatchUps: []inbox.CatchUp{{End: 28, LogStart: 29}}, RosterSerial: 30,
	}
}

func TestUrgentProgressSurvivesAPowerLoss(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		appendMessages(disk.Log(), 2, 10)
		disk.Log().SetProgress(newFullProgress(), true)
		disk.Log().SetProgress(newFullProgress(), false) // It may replace the urgent value, but must not delay it.
		advanceTime(time.Second)
		killStore(t, disk.Store, disk.files)
		disk.files.LosePower(1)
		disk.reopenStore()
		if stored := disk.Log().StoredProgress(); !reflect.DeepEqual(stored, newFullProgress()) {
			t.Errorf("the Progress is %+v; expected %+v", stored, newFullProgress())
		}
	})
}

func TestCheckpointsAreReplacedKeptOverAKillAndDropped(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		syncCount := disk.files.GetCounts()[disktest.OperationSync]
		for _, first := range []chain.Position{3 * positionsPerFile, positionsPerFile - 5, 0} {
			disk.Log().PutCheckpoint(newCheckpoint(1, first, 10))
		}
		advanceTime(time.Second)
		require.Equal(t, "epoch", readCheckpoint(t, disk.Log(), positionsPerFile).Epoch, 1)
		disk.Log().PutCheckpoint(newCheckpoint(2, positionsPerFile-5, 20))
		advanceTime(time.Second)
		require.Equal(t, "epoch after the replacement", readCheckpoint(t, disk.Log(), positionsPerFile).Epoch, 2)
		require.Equal(t, "sync count", disk.files.GetCounts()[disktest.OperationSync], syncCount)

		killStore(t, disk.Store, disk.files)
		disk.reopenStore()
		require.Equal(t, "ranges", fmt.Sprint(disk.Log().ListCheckpointRanges()), "[{0 10} {16379 16399} {49152 49162}]")
		disk.Log().DropCheckpointsBefore(positionsPerFile + 1)
		advanceTime(time.Second)
		require.Equal(t, "file count", len(disk.files.FindPaths(checkpointSuffix)), 2)
		require.Equal(t, "epoch at the floor", readCheckpoint(t, disk.Log(), positionsPerFile+1).Epoch, 2)
	})
}

func TestFailingDiskBoundsTheCheckpointsInMemoryAndHidesNone(t *testing.T) {
	runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
		disk.files.FailOperation(disktest.OperationWrite, syscall.ENOSPC)
		for index := range chain.Position(100) {
			disk.Log().PutCheckpoint(newCheckpoint(1, index*2000, 2000))
		}
		require.Equal(t, "presence of the first checkpoint", readCheckpoint(t, disk.Log(), 0) != nil, true)
		require.Equal(t, "checkpoint beyond the bound", readCheckpoint(t, disk.Log(), 99*2000), nil)
		disk.startFault(readFaults["memory"])
		advanceTime(2 * time.Second)
		_, err := disk.Log().ReadCheckpoint(2000)
		require.Error(t, err, syscall.ENOMEM)
		disk.files.SetFault(nil)
		require.Equal(t, "first position", readCheckpoint(t, disk.Log(), 2000).Listed.First, 2000)
	})
}

// badPageFileSystem fails the reads and the partial writes of one page of the checkpoint files, until that is overwritten as a whole.
type badPageFileSystem struct {
	diskio.FileSystem
	pageOffset int64
	isRepaired *atomic.Bool
}

type badPageFile struct {
	diskio.File
	files badPageFileSystem
}

func (files badPageFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (diskio.File, error) {
	opened, err := files.FileSystem.OpenFile(path, flag, mode)
	if err != nil || filepath.Ext(path) != checkpointSuffix {
		return opened, err
	}
	return badPageFile{opened, files}, nil
}

func (files badPageFileSystem) isBad(offset int64, size int) bool {
	return !files.isRepaired.Load() && offset < files.pageOffset+4096 && offset+int64(size) > files.pageOffset
}

func (opened badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if opened.files.isBad(offset, len(buffer)) {
		count, _ := opened.File.ReadAt(buffer[:max(opened.files.pageOffset-offset, 0)], offset)
		return count, syscall.EIO
	}
	return opened.File.ReadAt(buffer, offset)
}

func (opened badPageFile) WriteAt(data []byte, offset int64) (int, error) {
	if files := opened.files; offset <= files.pageOffset && offset+int64(len(data)) >= files.pageOffset+4096 {
		files.isRepaired.Store(true)
	} else if files.isBad(offset, len(data)) {
		return 0, syscall.EIO
	}
	return opened.File.WriteAt(data, offset)
}

func TestBadPageOfACheckpointFileStopsNoWrite(t *testing.T) {
	for _, pageOffset := range []int64{0, positionsPerFile * locatorSize} { // The next locator, and the end of the file.
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			disk.Log().PutCheckpoint(newCheckpoint(1, 0, 1))
			advanceTime(time.Second)
			disk.options.Files = badPageFileSystem{disk.files, pageOffset, new(atomic.Bool)}
			disk.reopenStore()
			disk.Log().PutCheckpoint(newCheckpoint(1, 1, 1))
			disk.Log().SyncCheckpoints(chain.Range{First: 1, End: 2})
			advanceTime(time.Minute)
			require.NoError(t, disk.Err())
			require.Equal(t, "SyncCheckpoints", disk.Log().SyncCheckpoints(chain.Range{First: 1, End: 2}), true)
			require.Equal(t, "first position", readCheckpoint(t, disk.Log(), 1).Listed.First, 1)
			require.Equal(t, "the damaged checkpoint", readCheckpoint(t, disk.Log(), 0), nil)
		})
	}
}

// A damaged file yields the right checkpoint or none, and takes it again.
func FuzzReadCheckpointFile(f *testing.F) {
	f.Add(uint32(diskformat.HeaderSize), []byte("damage"))
	f.Add(uint32(positionsPerFile*locatorSize+100), []byte("damage"))
	checkpoints := []*chain.Checkpoint{newCheckpoint(1, 0, 1), newCheckpoint(1, 1, 1)}
	f.Fuzz(func(t *testing.T, offset uint32, damage []byte) {
		runOnFaultyDisk(t, Options{}, func(t *testing.T, disk *faultyDisk) {
			disk.Log().PutCheckpoint(checkpoints[0])
			disk.Log().PutCheckpoint(checkpoints[1])
			advanceTime(time.Second)
			disk.files.ModifyFile(disk.files.FindPaths(checkpointSuffix)[0], func(data []byte) []byte {
				copy(data[int(offset)%len(data):], damage)
				return data
			})
			for _, expected := range checkpoints {
				if readCheckpoint(t, disk.Log(), expected.Listed.First) == nil {
					disk.Log().PutCheckpoint(expected)
					advanceTime(time.Second)
				}
				require.Equal(t, "hash", readCheckpoint(t, disk.Log(), expected.Listed.First).Hash(), expected.Hash())
			}
		})
	})
}
