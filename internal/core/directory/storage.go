package directory

import (
	"crypto/ed25519"
	"errors"
)

// ErrReadPending says that a read of the Storage continues in the background, and a later call gets its result.
var ErrReadPending = errors.New("the read of the directory's database is in progress")

// Change sets the value of Key, or deletes the key if Value is nil.
type Change struct{ Key, Value []byte }

// Storage is a directory's database: an ordered key-value store that the driver implements. The
// signing key is created and lost together with the data, so an erased disk has no identity. No method waits for the disk.
type Storage interface {
	// GetKey returns the signing key, or nil while this node has no database. No other method is called until then.
	GetKey() ed25519.PrivateKey
	// Write starts to store a batch atomically, after all earlier ones, and does not wait. A failed
	// write is repeated until it succeeds. The caller must not modify the batch afterwards.
	Write(batch []Change)
	// CountSynced returns how many of this process's batches are durable. Reads see all of those, and may see later ones.
	CountSynced() uint64
	// Get returns nil if key has no value. The caller may retain the result, and must not modify it.
	Get(key []byte) ([]byte, error)
	// ReadRange returns the keys from first to before end, in ascending order, with their values. The same rules apply.
	ReadRange(first, end []byte) ([]Change, error)
}
