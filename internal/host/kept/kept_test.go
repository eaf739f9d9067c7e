package kept

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/inboxlog"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"
)

// testQuota holds 16 chunks of 2 small messages.
const testQuota = 32 * minRecordCost

func openStore(files *disktest.FileSystem) *Store {
	store := New("/data", inboxlog.Options{Files: files})
	store.Quota = testQuota
	return store
}

func formatCursor(position int) string { return inboxlog.JoinCursor(1, inbox.Position(position)) }

// newEntries returns the entries whose cursors have the positions first to last.
func newEntries(first, last int) (entries []inboxlog.Entry) {
	for position := first; position <= last; position++ {
		entries = append(entries, inboxlog.Entry{
			Cursor: formatCursor(position), AppendTime: clock.Network(position), Message: messagetest.NewUnsigned(keys.NetworkID{}, position, 1, 10),
		})
	}
	return entries
}

func keepRange(store *Store, collection Collection, first, last int) error {
	if err := store.AddEntries(collection, newEntries(first, last)); err != nil {
		return err
	}
	return store.ExtendCoverages(map[Collection]Coverage{collection: {From: formatCursor(first - 1), Until: formatCursor(last)}})
}

// listPositions returns those of the readable messages of collection, and checks that they include its coverage.
func listPositions(t *testing.T, store *Store, collection Collection) (positions []inbox.Position) {
	t.Helper()
	records, err := store.ListRecords()
	require.NoError(t, err)
	for _, record := range records {
		entry, err := store.ReadEntry(record)
		if require.NoError(t, err); record.GetCollection() == collection && entry.Message != nil {
			require.Equal(t, "ID", entry.Message.ID(), newEntries(int(record.Position), int(record.Position))[0].Message.ID())
			positions = append(positions, record.Position)
		}
	}
	coverage := store.GetCoverage(collection)
	_, position := inboxlog.SplitCursor(coverage.From)
	for _, last := inboxlog.SplitCursor(coverage.Until); position < last; position++ {
		require.Equal(t, "presence of a covered position", slices.Contains(positions, position+1), true)
	}
	return positions
}

func TestFloodDisplacesOnlyItsOwnCollection(t *testing.T) {
	files := disktest.NewFileSystem()
	store := openStore(files)
	require.NoError(t, errors.Join(keepRange(store, "rare", 1, 4), keepRange(store, "flood", 5, 10), keepRange(store, "flood", 11, 100), keepRange(store, "rare", 3, 4)))
	for _, opened := range []*Store{store, openStore(files)} {
		require.Equal(t, "count of the rare matches", len(listPositions(t, opened, "rare")), 4)
		require.Equal(t, "first position of the flood", listPositions(t, opened, "flood")[0], 73)
		require.Equal(t, "coverage of the flood", opened.GetCoverage("flood"), Coverage{From: formatCursor(72), Until: formatCursor(100)})
	}
	require.NoError(t, store.RemoveCollections(func(Collection) bool { return true }))
	require.Equal(t, "number of files", len(files.FindPaths("")), 0)
}

func TestCoverageHoldsAfterPowerLossAtAnyOperation(t *testing.T) {
	for operationCount, isConfirmed := 0, false; !isConfirmed; operationCount++ {
		files := disktest.NewFileSystem()
		store := openStore(files)
		require.NoError(t, keepRange(store, "a", 1, 30))
		files.HaltAfter(operationCount)
		isConfirmed = keepRange(store, "a", 31, 36) == nil
		files.SetFault(nil)
		files.LosePower(uint64(operationCount))
		positions := listPositions(t, openStore(files), "a")
		if !slices.Contains(positions, 30) || isConfirmed && !slices.Contains(positions, 36) {
			t.Fatalf("after %d operations, the positions are %v; confirmed: %t", operationCount, positions, isConfirmed)
		}
	}
}

func TestDamageLosesOnlyItsChunkOrMessage(t *testing.T) {
	files := disktest.NewFileSystem()
	store := openStore(files)
	require.NoError(t, errors.Join(keepRange(store, "a", 1, 4), store.AddEntries("b", newEntries(5, 6))))
	records, _ := store.ListRecords()
	files.ModifyFile(store.getChunkPath(records[0].chunk.number), func(data []byte) []byte { return data[:20] })
	files.ModifyFile(store.getChunkPath(records[5].chunk.number), func(data []byte) []byte { return data[:len(data)-1-10] })
	store = openStore(files)
	require.Equal(t, "count of a", len(listPositions(t, store, "a")), 2)
	require.Equal(t, "count of b", len(listPositions(t, store, "b")), 1)
	records, _ = store.ListRecords()
	entry, _ := store.ReadEntry(records[3])
	require.Equal(t, "gap", entry.Gap.Reason, inboxlog.GapUnreadable)
}

func FuzzDecodeFiles(f *testing.F) {
	f.Add(diskformat.AppendList(diskformat.AppendList(nil, []byte("a")), []storedRecord{{Size: 9}}), Key{AppendTime: 1}.FormatCursor())
	f.Fuzz(func(t *testing.T, body []byte, cursor string) {
		_, _ = decodeHeader(keys.NetworkID{}, 1, diskformat.EncodeDocument(chunkFormat, keys.NetworkID{}, body))
		decodeCoverages(keys.NetworkID{}, diskformat.EncodeDocument(coverageFormat, keys.NetworkID{}, body), nil)
		if key, isValid := ParseCursor(cursor); isValid {
			parsed, _ := ParseCursor(key.FormatCursor())
			require.Equal(t, "key", parsed, key)
		}
	})
}

func TestFloodOfRepliesDisplacesOnlyTheEndOfItsOwnHours(t *testing.T) {
	files := disktest.NewFileSystem()
	store, nextPosition := openStore(files), 1
	addReplies := func(countByHour ...int) {
		var entries []inboxlog.Entry
		for hour, count := range countByHour {
			for _, entry := range newEntries(nextPosition, nextPosition+count-1) {
				entry.AppendTime = entry.AppendTime.Add(time.Duration(hour) * time.Hour)
				entries, nextPosition = append(entries, entry), nextPosition+1
			}
		}
		require.NoError(t, store.AddEntries(Replies, entries))
	}
	addReplies(1, 3, 2)
	require.Equal(t, "last evicted reply before the flood", store.GetEvictedReplyNumber(), 0)
	addReplies(0, 0, 200, 200, 200)
	addReplies(0, 0, 0, 0, 0, 14)
	for _, opened := range []*Store{store, openStore(files)} {
		positions := listPositions(t, opened, Replies)
		require.Equal(t, "first kept replies", fmt.Sprint(positions[:6]), "[1 2 3 4 5 6]")
		require.Equal(t, "first of the newest 14 replies", positions[len(positions)-14], 607)
		require.Equal(t, "whether the quota holds", len(positions) <= testQuota/minRecordCost, true)
		records, _ := opened.ListRecords() // listPositions has checked the error.
		require.Equal(t, "whether an eviction follows the first reply", opened.GetEvictedReplyNumber() > records[0].GetNumber(), true)
	}
}
