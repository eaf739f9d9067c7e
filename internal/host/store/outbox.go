package store

import (
	"path/filepath"

	"treecast/internal/core/outbox"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/outboxfile"
)

const outboxName = "outbox"

// ReadOutbox opens the outbox, and returns its snapshot; see outboxfile.Open. Call it once, before the outbox's other methods.
func (store *Store) ReadOutbox(noncePath string) (snapshot outbox.Snapshot, err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.outbox, snapshot, err = outboxfile.Open(outboxfile.Options{
		Files: store.GetFiles(), Network: store.options.Network,
		Path: filepath.Join(store.directory, outboxName), NoncePath: noncePath,
	})
	if err == nil {
		store.outboxGeneration = store.outbox.GetGeneration()
	}
	return snapshot, err
}

// WriteOutbox is outboxfile.File.Write.
func (store *Store) WriteOutbox(snapshot *outbox.Snapshot) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return inboxlog.ErrClosed
	}
	return store.outbox.Write(snapshot)
}

// OutboxGeneration returns a value that changes when ReadOutbox finds the outbox missing or restored.
func (store *Store) OutboxGeneration() uint64 { return store.outboxGeneration }
