// Package store is a node's data directory. It locks that, opens the log, the search index, the outbox and a directory's
// database, and keeps the pins, the watches and the caches of conversations. docs/disk-format.md describes the files.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"treecast/internal/host/directorydb"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/matchcache"
	"treecast/internal/host/outboxfile"
	"treecast/internal/host/searchindex"
)

const lockName = "lock"

// Store is an open data directory. Its methods are safe for concurrent use.
type Store struct {
	*inboxlog.Store
	*searchindex.Index

	directory string
	options   inboxlog.Options
	lock      io.Closer
	database  *directorydb.Database

	frames     *FrameTable
	pins       *listFile[inboxlog.Entry]
	amendments *listFile[inboxlog.Entry]
	watches    *listFile[Watch]
	readers    *listFile[ReaderState]
	// Kept has the messages that are kept apart from the log. keptMutex keeps a removed watch from getting further ones.
	Kept      *kept.Store
	keptMutex sync.Mutex
	matches   matchcache.Cache

	// mutex serializes Close and the outbox's I/O.
	mutex    sync.Mutex
	isClosed bool
	// outbox is nil before ReadOutbox.
	outbox           *outboxfile.File
	outboxGeneration uint64
}

// Open creates or recovers the state in directory and locks it until Close.
func Open(directory string, options inboxlog.Options) (*Store, error) {
	options.ApplyDefaults()
	store := &Store{directory: directory, options: options, Kept: kept.New(directory, options)}
	if err := store.open(); err != nil {
		if store.database != nil {
			diskio.CloseQuietly(store.database)
		}
		if store.lock != nil {
			diskio.CloseQuietly(store.lock)
		}
		return nil, fmt.Errorf("open the data directory %s: %w", directory, err)
	}
	return store, nil
}

func (store *Store) open() (err error) {
	files, logger := store.options.Files, store.options.Logger
	if err := files.MakeDirectory(store.directory); err != nil {
		return err
	}
	if store.lock, err = files.LockFile(filepath.Join(store.directory, lockName)); err != nil {
		return err
	}
	// A killed process may have left a partial outbox, or a rename that is not synced.
	if err := diskio.RemovePartialCopies(files, filepath.Join(store.directory, outboxName)); err != nil {
		return err
	}
	if err := store.openLists(store.options); err != nil {
		return err
	}
	if err := files.SyncDirectory(store.directory); err != nil {
		return err
	}
	diskio.SyncExistingFiles(files, logger, store.directory, []string{outboxName, filepath.Base(store.pins.path), filepath.Base(store.watches.path), filepath.Base(store.readers.path)})
	if store.database, err = directorydb.Open(files, store.directory, logger); err != nil {
		return err
	}
	if store.Store, err = inboxlog.Open(store.directory, store.options); err != nil {
		return err
	}
	store.Index = searchindex.New(store.Store, files, logger)
	store.SearchIndex = store.Index
	store.frames = &FrameTable{log: store.Store, files: files, path: filepath.Join(store.directory, frameTableName)}
	store.frames.Reset()
	_ = files.Remove(store.frames.path) // A killed process may have left it.
	return nil
}

// Err is inboxlog.Store.Err, but includes a failure of the directory's database.
func (store *Store) Err() error { return cmp.Or(store.Store.Err(), store.database.Err()) }

// Close syncs everything and releases the directory. After an error, the log's
// unsynced entries may be lost. Further calls do nothing.
func (store *Store) Close() error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return nil
	}
	if store.isClosed = true; store.outbox != nil {
		store.outbox.Close()
	}
	store.frames.Reset()
	return errors.Join(store.Store.Close(), store.database.Close(), store.lock.Close())
}
