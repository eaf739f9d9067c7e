package store

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/testutil/disktest"
)

func TestRenewedMarksAreDurableWithTheNextProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{files: files})
		store.log.MarkRenewed(7)
		store.log.SetProgress(&inbox.Progress{}, true)
		advanceTime(time.Second)
		killStore(t, store, files)
		store = openStore(t, testDirectory, Options{files: files})
		requireEqual(t, "IsMarkedRenewed(7)", store.log.IsMarkedRenewed(7), true)
		requireEqual(t, "IsMarkedRenewed(8)", store.log.IsMarkedRenewed(8), false)
		requireNoError(t, store.Close())
	})
}
