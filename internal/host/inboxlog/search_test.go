package inboxlog

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/require"
)

// A search in steps of any size visits, in reverse, what ReadEntries returns.
func TestSearchEqualsReversedRead(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			retentionSize := rapid.SampledFrom([]int64{0, 100_000}).Draw(t, "retentionSize")
			store := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem(), SegmentSize: 60_000, TailSize: 1, RetentionSize: retentionSize})
			defer func() { _ = store.Close() }()
			for range rapid.IntRange(0, 4).Draw(t, "batchCount") {
				appendMessages(store.Log(), 300, 10)
				if rapid.Bool().Draw(t, "hasGap") {
					store.Log().AppendGap(inbox.Gap{Until: 1}, 1)
				}
				advanceTime(time.Minute)
			}
			target := newMessage(rapid.IntRange(1, 1200).Draw(t, "serial"), 1, 10)
			tag := target.Tag()
			isOther := func(entry Entry) bool { return entry.Gap == nil && entry.Message.Tag() != tag }
			expected, _, err := store.ReadEntries("", 2000)
			require.NoError(t, err)
			slices.Reverse(expected)

			var visited []Entry
			search := Search{
				MaxEntryCount: rapid.Uint64Range(20, 2000).Draw(t, "maxEntryCount"),
				MayMatch: func(stored message.Tag, payload []byte) bool {
					return stored == tag && bytes.Equal(payload, target.Payload())
				},
				Visit: func(entry Entry) bool {
					visited = append(visited, entry)
					return isOther(entry)
				},
			}
			for remainingCount := uint64(1); remainingCount > 0; {
				search.Until, remainingCount, err = store.SearchEntries(t.Context(), search)
				require.NoError(t, err)
				require.Equal(t, "end of the scan", search.Until == "", remainingCount == 0)
			}
			visited, expected = slices.DeleteFunc(visited, isOther), slices.DeleteFunc(expected, isOther)
			if len(visited)+len(expected) > 0 && !reflect.DeepEqual(visited, expected) {
				t.Fatalf("search visited %v; expected %v", visited, expected)
			}
		})
	})
}
