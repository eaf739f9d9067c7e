package store

import (
	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/host/inboxlog"
)

// Directory returns the database of this node as a directory. Its GetKey is nil until CreateDirectoryKey.
// It must not be used after Close.
func (store *Store) Directory() directory.Storage { return store.database }

// CreateDirectoryKey returns the public key of the directory's database, and durably creates both if there is none.
func (store *Store) CreateDirectoryKey() (chain.DirectoryKey, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return chain.DirectoryKey{}, inboxlog.ErrClosed
	}
	return store.database.CreateKey()
}

// DirectoryErr returns the failure that currently keeps the directory's database from being used, or nil.
func (store *Store) DirectoryErr() error { return store.database.Err() }
