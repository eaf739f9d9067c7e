package outboxfile

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/require"
)

// countInodeChanges returns what ext4 counts for each file in 100 s: the writes that follow a tick of its clock.
func countInodeChanges(t *testing.T, requestCount int) (counts map[string]int) {
	synctest.Test(t, func(t *testing.T) {
		files, writtenAt := disktest.NewFileSystem(), map[string]time.Time{}
		counts = map[string]int{}
		file, snapshot, err := Open(Options{&hookedFileSystem{FileSystem: files, beforeWrite: func(_ diskio.File, path string, _ int64, _ int) error {
			if time.Since(writtenAt[path]) >= decoyDelay {
				counts[path], writtenAt[path] = counts[path]+1, time.Now()
			}
			return nil
		}}, testNetwork, testPath, testNoncePath})
		require.NoError(t, err)
		for index := range 100 + requestCount {
			time.Sleep(outbox.WriteInterval)
			require.NoError(t, file.Write(&outbox.Snapshot{IsRequested: index < requestCount}))
		}
		requireStored(t, files, snapshot)
	})
	return counts
}

// Each comparison holds with a probability of about 0.45, so the test fails by chance once in 10^10 runs.
func TestChangeCountersOfTheInodesDoNotCountRequests(t *testing.T) {
	hasIdleExceeded := map[string]bool{}
	for attempt := 0; attempt < 40 && len(hasIdleExceeded) < 2; attempt++ {
		idle, sender := countInodeChanges(t, 0), countInodeChanges(t, 5)
		for _, path := range []string{testPath, testNoncePath} {
			if idle[path] > sender[path] {
				hasIdleExceeded[path] = true
			}
		}
	}
	require.Equal(t, "the number of files whose count does not tell a sender from an idle desk", len(hasIdleExceeded), 2)
}
