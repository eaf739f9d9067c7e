package inboxlog

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/testutil/disktest"
)

// A node serves and acknowledges what it finds, so that must survive a power loss.
func TestRestoredCopySurvivesPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := disktest.NewFileSystem()
		options := Options{Files: original, SegmentSize: 10_000, TailSize: 1, keyFlushCount: 100}
		store := openStore(t, testDirectory, options)
		messages := appendMessages(store.Log(), 150, 10)
		advanceTime(time.Second)
		messages = append(messages, appendMessages(store.Log(), 50, 10)...)
		require.NoError(t, store.Close())

		for seed := range uint64(10) {
			restored := original.CopyWithoutSync()
			options.Files = restored
			killStore(t, openStore(t, testDirectory, options), restored)
			restored.LosePower(seed)

			store = openStore(t, testDirectory, options)
			requireKeys(t, store.Log(), messages)
			require.Equal(t, "unreadable entries", len(findUnreadable(t, store, messages)), 0)
			require.NoError(t, store.Close())
		}
	})
}
