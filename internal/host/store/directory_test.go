package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

func awaitDatabaseRead[Value any](read func() (Value, error)) (Value, error) {
	for ; ; time.Sleep(time.Millisecond) {
		if value, err := read(); !errors.Is(err, directory.ErrReadPending) {
			return value, err
		}
	}
}

func TestDirectoryDatabaseKeepsItsKeyAndItsBatchesInOrder(t *testing.T) {
	dataDirectory := t.TempDir()
	store := openStore(t, dataDirectory, Options{})
	storage := store.Directory()
	requireEqual(t, "key size without a database", len(storage.GetKey()), 0)
	key, err := store.CreateDirectoryKey()
	requireNoError(t, err)
	storage.Write([]directory.Change{{Key: []byte("c"), Value: []byte("replaced")}, {Key: []byte("b"), Value: []byte("deleted")}})
	storage.Write([]directory.Change{{Key: []byte("b")}, {Key: []byte("a"), Value: []byte{}}})
	for storage.CountSynced() < 2 {
		time.Sleep(time.Millisecond)
	}
	for name, isPresent := range map[string]bool{"a": true, "b": false, "c": true} {
		value, err := awaitDatabaseRead(func() ([]byte, error) { return storage.Get([]byte(name)) })
		requireNoError(t, err)
		requireEqual(t, "presence of "+name, value != nil, isPresent)
	}
	storage.Write([]directory.Change{{Key: []byte("c"), Value: []byte("last value")}})
	requireNoError(t, store.Close())

	store = openStore(t, dataDirectory, Options{})
	sameKey, err := store.CreateDirectoryKey()
	requireNoError(t, err)
	requireEqual(t, "key after a restart", sameKey, key)
	scanned := ""
	stored, err := awaitDatabaseRead(func() ([]directory.Change, error) { return store.Directory().ReadRange(nil, []byte("z")) })
	requireNoError(t, err)
	for _, change := range stored {
		scanned += string(change.Key) + "=" + string(change.Value) + ";"
	}
	requireEqual(t, "content", scanned, "a=;c=last value;")
	requireNoError(t, store.Close())

	path := filepath.Join(dataDirectory, databaseName)
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte("last value"), []byte("lost value")), diskio.FileMode))
	store = openStore(t, dataDirectory, Options{})
	_, err = awaitDatabaseRead(func() ([]byte, error) { return store.Directory().Get([]byte("c")) })
	requireError(t, err, diskformat.ErrCorrupt)
	requireNoError(t, store.Close())

	requireNoError(t, os.Truncate(path, 0))
	_, err = Open(dataDirectory, Options{Network: testNetwork})
	requireError(t, err, diskformat.ErrCorrupt)
}

func TestDirectoryDatabaseAtItsSizeLimitKeepsItsData(t *testing.T) {
	requireEqual(t, "limit of a 64-bit program", getMaxDatabaseSize(64, 3<<30), 0)
	requireEqual(t, "limit of a 32-bit program", getMaxDatabaseSize(32, 1<<30), 1<<30)
	requireEqual(t, "growth of a file that was mapped beyond that", getMaxDatabaseSize(32, 1<<30+1) > 2000<<20, true)

	dataDirectory := t.TempDir()
	store := openStore(t, dataDirectory, Options{})
	storage := store.Directory()
	_, err := store.CreateDirectoryKey()
	requireNoError(t, err)
	requireEqual(t, "limit of the open file", store.database.file.MaxSize, getMaxDatabaseSize(strconv.IntSize, 0))
	store.database.file.MaxSize = 1 << 20
	storage.Write([]directory.Change{{Key: []byte("a"), Value: []byte("synced")}})
	for storage.CountSynced() < 1 {
		time.Sleep(time.Millisecond)
	}
	storage.Write([]directory.Change{{Key: []byte("b"), Value: make([]byte, 2<<20)}})
	for err = nil; err == nil || errors.Is(err, errDatabaseTimeout); err = store.DirectoryErr() {
		time.Sleep(time.Millisecond)
	}
	requireEqual(t, "clear error", errors.Is(err, errDatabaseTooLarge), true)
	requireEqual(t, "synced batch count", storage.CountSynced(), 1)
	checkValue := func() {
		value, err := awaitDatabaseRead(func() ([]byte, error) { return store.Directory().Get([]byte("a")) })
		requireNoError(t, err)
		requireEqual(t, "value", string(value), "synced")
	}
	checkValue()
	requireEqual(t, "error of Close", errors.Is(store.Close(), errDatabaseTooLarge), true)
	store = openStore(t, dataDirectory, Options{})
	checkValue()
	requireNoError(t, store.Close())
}
