package inboxlog

import (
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

// appendCatchUps returns the positions that it has appended, oldest message first.
func appendCatchUps(t *rapid.T, log *diskLog) (ordered []inbox.Position) {
	for _, flags := range rapid.SliceOfN(rapid.SliceOfN(rapid.Bool(), 0, 30), 0, 4).Draw(t, "isHistory") {
		var live []inbox.Position
		catchUpStart := log.End()
		for _, isHistory := range flags {
			appended := newMessage(int(log.End()), 1, 300)
			if isHistory {
				log.MarkHistory(appended.Fingerprint(), catchUpStart)
				ordered = append(ordered, log.End())
			} else {
				live = append(live, log.End())
			}
			log.AppendMessage(appended, 1)
			advanceTime(time.Second)
		}
		ordered = append(ordered, live...)
	}
	return ordered
}

func TestReorderedSearchVisitsEachEntryOnceAndHistoryLast(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			options := Options{Files: disktest.NewFileSystem(), RetentionSize: rapid.SampledFrom([]int64{0, 8000}).Draw(t, "retentionSize")}
			store := openStore(t, testDirectory, options)
			defer func() { _ = store.Close() }()
			expected := appendCatchUps(t, store.log)
			if rapid.Bool().Draw(t, "hasRestart") {
				require.NoError(t, store.Close())
				store = openStore(t, testDirectory, options)
			}
			advanceTime(time.Minute)
			start := store.log.Start()
			end := inbox.Position(rapid.Uint64Range(uint64(start), uint64(store.log.End())).Draw(t, "end"))
			expected = slices.DeleteFunc(expected, func(position inbox.Position) bool { return position < start || position >= end })
			slices.Reverse(expected)

			var visited []inbox.Position
			var removedCount uint64
			var isVisiting bool
			search := Search{
				ReorderUntil: store.log.formatCursor(end), MaxEntryCount: rapid.Uint64Range(1, 50).Draw(t, "maxEntryCount"),
				MayMatch: func(message.Tag, []byte) bool { return true },
				Visit: func(entry Entry) bool {
					require.Equal(t, "Visit has not returned false", isVisiting, true)
					if next, _ := decodeCursor(entry.Cursor); entry.Gap == nil {
						visited = append(visited, next.position-1)
					} else {
						removedCount += entry.Gap.EntryCount
					}
					isVisiting = len(visited)%7 != 0
					return isVisiting
				},
			}
			for isFirst := true; isFirst || search.Until != ""; isFirst = false {
				isVisiting = true
				nextCursor, remainingCount, err := store.SearchEntries(t.Context(), search)
				require.NoError(t, err)
				require.Equal(t, "remaining count", int(remainingCount), len(expected)-len(visited))
				search.Until = nextCursor
			}
			if !slices.Equal(visited, expected) || removedCount != uint64(start) {
				t.Fatalf("visited %v and %d removed entries; expected %v and %d", visited, removedCount, expected, start)
			}
		})
	})
}

func TestOutageDuringACatchUpStartsAnother(t *testing.T) {
	store := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem()})
	defer func() { _ = store.Close() }()
	store.log.AppendMessage(newMessage(0, 1, 300), 1) // live
	for _, catchUpStart := range []inbox.Position{0, 0, 2, 2} {
		appended := newMessage(int(store.log.End()), 1, 300)
		store.log.MarkHistory(appended.Fingerprint(), catchUpStart)
		store.log.AppendMessage(appended, 1)
	}
	if ordered, expected := orderByAge(store.log.listHistory(5), 5), []PositionRange{{1, 3}, {0, 1}, {3, 5}}; !slices.Equal(ordered, expected) {
		t.Errorf("the positions are listed as %v, oldest first; expected %v", ordered, expected)
	}
}
