package memorylog

import (
	"bytes"
	"crypto/ed25519"

	"github.com/google/btree"

	"treecast/internal/core/directory"
)

// DirectoryStorage is a directory.Storage in memory. Reads see only the synced batches, which is
// the least that the interface promises. It is not safe for concurrent use.
type DirectoryStorage struct {
	key         ed25519.PrivateKey
	synced      *btree.BTreeG[directory.Change]
	syncedCount uint64
	unsynced    [][]directory.Change
	readFault   func() bool
}

var _ directory.Storage = (*DirectoryStorage)(nil)

// NewDirectoryStorage returns an empty database. A nil key stands for a node that has none.
func NewDirectoryStorage(key ed25519.PrivateKey) *DirectoryStorage {
	const degree = 16
	return &DirectoryStorage{key: key, synced: btree.NewG(degree, func(a, b directory.Change) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

// GetKey implements directory.Storage.
func (storage *DirectoryStorage) GetKey() ed25519.PrivateKey { return storage.key }

// SetKey creates the database of a running node that had none.
func (storage *DirectoryStorage) SetKey(key ed25519.PrivateKey) { storage.key = key }

// SetReadFault is Log.SetReadFault for Get and Scan.
func (storage *DirectoryStorage) SetReadFault(isFailing func() bool) { storage.readFault = isFailing }

// Write implements directory.Storage.
func (storage *DirectoryStorage) Write(batch []directory.Change) {
	storage.unsynced = append(storage.unsynced, batch)
}

// CountSynced implements directory.Storage.
func (storage *DirectoryStorage) CountSynced() uint64 { return storage.syncedCount }

// CountWritten returns the number of this process's batches, synced or not.
func (storage *DirectoryStorage) CountWritten() uint64 {
	return storage.syncedCount + uint64(len(storage.unsynced))
}

// Sync makes all batches durable.
func (storage *DirectoryStorage) Sync() { storage.SyncTo(storage.CountWritten()) }

// SyncTo completes a sync that began when CountWritten returned batchCount.
func (storage *DirectoryStorage) SyncTo(batchCount uint64) {
	for ; storage.syncedCount < batchCount && len(storage.unsynced) > 0; storage.syncedCount++ {
		for _, change := range storage.unsynced[0] {
			if change.Value == nil {
				storage.synced.Delete(change)
			} else {
				storage.synced.ReplaceOrInsert(change)
			}
		}
		storage.unsynced[0], storage.unsynced = nil, storage.unsynced[1:]
	}
}

// Crash loses the unsynced batches, except for the first keptCount. CountSynced starts from 0 again.
func (storage *DirectoryStorage) Crash(keptCount int) {
	storage.SyncTo(storage.syncedCount + uint64(keptCount))
	storage.syncedCount, storage.unsynced = 0, nil
}

// Clone returns what a new process finds in a copy of the disk: the key and the synced batches.
func (storage *DirectoryStorage) Clone() *DirectoryStorage {
	return &DirectoryStorage{key: storage.key, synced: storage.synced.Clone()}
}

// Get implements directory.Storage.
func (storage *DirectoryStorage) Get(key []byte) ([]byte, error) {
	if storage.readFault != nil && storage.readFault() {
		return nil, ErrInjected
	}
	found, _ := storage.synced.Get(directory.Change{Key: key})
	return found.Value, nil
}

// ReadRange implements directory.Storage.
func (storage *DirectoryStorage) ReadRange(first, end []byte) (stored []directory.Change, err error) {
	err = storage.Scan(first, func(key, value []byte) bool {
		isInRange := bytes.Compare(key, end) < 0
		if isInRange {
			stored = append(stored, directory.Change{Key: key, Value: value})
		}
		return isInRange
	})
	return stored, err
}

// Scan calls visit for each key from first on, in ascending order, until it returns false.
func (storage *DirectoryStorage) Scan(first []byte, visit func(key, value []byte) bool) error {
	if storage.readFault != nil && storage.readFault() {
		return ErrInjected
	}
	storage.synced.AscendGreaterOrEqual(directory.Change{Key: first}, func(stored directory.Change) bool { return visit(stored.Key, stored.Value) })
	return nil
}
