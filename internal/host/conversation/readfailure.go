package conversation

import (
	"cmp"
	"time"

	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

// Invariant: a file whose failure stops readers shows in ReadErr. Streams and the web inbox repeat their requests, and so hide that failure.

// fileFailureLifetime exceeds pruneInterval, within which Follow reads the archive and the pins again.
const fileFailureLifetime = pruneInterval + 10*time.Second

type fileFailure struct {
	err  error
	time time.Time
}

// recordFileFailure returns err.
func (log *Log) recordFileFailure(err error) error {
	if err != nil {
		log.lastFileFailure.Store(&fileFailure{err, time.Now()})
	}
	return err
}

// ReadErr is that of the store, or else a recent failure to read the archive, the pins or the watches.
func (log *Log) ReadErr() error {
	if failure := log.lastFileFailure.Load(); failure != nil && time.Since(failure.time) <= fileFailureLifetime {
		return cmp.Or(log.Store.ReadErr(), failure.err)
	}
	return log.Store.ReadErr()
}

// ListChunks is that of the store.
func (log *Log) ListChunks() ([]inboxlog.ChunkNumber, error) {
	numbers, err := log.Store.ListChunks()
	return numbers, log.recordFileFailure(err)
}

// ReadChunk is that of the store.
func (log *Log) ReadChunk(number inboxlog.ChunkNumber, substring []byte) ([]inboxlog.Entry, error) {
	entries, err := log.Store.ReadChunk(number, substring)
	return entries, log.recordFileFailure(err)
}

// ListWatches implements api.WatchStorage.
func (log *Log) ListWatches() ([]store.Watch, error) {
	watches, err := log.Store.ListWatches()
	return watches, log.recordFileFailure(err)
}
