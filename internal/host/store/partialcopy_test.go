package store

import (
	"testing"
	"time"
)

func TestCopyWithALaterManifestRejectsCursorsIntoItsMissingRecords(t *testing.T) {
	for name, keyFlushCount := range map[string]int{"keys in memory": 1000, "key file omitted": 8} {
		t.Run(name, func(t *testing.T) {
			runOnFaultyDisk(t, Options{keyFlushCount: keyFlushCount}, checkCursorsOfPartialCopy)
		})
	}
}

func checkCursorsOfPartialCopy(t *testing.T, disk *faultyDisk) {
	appendAndSync := func() (endCursor string) {
		appendMessages(disk.Log(), 5, 10)
		advanceTime(time.Second)
		return disk.EndCursor()
	}
	copiedCursor, copies := appendAndSync(), map[string][]byte{}
	for _, path := range append(disk.files.findPaths(segmentSuffix), disk.files.findPaths(indexSuffix)...) {
		data, err := readFile(disk.files, path)
		requireNoError(t, err)
		copies[path] = data
	}
	lostCursor := appendAndSync()
	requireNoError(t, disk.Close())
	for path, data := range copies {
		disk.files.modifyFile(path, func([]byte) []byte { return data })
	}
	for _, path := range disk.files.findPaths(keyFileSuffix) {
		requireNoError(t, disk.files.remove(path))
	}
	disk.Store = openStore(t, testDirectory, disk.options)

	validCursors := []string{copiedCursor, disk.EndCursor()}
	for range 3 {
		_, err := disk.log.resolveCursor(lostCursor)
		requireError(t, err, ErrUnknownCursor)
		for _, valid := range validCursors {
			_, err := disk.log.resolveCursor(valid)
			requireNoError(t, err)
		}
		disk.reopenStore()
		validCursors = append(validCursors, appendAndSync())
	}
}
