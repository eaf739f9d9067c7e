package inboxlog

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/testutil/disktest"
)

func TestRetentionGapCountsNoHiddenMessage(t *testing.T) {
	checkRetentionGapCounts(t, 10, 11)
	checkRetentionGapCounts(t, 4000, 1000) // The index alone shows that these tips are visible.
}

func checkRetentionGapCounts(t *testing.T, tipSize, hiddenSize int) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.NewFileSystem()
		options := Options{Files: files, RetentionAge: time.Hour, HiddenPayloads: &HiddenPayloads{
			MaxSize:  hiddenSize,
			IsHidden: func(payload []byte) bool { return len(payload) == hiddenSize },
		}}
		store := openStore(t, testDirectory, options)
		defer func() { _ = store.Close() }()
		cursors := []string{""}
		for _, size := range []int{hiddenSize, tipSize, hiddenSize, tipSize, hiddenSize} {
			appendMessages(store.Log(), 200, size)
			advanceTime(time.Minute)
			cursors = append(cursors, store.EndCursor())
		}
		allowRetention(store.Log(), clock.Network(1_000_000*time.Hour))
		advanceTime(time.Minute)
		for range 2 {
			var missedCount uint64
			addGap := func(entry Entry) bool {
				require.Equal(t, "the entry is a gap that is not empty", entry.Gap != nil && entry.Gap.EntryCount > 0, true)
				missedCount += entry.Gap.EntryCount
				return true
			}
			for index, expectedCount := range []uint64{400, 400, 200, 200, 0, 0} {
				entries, _, err := store.ReadEntries(cursors[index], 10)
				require.NoError(t, err)
				for _, entry := range entries {
					addGap(entry)
				}
				require.Equal(t, "entries that a reader missed", missedCount, expectedCount)
				missedCount = 0
			}
			_, _, err := store.SearchEntries(t.Context(), Search{MaxEntryCount: 10, Visit: addGap})
			require.NoError(t, err)
			require.Equal(t, "entries that a search missed", missedCount, 400)
			killStore(t, store, files)
			store = openStore(t, testDirectory, options)
		}
	})
}

func FuzzDecodeHiddenPositions(f *testing.F) {
	f.Add(hiddenPositions{hiddenHeader{1, 9, 2}, []PositionRange{{3, 5}}}.encode(keys.NetworkID{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if hidden, err := decodeHiddenPositions(keys.NetworkID{}, data); err == nil && !bytes.Equal(hidden.encode(keys.NetworkID{}), data) {
			t.Errorf("%x decodes to %+v, which has another encoding", data, hidden)
		}
	})
}
