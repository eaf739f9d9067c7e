package store

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
)

const databaseName = "directory.db"

var (
	// identityBucket has the seed of the signing key under seedKey, and dataBucket what the core writes.
	identityBucket, dataBucket = []byte("identity"), []byte("data")
	seedKey                    = []byte("seed")
)

// Directory returns the database of this node as a directory. Its GetKey is nil until CreateDirectoryKey.
// It must not be used after Close.
func (store *Store) Directory() directory.Storage { return &store.database }

// CreateDirectoryKey returns the public key of the directory's database, and durably creates both if there is none.
func (store *Store) CreateDirectoryKey() (chain.DirectoryKey, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return chain.DirectoryKey{}, ErrClosed
	}
	if store.database.GetKey() == nil {
		var seed [ed25519.SeedSize]byte
		_, _ = rand.Read(seed[:]) // It never returns an error.
		if err := CreateDirectoryDatabase(store.directory, seed); err != nil {
			return chain.DirectoryKey{}, err
		}
		if err := store.database.open(filepath.Join(store.directory, databaseName)); err != nil {
			return chain.DirectoryKey{}, err
		}
	}
	return chain.DirectoryKey(store.database.GetKey()[ed25519.SeedSize:]), nil
}

// CreateDirectoryDatabase durably gives a node that is not running an empty database with the key of
// seed, in place of any other. A seed whose key has signed anything must never be used again.
func CreateDirectoryDatabase(dataDirectory string, seed [ed25519.SeedSize]byte) error {
	path := filepath.Join(dataDirectory, databaseName)
	err := errors.Join(CreateDirectory(dataDirectory), removeIfExists(osFileSystem{}, path+temporarySuffix))
	if err == nil {
		err = writeEmptyDatabase(path+temporarySuffix, seed)
	}
	if err == nil {
		err = RenameFile(path+temporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}

func writeEmptyDatabase(path string, seed [ed25519.SeedSize]byte) error {
	created, err := bbolt.Open(path, fileMode, nil)
	if err != nil {
		return err
	}
	return errors.Join(created.Update(func(transaction *bbolt.Tx) error {
		identity, err := transaction.CreateBucket(identityBucket)
		if err != nil {
			return err
		}
		_, err = transaction.CreateBucket(dataBucket)
		return errors.Join(err, identity.Put(seedKey, sealValue(seedKey, seed[:])))
	}), created.Close())
}

// sealValue appends a checksum of key and value, because bbolt has none.
func sealValue(key, value []byte) []byte {
	return appendChecksum(slices.Clip(value), 0, crc32.Checksum(key, castagnoli))
}

// openValue is the inverse of sealValue. It returns nil for nil.
func openValue(key, sealed []byte) ([]byte, error) {
	value, isValid := verifyChecksum(sealed, crc32.Checksum(key, castagnoli))
	if !isValid && sealed != nil {
		return nil, fmt.Errorf("%w: checksum mismatch at key %x of %s", ErrCorrupt, key, databaseName)
	}
	return value, nil
}

// catchDamage turns the panics and memory faults with which bbolt reacts to a damaged file into an error.
func catchDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	return access()
}

// directoryDatabase implements directory.Storage. One goroutine commits all waiting batches in one transaction.
type directoryDatabase struct {
	logger *slog.Logger
	// open sets these before key.
	file        *bbolt.DB
	writeSignal signal
	stopped     chan struct{}
	writer      sync.WaitGroup

	mutex       sync.Mutex
	key         ed25519.PrivateKey
	unsynced    [][]directory.Change
	syncedCount uint64
	writeErr    error
}

func (database *directoryDatabase) open(path string) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	var seed []byte
	err := catchDamage(func() (err error) {
		// FreelistMapType would fragment the file, and sort all free pages at each commit (journal/node-cost.md).
		database.file, err = bbolt.Open(path, fileMode, &bbolt.Options{Timeout: retryInterval, FreelistType: bbolt.FreelistArrayType})
		return err
	})
	if err == nil {
		if seed, err = database.readValue(identityBucket, seedKey); len(seed) != ed25519.SeedSize {
			err = errors.Join(fmt.Errorf("%w: no signing key", ErrCorrupt), err, database.file.Close())
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w; if it is damaged, delete it and have the operator appoint the directories again", path, err)
	}
	database.writeSignal, database.stopped = make(signal, 1), make(chan struct{})
	database.writer.Go(database.runCommits)
	database.mutex.Lock()
	defer database.mutex.Unlock()
	database.key = ed25519.NewKeyFromSeed(seed)
	return nil
}

func (database *directoryDatabase) close() error {
	if database.GetKey() == nil {
		return nil
	}
	close(database.stopped)
	database.writer.Wait()
	return errors.Join(database.commit(), database.file.Close())
}

func (database *directoryDatabase) GetKey() ed25519.PrivateKey {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.key
}

func (database *directoryDatabase) Write(batch []directory.Change) {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	database.unsynced = append(database.unsynced, batch)
	database.writeSignal.send()
}

func (database *directoryDatabase) CountSynced() uint64 {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.syncedCount
}

func (database *directoryDatabase) getWriteError() error {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.writeErr
}

func (database *directoryDatabase) runCommits() {
	for {
		var retry <-chan time.Time
		interruption := database.writeSignal
		if database.commit() != nil {
			retry, interruption = time.After(retryInterval), nil
		}
		select {
		case <-database.stopped:
			return
		case <-interruption:
		case <-retry:
		}
	}
}

func (database *directoryDatabase) commit() error {
	database.mutex.Lock()
	batches, wasFailing := database.unsynced, database.writeErr != nil
	database.mutex.Unlock()
	if len(batches) == 0 {
		return nil
	}
	err := catchDamage(func() error {
		return database.file.Update(func(transaction *bbolt.Tx) error {
			return applyChanges(transaction.Bucket(dataBucket), slices.Concat(batches...))
		})
	})
	if err != nil {
		if err = fmt.Errorf("write %s: %w", databaseName, err); !wasFailing {
			database.logger.Error("storage failed; retrying", "error", err)
		}
	}
	database.mutex.Lock()
	defer database.mutex.Unlock()
	if database.writeErr = err; err == nil {
		database.syncedCount += uint64(len(batches))
		database.unsynced = slices.Delete(database.unsynced, 0, len(batches))
	}
	return err
}

// applyChanges sorts changes, because bbolt splits pages only when it commits, and so takes quadratic time for random keys.
func applyChanges(bucket *bbolt.Bucket, changes []directory.Change) (err error) {
	slices.SortStableFunc(changes, func(a, b directory.Change) int { return bytes.Compare(a.Key, b.Key) })
	for _, change := range changes {
		if change.Value == nil {
			err = bucket.Delete(change.Key)
		} else {
			err = bucket.Put(change.Key, sealValue(change.Key, change.Value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (database *directoryDatabase) viewBucket(name []byte, view func(*bbolt.Bucket) error) error {
	return catchDamage(func() error {
		return database.file.View(func(transaction *bbolt.Tx) error { return view(transaction.Bucket(name)) })
	})
}

func (database *directoryDatabase) readValue(bucketName, key []byte) (value []byte, err error) {
	err = database.viewBucket(bucketName, func(bucket *bbolt.Bucket) (err error) {
		value, err = openValue(key, bytes.Clone(bucket.Get(key)))
		return err
	})
	return value, err
}

func (database *directoryDatabase) Get(key []byte) ([]byte, error) {
	return database.readValue(dataBucket, key)
}

func (database *directoryDatabase) Scan(first []byte, visit func(key, value []byte) bool) error {
	return database.viewBucket(dataBucket, func(bucket *bbolt.Bucket) error {
		iterator := bucket.Cursor()
		for key, sealed := iterator.Seek(first); key != nil; key, sealed = iterator.Next() {
			if value, err := openValue(key, sealed); err != nil || !visit(key, value) {
				return err
			}
		}
		return nil
	})
}
