package store

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/host/boltpage"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const databaseName = "directory.db"

var (
	errDatabaseTimeout  = fmt.Errorf("the disk has not completed an access to %s for %v", databaseName, commitTimeout)
	errDatabaseTooLarge = errors.New("the file has outgrown this program's address space; it is not damaged, so keep it, and run the node on a 64-bit system or appoint another directory")
)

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
	err := errors.Join(diskio.CreateDirectory(dataDirectory), diskio.RemoveIfExists(diskio.OS{}, path+diskio.TemporarySuffix))
	if err == nil {
		err = writeEmptyDatabase(path+diskio.TemporarySuffix, seed)
	}
	if err == nil {
		err = diskio.RenameFile(path+diskio.TemporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}

func writeEmptyDatabase(path string, seed [ed25519.SeedSize]byte) error {
	created, err := bbolt.Open(path, diskio.FileMode, nil)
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
	return diskformat.AppendChecksum(slices.Clip(value), 0, crc32.Checksum(key, diskformat.Castagnoli))
}

// openValue is the inverse of sealValue. It returns nil for nil.
func openValue(key, sealed []byte) ([]byte, error) {
	value, isValid := diskformat.VerifyChecksum(sealed, crc32.Checksum(key, diskformat.Castagnoli))
	if !isValid && sealed != nil {
		return nil, fmt.Errorf("%w: checksum mismatch at key %x of %s", diskformat.ErrCorrupt, key, databaseName)
	}
	return value, nil
}

// catchDamage turns the panics and memory faults with which bbolt reacts to a damaged file into an error.
func catchDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = describeDamage(fmt.Errorf("%v", cause))
		}
	}()
	return access()
}

// describeDamage returns nil for nil.
func describeDamage(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", diskformat.ErrCorrupt, databaseName, err)
}

// operationTimer shows whether an access to the disk hangs. It is safe for concurrent use.
type operationTimer struct{ startTime atomic.Pointer[time.Time] }

func (timer *operationTimer) startOperation() (finish func()) {
	timer.startTime.Store(new(time.Now()))
	return func() { timer.startTime.Store(nil) }
}

func (timer *operationTimer) isOverdue() bool {
	startTime := timer.startTime.Load()
	return startTime != nil && time.Since(*startTime) > commitTimeout
}

// directoryDatabase implements directory.Storage. One goroutine commits all waiting batches in one transaction.
type directoryDatabase struct {
	logger *slog.Logger
	// open sets these before key.
	file    *bbolt.DB
	maxSize int
	// pages is the descriptor of file.
	pages       io.ReaderAt
	writeSignal signal
	stopped     chan struct{}
	goroutines  sync.WaitGroup
	reader      directoryReader

	commitWrite operationTimer
	valueReads  [concurrentReadCount]operationTimer

	mutex       sync.Mutex
	key         ed25519.PrivateKey
	unsynced    [][]directory.Change
	syncedCount uint64
	writeErr    error
}

