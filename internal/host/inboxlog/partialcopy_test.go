package inboxlog

import (
	"testing"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/format/clock"
	"treecast/internal/host/diskio"
)

func TestCopyWithALaterManifestRejectsCursorsIntoItsMissingRecords(t *testing.T) {
	for name, keyFlushCount := range map[string]int{"keys in memory": 1000, "key file omitted": 8} {
		t.Run(name, func(t *testing.T) {
			runOnFaultyDisk(t, Options{keyFlushCount: keyFlushCount}, checkCursorsOfPartialCopy)
		})
	}
}

func (disk *faultyDisk) commitMessages() (endCursor string) {
	appendMessages(disk.Log(), 5, 10)
	advanceTime(time.Second)
	return disk.EndCursor()
}

func checkCursorsOfPartialCopy(t *testing.T, disk *faultyDisk) {
	copiedCursor, copies := disk.commitMessages(), map[string][]byte{}
	for _, path := range append(disk.files.FindPaths(segmentSuffix), disk.files.FindPaths(indexSuffix)...) {
		data, err := diskio.ReadFile(disk.files, path)
		require.NoError(t, err)
		copies[path] = data
	}
	lostCursor := disk.commitMessages()
	disk.commitMessages() // these follow the key file
	require.NoError(t, disk.Close())
	for path, data := range copies {
		disk.files.ModifyFile(path, func([]byte) []byte { return data })
	}
	disk.requireSplitWithoutKeyFiles(copiedCursor, lostCursor)
}

func (disk *faultyDisk) openWithoutKeyFiles() {
	for _, path := range disk.files.FindPaths(keyFileSuffix) {
		require.NoError(disk.t, disk.files.Remove(path))
	}
	disk.Store = openStore(disk.t, testDirectory, disk.options)
}

// requireSplitWithoutKeyFiles opens the closed store, and requires that lostCursor alone is rejected, also after restarts.
func (disk *faultyDisk) requireSplitWithoutKeyFiles(copiedCursor, lostCursor string) {
	t := disk.t
	disk.openWithoutKeyFiles()

	validCursors := []string{copiedCursor, disk.EndCursor()}
	for range 3 {
		_, err := disk.log.resolveCursor(lostCursor)
		require.Error(t, err, ErrUnknownCursor)
		for _, valid := range validCursors {
			_, err := disk.log.resolveCursor(valid)
			require.NoError(t, err)
		}
		advanceTime(time.Minute) // for the repair of the key files
		disk.reopenStore()
		validCursors = append(validCursors, disk.commitMessages())
	}
}

func TestCopyWithoutTheKeysOfUnmatchedRecordsRejectsCursorsPastThem(t *testing.T) {
	runOnFaultyDisk(t, Options{RetentionAge: time.Hour}, func(t *testing.T, disk *faultyDisk) {
		disk.markUnmatched()
		initialCursor := disk.EndCursor()
		disk.Log().AppendMessage(newMessage(0, 1, 10), 1)
		disk.Log().AppendMessage(newMessage(1, 2, 10), 2)
		advanceTime(time.Second)
		lostCursor := disk.EndCursor()
		allowRetention(disk.Log(), clock.Network(2*time.Hour))
		advanceTime(time.Minute)
		require.NoError(t, disk.Close())
		disk.requireSplitWithoutKeyFiles(initialCursor, lostCursor)
	})
}
