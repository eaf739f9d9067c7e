package store

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

func listRemoved(t failer, log inbox.Log, from clock.Network, first inbox.Position, maxCount int) (page *inbox.RemovedPage) {
	t.Helper()
	completeRead(t, func() (err error) {
		page, err = log.ListRemoved(from, first, maxCount)
		return err
	})
	return page
}

func TestRemovedEntriesAreListedCompletelyOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newMemoryFileSystem()
		options := Options{files: files, RetentionSize: 1 << 20}
		store := openStore(t, testDirectory, options)
		messages := appendMessages(store.Log(), 1000, 4096)
		advanceTime(time.Second)
		start := store.Log().Start()
		for range 2 {
			for _, query := range []struct{ from, first, expectedFirst, expectedEnd inbox.Position }{
				{start - 100, 0, start - 100, start - 40}, {0, start - 50, start - 50, start}, {start + 5, 0, start, start},
			} {
				page := listRemoved(t, store.Log(), clock.Network(query.from), query.first, 60)
				requireEqual(t, "First", page.First, query.expectedFirst)
				requireEqual(t, "count", len(page.Fingerprints), int(query.expectedEnd-query.expectedFirst))
				for offset, fingerprint := range page.Fingerprints {
					requireEqual(t, "fingerprint", fingerprint, messages[int(page.First)+offset].Fingerprint())
				}
			}
			requireEqual(t, "page beyond the size limit", listRemoved(t, store.Log(), 1, 0, 60), nil)
			requireEqual(t, "file count", len(files.findPaths(removedSuffix)), int(options.RetentionSize/retentionGranularity/minFileDiskSize))
			requireNoError(t, store.Close())
			store = openStore(t, testDirectory, options)
		}
		for _, path := range files.findPaths(removedSuffix) {
			files.modifyFile(path, func(data []byte) []byte { return data[:len(data)-1] })
		}
		requireEqual(t, "page with a damaged entry", listRemoved(t, store.Log(), 0, start-50, 60), nil)
		requireNoError(t, store.Close())
	})
}