func (database *directoryDatabase) open(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	var seed []byte
	database.maxSize = getMaxDatabaseSize(strconv.IntSize, info.Size())
	err = catchDamage(func() error {
		if info.Size() == 0 {
			return describeDamage(errors.New("the file is empty"))
		}
		if err := database.checkFreelist(path); err != nil {
			return err
		}
		return database.openFile(path, false)
	})
	if err == nil {
		if seed, err = database.readValue(identityBucket, seedKey); len(seed) != ed25519.SeedSize {
			err = errors.Join(fmt.Errorf("%w: no signing key", diskformat.ErrCorrupt), err, database.file.Close())
		}
	}
	if err != nil && (info.Size() > math.MaxInt || errors.Is(err, syscall.ENOMEM)) {
		return fmt.Errorf("%s: %w (%w)", path, errDatabaseTooLarge, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w; if it is damaged, delete it and have the operator appoint the directories again", path, err)
	}
	database.writeSignal, database.stopped = make(signal, 1), make(chan struct{})
	database.goroutines.Go(database.runCommits)
	database.startReads()
	database.mutex.Lock()
	defer database.mutex.Unlock()
	database.key = ed25519.NewKeyFromSeed(seed)
	return nil
}

// getMaxDatabaseSize returns 0 for no limit. Beyond 1 GiB, bbolt maps 2 GiB, for which a 32-bit kernel has no room. All reads
// would then fail, and the node could not start again. A larger file has been mapped before, and may grow until its size would overflow.
func getMaxDatabaseSize(wordBitCount int, fileSize int64) int {
	switch {
	case wordBitCount > 32:
		return 0
	case fileSize > 1<<30:
		return math.MaxInt32 - 32<<20
	}
	return 1 << 30
}

func (database *directoryDatabase) openFile(path string, isReadOnly bool) (err error) {
	database.file, err = bbolt.Open(path, diskio.FileMode, &bbolt.Options{
		// FreelistMapType would fragment the file, and sort all free pages at each commit (journal/node-cost.md).
		Timeout: retryInterval, FreelistType: bbolt.FreelistArrayType, ReadOnly: isReadOnly, MaxSize: database.maxSize,
		OpenFile: func(name string, flag int, mode os.FileMode) (*os.File, error) {
			opened, err := os.OpenFile(name, flag, mode)
			database.pages = opened
			return opened, err
		},
	})
	return err
}

// checkFreelist precedes bbolt's own read of that list. The other pages are checked as they are used, because the file grows forever.
func (database *directoryDatabase) checkFreelist(path string) error {
	if err := database.openFile(path, true); err != nil {
		return err
	}
	return errors.Join(database.file.View(func(transaction *bbolt.Tx) error {
		return describeDamage(boltpage.CheckFile(transaction, database.pages, func(_, _ []byte) bool { return false }))
	}), database.file.Close())
}

func (database *directoryDatabase) close() error {
	if database.GetKey() == nil {
		return nil
	}
	close(database.stopped)
	database.goroutines.Wait()
	return errors.Join(database.commit(), database.file.Close())
}

func (database *directoryDatabase) GetKey() ed25519.PrivateKey {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.key
}

func (database *directoryDatabase) Write(batch []directory.Change) {
	database.reader.uncounted = append(database.reader.uncounted, batch)
	database.mutex.Lock()
	defer database.mutex.Unlock()
	database.unsynced = append(database.unsynced, batch)
	database.writeSignal.send()
}

func (database *directoryDatabase) getSyncedCount() uint64 {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.syncedCount
}

// DirectoryErr returns the failure that currently keeps the directory's database from being used, or nil.
func (store *Store) DirectoryErr() error { return store.database.getWriteError() }

func (database *directoryDatabase) getWriteError() error {
	isOverdue := database.commitWrite.isOverdue()
	for index := range database.valueReads {
		isOverdue = isOverdue || database.valueReads[index].isOverdue()
	}
	if isOverdue {
		return errDatabaseTimeout
	}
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
	defer database.commitWrite.startOperation()()
	err := catchDamage(func() error {
		return database.file.Update(func(transaction *bbolt.Tx) error {
			return database.applyChanges(transaction, slices.Concat(batches...))
		})
	})
	if errors.Is(err, bolterrors.ErrMaxSizeReached) {
		err = errDatabaseTooLarge
	}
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
func (database *directoryDatabase) applyChanges(transaction *bbolt.Tx, changes []directory.Change) error {
	slices.SortStableFunc(changes, func(a, b directory.Change) int { return bytes.Compare(a.Key, b.Key) })
	err := database.checkChangedPages(transaction, changes)
	if err != nil {
		return err
	}
	bucket := transaction.Bucket(dataBucket)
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

// checkChangedPages checks the pages that the sorted changes use, in up to concurrentReadCount parts at once.
func (database *directoryDatabase) checkChangedPages(transaction *bbolt.Tx, changes []directory.Change) error {
	var checks sync.WaitGroup
	errs := make([]error, concurrentReadCount)
	for partIndex, part := range slices.Collect(slices.Chunk(changes, max(len(changes)/concurrentReadCount+1, minCheckedChangeCount))) {
		checks.Go(func() {
			errs[partIndex] = catchDamage(func() error {
				// A commit also frees the siblings into which it merges a page.
				return database.checkPages(transaction, 1, func(first, end []byte) bool {
					index, _ := slices.BinarySearchFunc(part, first, func(change directory.Change, key []byte) int { return bytes.Compare(change.Key, key) })
					return index < len(part) && (end == nil || bytes.Compare(part[index].Key, end) < 0)
				})
			})
		})
	}
	checks.Wait()
	return cmp.Or(errs...)
}
