package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"treecast/internal/core/directory"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

func openDirectoryStore(t *testing.T, dataDirectory string) (*Store, directory.Storage) {
	store := openStore(t, dataDirectory, Options{})
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	_, err := store.CreateDirectoryKey()
	requireNoError(t, err)
	return store, store.Directory()
}

// syncDirectoryBatch returns the error of the store if that keeps batch from being synced.
func syncDirectoryBatch(store *Store, batch []directory.Change) error {
	storage := store.Directory()
	expectedCount := storage.CountSynced() + 1
	for storage.Write(batch); storage.CountSynced() < expectedCount; time.Sleep(100 * time.Microsecond) {
		if err := store.DirectoryErr(); err != nil && !errors.Is(err, errDatabaseTimeout) {
			return err
		}
	}
	return nil
}

func TestDirectoryReadsSeeEverySyncedBatch(t *testing.T) {
	store, storage := openDirectoryStore(t, t.TempDir())
	random, expected := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	for round := range 60 {
		var batch []directory.Change
		for range 1 + random.IntN(1500) {
			change := directory.Change{Key: fmt.Appendf(nil, "%04d", random.IntN(2000))}
			if delete(expected, string(change.Key)); random.IntN(20) > round%21 {
				change.Value = []byte(strings.Repeat(fmt.Sprint(round), 1+random.IntN(1<<random.IntN(13))))
				expected[string(change.Key)] = string(change.Value)
			}
			batch = append(batch, change)
		}
		key := batch[0].Key
		_, _ = storage.Get(key) // These results are outdated by the batch.
		_, _ = storage.ReadRange(nil, []byte("z"))
		requireNoError(t, syncDirectoryBatch(store, batch))
		value, err := awaitDatabaseRead(func() ([]byte, error) { return storage.Get(key) })
		requireNoError(t, err)
		requireEqual(t, "value", string(value), expected[string(key)])
		stored, err := awaitDatabaseRead(func() ([]directory.Change, error) { return storage.ReadRange(nil, []byte("z")) })
		requireNoError(t, err)
		requireEqual(t, "key count", len(stored), len(expected))
		for _, change := range stored {
			requireEqual(t, "value in the range", string(change.Value), expected[string(change.Key)])
		}
	}
}

// An open read transaction holds up the commit that grows the file, and that holds up all later read transactions.
func TestHangingDirectoryCommitBlocksNoReadAndIsReported(t *testing.T) {
	t.Parallel()
	store, storage := openDirectoryStore(t, t.TempDir())
	blocking, err := store.database.file.Begin(false)
	requireNoError(t, err)
	storage.Write([]directory.Change{{Key: []byte("large"), Value: make([]byte, 1<<20)}})
	for deadline := time.Now().Add(time.Minute); store.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	requireError(t, store.Err(), errDatabaseTimeout)
	_, err = storage.Get([]byte("key"))
	requireError(t, err, directory.ErrReadPending)
	_, err = storage.ReadRange(nil, []byte("z"))
	requireError(t, err, directory.ErrReadPending)
	requireNoError(t, blocking.Rollback())
	_, err = awaitDatabaseRead(func() ([]byte, error) { return storage.Get([]byte("key")) })
	requireNoError(t, err)
}

// bbolt would add each of 2^31 overflow pages to its free list, or follow a branch that is its own child for ever.
func TestDamagedDirectoryPageIsReportedBeforeItIsUsed(t *testing.T) {
	dataDirectory := t.TempDir()
	path := filepath.Join(dataDirectory, databaseName)
	store, _ := openDirectoryStore(t, dataDirectory)
	var batch []directory.Change
	for index := range 300 {
		batch = append(batch, directory.Change{Key: fmt.Append(nil, index), Value: make([]byte, 40)})
	}
	requireNoError(t, syncDirectoryBatch(store, batch))
	typeByID := map[int]string{}
	requireNoError(t, store.database.file.View(func(transaction *bbolt.Tx) error {
		for id := 2; ; id++ {
			page, err := transaction.Page(id)
			if page == nil {
				return err
			}
			if page.Type != "free" {
				typeByID[id] = page.Type
			}
		}
	}))
	requireNoError(t, store.Close())
	intact, err := os.ReadFile(path)
	requireNoError(t, err)
	for id, pageType := range typeByID {
		damaged := append([]byte(nil), intact...)
		if page := damaged[id*os.Getpagesize():]; pageType == "branch" {
			binary.NativeEndian.PutUint64(page[24:], uint64(id))
		} else {
			binary.NativeEndian.PutUint32(page[12:], 1<<31)
		}
		requireNoError(t, os.WriteFile(path, damaged, diskio.FileMode))
		store, err := Open(dataDirectory, Options{Network: testNetwork})
		if err == nil {
			_, err = awaitDatabaseRead(func() ([]directory.Change, error) { return store.Directory().ReadRange(nil, []byte("z")) })
			requireError(t, err, diskformat.ErrCorrupt)
			err = syncDirectoryBatch(store, batch)
			requireError(t, store.Close(), diskformat.ErrCorrupt)
		}
		if requireError(t, err, diskformat.ErrCorrupt); !strings.Contains(err.Error(), databaseName) {
			t.Errorf("the error for a damaged %s page is %q; expected the file's name", pageType, err)
		}
	}
}

// overlapReader holds up each read until expectedCount of them are in progress, or one has timed out.
type overlapReader struct {
	io.ReaderAt
	expectedCount int32
	startedCount  atomic.Int32
	overlapped    chan struct{}
	hasTimedOut   atomic.Bool
}

func (reader *overlapReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if reader.startedCount.Add(1) == reader.expectedCount {
		close(reader.overlapped)
	}
	if !reader.hasTimedOut.Load() {
		select {
		case <-reader.overlapped:
		case <-time.After(20 * time.Second):
			reader.hasTimedOut.Store(true)
		}
	}
	return reader.ReaderAt.ReadAt(buffer, offset)
}

func TestDirectoryReadsOfACheckpointOverlap(t *testing.T) {
	var batch []directory.Change
	for index := range 400 {
		batch = append(batch, directory.Change{Key: fmt.Append(nil, index), Value: make([]byte, 40)})
	}
	for name, access := range map[string]func(*testing.T, *Store){
		"commit": func(t *testing.T, store *Store) { requireNoError(t, syncDirectoryBatch(store, batch)) },
		"lookups": func(t *testing.T, store *Store) {
			for _, change := range batch {
				_, _ = store.Directory().Get(change.Key)
			}
			_, err := awaitDatabaseRead(func() ([]byte, error) { return store.Directory().Get(batch[0].Key) })
			requireNoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, _ := openDirectoryStore(t, t.TempDir())
			reader := &overlapReader{ReaderAt: store.database.pages, expectedCount: 32, overlapped: make(chan struct{})}
			store.database.pages = reader
			access(t, store)
			requireEqual(t, "timeout of a read that awaited 31 others", reader.hasTimedOut.Load(), false)
		})
	}
}
