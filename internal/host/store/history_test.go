package store

import (
	"fmt"
	"testing"

	"treecast/internal/testutil/knownbug"
)

func TestRestartKeepsTheHistoryBelowTheNewestTip(t *testing.T) {
	options := Options{files: newMemoryFileSystem()}
	store := openStore(t, testDirectory, options)
	appendHistory := func(serial int) {
		older := newMessage(serial, 1, 300)
		store.log.MarkHistory(older.Fingerprint(), store.log.End()) // A core begins a catch-up at the end of its log at each start.
		store.log.AppendMessage(older, 1)
	}
	appendHistory(0)
	store.log.AppendMessage(newMessage(1, 1, 300), 1) // live
	requireNoError(t, store.Close())
	store = openStore(t, testDirectory, options)
	defer func() { _ = store.Close() }()
	appendHistory(2)
	var violation error
	if ordered := orderByAge(store.log.listHistory(3), 3); ordered[len(ordered)-1] != (positionRange{1, 2}) {
		violation = fmt.Errorf("the positions are listed as %v, oldest first; expected position 1 last", ordered)
	}
	knownbug.ExpectFailure(t, "restart-buries-newest-tip", violation)
}
