package store

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/testutil/disktest"
)

// copyWithoutSync returns the files as a restore from a backup leaves them: in the
// page cache only.
func copyWithoutSync(files *disktest.FileSystem) *disktest.FileSystem {
	restored := files.Clone()
	clear(restored.Durable)
	for _, node := range restored.Cached {
		node.Durable = nil
		for page := range len(node.Cached)/disktest.PageSize + 1 {
			node.DirtyPages[page] = true
		}
	}
	return restored
}

// A node serves and acknowledges what it finds, so that must survive a power loss.
func TestRestoredCopySurvivesPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := disktest.NewFileSystem()
		options := Options{files: original, segmentSize: 10_000, tailSize: 1, keyFlushCount: 100}
		store := openStore(t, testDirectory, options)
		messages := appendMessages(store.Log(), 150, 10)
		advanceTime(time.Second)
		messages = append(messages, appendMessages(store.Log(), 50, 10)...)
		_, err := store.ReadOutbox()
		requireNoError(t, err)
		requireNoError(t, store.WriteOutbox(&outbox.Snapshot{Channels: []outbox.Channel{{Name: "desk"}}}))
		requireNoError(t, store.Close())

		for seed := range uint64(10) {
			restored := copyWithoutSync(original)
			options.files = restored
			killStore(t, openStore(t, testDirectory, options), restored)
			restored.LosePower(seed)

			store = openStore(t, testDirectory, options)
			requireKeys(t, store.Log(), messages)
			requireEqual(t, "unreadable entries", len(findUnreadable(t, store, messages)), 0)
			snapshot, err := store.ReadOutbox()
			requireNoError(t, err)
			requireEqual(t, "channel count", len(snapshot.Channels), 1)
			requireNoError(t, store.Close())
		}
	})
}
