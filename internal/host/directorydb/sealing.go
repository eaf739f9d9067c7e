package directorydb

import (
	"errors"
	"path/filepath"
	"slices"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// From maxOpenCount open segments on, writes of the index wait for a sealing. Only a transfer or a migration is that fast.
const maxOpenCount = 3

// sealing writes a segment's file on another goroutine, so that commits go on. Nothing changes source meanwhile.
type sealing struct {
	source *openSegment
	// The other fields are set once done is closed.
	done   chan struct{}
	sealed *segmentFile
	err    error
}

func (store *indexStore) startSealing() {
	for _, open := range store.open {
		if store.sealing != nil || open == store.lastWritten {
			continue
		}
		started, name := &sealing{source: open, done: make(chan struct{})}, segmentName{open.span.First, diskformat.GenerateRandomID()}
		store.sealing = started
		go func() {
			if started.err = writeSegmentFile(store.files, store.directory, name, open); started.err == nil {
				started.sealed, started.err = openSegmentFile(store.files, store.directory, name, open.span)
			}
			if started.err != nil {
				_ = store.files.Remove(filepath.Join(store.directory, name.String())) // Otherwise the next manifest removes it.
			}
			close(started.done)
			sendSignal(store.sealedSignal)
		}()
	}
}

// finishSealing waits for the file, and uses it in place of the open segment.
func (store *indexStore) finishSealing() error {
	finished := store.sealing
	<-finished.done
	if store.sealing = nil; finished.err != nil {
		return finished.err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	first := finished.source.span.First
	if store.isManifestStale = true; store.open[first] != finished.source { // It has expired.
		diskio.CloseQuietly(finished.sealed.file)
		return nil
	}
	delete(store.open, first)
	store.sealed[first] = finished.sealed
	return nil
}

func (store *indexStore) limitOpenSegments() error {
	for len(store.open) >= maxOpenCount {
		store.startSealing()
		if err := store.finishSealing(); err != nil {
			return err
		}
	}
	return nil
}

// compact does the work that no write awaits. Call it again after sealedSignal.
func (store *indexStore) compact() error {
	if store.sealing != nil {
		select {
		case <-store.sealing.done:
			if err := store.finishSealing(); err != nil {
				return err
			}
		default:
			return nil
		}
	}
	// While segments await their sealing, the snapshot would copy them.
	if store.isManifestStale && len(store.open) <= 1 || store.journal.isOversized(store.getOpenSize()) {
		if err := store.writeManifest(); err != nil {
			return err
		}
	}
	store.startSealing()
	return nil
}

func (store *indexStore) getOpenSize() (size int64) {
	for _, open := range store.open {
		for _, chunk := range open.chunks {
			size += int64(len(chunk.Records)) * recordSize
		}
	}
	return size
}

// writeManifest rewrites the journal, and removes all files that it does not name. No sealing may be in progress.
func (store *indexStore) writeManifest() error {
	if err := store.journal.rewrite(); err != nil {
		return err
	}
	usedNames := []string{indexJournalName}
	for _, name := range store.listNames() {
		usedNames = append(usedNames, name.String())
	}
	names, err := store.files.ListDirectory(store.directory)
	for _, name := range names {
		if !slices.Contains(usedNames, name) {
			err = errors.Join(err, store.files.Remove(filepath.Join(store.directory, name)))
		}
	}
	store.isManifestStale = err != nil
	return err
}
