package store

import (
	"fmt"
	"io/fs"
	"os"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/testutil/knownbug"
)

// creationCounter counts the files that are certainly new.
type creationCounter struct {
	fileSystem
	count *int
}

func (files creationCounter) openFile(path string, flag int, mode fs.FileMode) (file, error) {
	if flag&os.O_EXCL != 0 && path == testDirectory+string(os.PathSeparator)+outboxName+temporarySuffix {
		*files.count++
	}
	return files.fileSystem.openFile(path, flag, mode)
}

func TestWritesOfTheOutboxUseNoInodeNumbers(t *testing.T) {
	const writeCount = 10
	var count int
	store := openStore(t, testDirectory, Options{files: creationCounter{newMemoryFileSystem(), &count}})
	defer func() { requireNoError(t, store.Close()) }()
	for range writeCount {
		requireNoError(t, store.WriteOutbox(&outbox.Snapshot{}))
	}
	var violation error
	if count == writeCount {
		violation = fmt.Errorf("%d writes created %d files", writeCount, count)
	}
	knownbug.ExpectFailure(t, "inode-numbers-count-submissions", violation)
}
