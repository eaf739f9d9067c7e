package inboxlog

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/testutil/disktest"
)

func TestRenewedMarksAreDurableWithTheNextProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		store := openStore(t, testDirectory, Options{Files: files})
		store.log.MarkRenewed(7)
		store.log.SetProgress(&inbox.Progress{}, true)
		advanceTime(time.Second)
		killStore(t, store, files)
		store = openStore(t, testDirectory, Options{Files: files})
		require.Equal(t, "IsMarkedRenewed(7)", store.log.IsMarkedRenewed(7), true)
		require.Equal(t, "IsMarkedRenewed(8)", store.log.IsMarkedRenewed(8), false)
		require.NoError(t, store.Close())
	})
}
