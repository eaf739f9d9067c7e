package api

import (
	"os"
	"path/filepath"
	"strconv"

	"treecast/internal/host/diskio"
)

// watchRemovalFileName is that of the removalCounter's file within the sessions' directory.
const watchRemovalFileName = "watch-removals"

// removalCounter counts the removed watches, so that a client can tell a removal from a loss or rollback of the data directory.
// A failure of its file can only make a removal look like a loss. watchTable.mutex guards it.
type removalCounter struct {
	path  string
	count uint64
}

func loadRemovalCounter(sessionDirectory string) removalCounter {
	counter := removalCounter{path: filepath.Join(sessionDirectory, watchRemovalFileName)}
	content, _ := os.ReadFile(counter.path)
	counter.count, _ = strconv.ParseUint(string(content), 10, 63)
	return counter
}

func (counter *removalCounter) addRemoval() {
	counter.count++
	if diskio.CreateDirectory(filepath.Dir(counter.path)) == nil {
		_ = diskio.WriteFileAtomically(counter.path, strconv.AppendUint(nil, counter.count, 10), 0o600) // A full disk must not prevent the erasure.
	}
}
