package inboxlog

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/require"
)

// FindEntry finds exactly the synced and retained messages, whether their keys are in memory, in files or forgotten.
func TestFindEntryEqualsRead(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			store := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem(), TailSize: 1, keyFlushCount: 500, RetentionSize: 400_000})
			defer func() { _ = store.Close() }()
			log := store.Log()
			createMessage := func(position inbox.Position) *message.Message {
				return newMessage(int(position), message.Hour(1+position/700), 10)
			}
			for range rapid.IntRange(1, 3).Draw(t, "batchCount") {
				for range rapid.SampledFrom([]int{1, 30, 600, 2100}).Draw(t, "messageCount") {
					log.AppendMessage(createMessage(log.End()), 1)
				}
				log.ForgetHoursBefore(message.Hour(rapid.IntRange(0, 9).Draw(t, "firstKeptHour")))
				allowRetention(log, 1)
				advanceTime(rapid.SampledFrom([]time.Duration{0, time.Minute}).Draw(t, "delay"))
				for _, serial := range rapid.SliceOfN(rapid.Uint64Range(0, uint64(log.End())), 20, 20).Draw(t, "positions") {
					position := inbox.Position(serial)
					entry, exists, err := store.FindEntry(createMessage(position).ID())
					require.NoError(t, err)
					if require.Equal(t, "exists", exists, log.Start() <= position && position < log.SyncedEnd()); exists {
						require.Equal(t, "cursor", entry.Cursor, store.log.formatCursor(position+1))
					}
				}
			}
		})
	})
}
