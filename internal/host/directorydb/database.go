// Package directorydb is a directory's database on disk, which implements directory.Storage (docs/disk-format.md).
//
// The signing key and raft's state are one journal (values.go, journal.go). The index is a sequence of immutable
// segment files, and a second journal for the segment that is being written (index.go, segment.go, sealing.go).
// Every byte that is used has a checksum, so damage gives an error and never a wrong answer.
package directorydb

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// The names in the data directory.
const (
	FileName           = "directory.db"
	IndexDirectoryName = "directory.index"
)

// Database has no key, and no memory or goroutines, until its node is first appointed.
// Only the core may call the methods of directory.Storage other than GetKey.
type Database struct {
	files         diskio.FileSystem
	dataDirectory string
	logger        *slog.Logger
	// slackSize is defaultSlackSize, except in tests.
	slackSize int64

	// load sets these before key.
	values      *valueStore
	index       *indexStore
	reader      *reader
	writeSignal chan struct{}
	stopped     chan struct{}
	goroutines  sync.WaitGroup
	commitTimer operationTimer

	mutex       sync.Mutex
	key         ed25519.PrivateKey
	unsynced    []queuedWrite
	syncedCount uint64
	writeErr    error
}

var _ directory.Storage = (*Database)(nil)

// Open loads the database in dataDirectory, if there is one. It first migrates that of an earlier release.
func Open(files diskio.FileSystem, dataDirectory string, logger *slog.Logger) (*Database, error) {
	return openDatabase(files, dataDirectory, logger, defaultSlackSize)
}

func openDatabase(files diskio.FileSystem, dataDirectory string, logger *slog.Logger, slackSize int64) (*Database, error) {
	database := &Database{files: files, dataDirectory: dataDirectory, logger: logger, slackSize: slackSize}
	path, magic := filepath.Join(dataDirectory, FileName), make([]byte, diskformat.MagicSize)
	_, err := diskio.GetFileSize(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return database, nil
	}
	if err == nil {
		err = diskio.ReadRange(files, path, 0, magic)
	}
	if err == nil && !bytes.Equal(magic, []byte(valueFormat.Magic)) {
		err = addValueAdvice(migrateDatabase(files, dataDirectory, defaultSegmentLength, logger))
	}
	if err == nil {
		err = database.load()
	}
	if err != nil {
		return nil, err
	}
	return database, nil
}

// addValueAdvice says what to do if err is damage of FileName.
func addValueAdvice(err error) error {
	if errors.Is(err, diskformat.ErrCorrupt) {
		return fmt.Errorf("%w; delete %s and have the operator appoint the directories again", err, FileName)
	}
	return err
}

// addIndexAdvice says what to do if err is damage of the index.
func addIndexAdvice(err error) error {
	if errors.Is(err, diskformat.ErrCorrupt) {
		return fmt.Errorf("%w; stop the node and delete %s, which it then fetches from the other directories", err, IndexDirectoryName)
	}
	return err
}

func (database *Database) load() error {
	values, index := newValueStore(database.files, filepath.Join(database.dataDirectory, FileName), nil), newIndexStore(database.files, filepath.Join(database.dataDirectory, IndexDirectoryName))
	values.journal.slackSize, index.journal.slackSize = database.slackSize, database.slackSize
	err := addValueAdvice(values.journal.open(values.replayRecord))
	if err == nil {
		err = database.files.SyncDirectory(database.dataDirectory) // A killed process may have left a rename that is not synced.
	}
	if err == nil {
		err = addIndexAdvice(index.load())
	}
	if err != nil {
		values.journal.close()
		index.close()
		return err
	}
	database.values, database.index, database.writeSignal, database.stopped = values, index, make(chan struct{}, 1), make(chan struct{})
	database.startReads()
	database.goroutines.Go(database.runCommits)
	database.mutex.Lock()
	defer database.mutex.Unlock()
	database.key = ed25519.NewKeyFromSeed(values.seed)
	return nil
}

// Create durably gives a node that is not running an empty database with the key of seed, in
// place of any other. A seed whose key has signed anything must never be used again.
func Create(dataDirectory string, seed [ed25519.SeedSize]byte) error {
	if err := diskio.CreateDirectory(dataDirectory); err != nil {
		return err
	}
	return createDatabase(diskio.OS{}, dataDirectory, defaultSegmentLength, seed[:], nil)
}

// createDatabase replaces FileName last, so a crash leaves that file as it was, or the whole result of fill, which may be nil.
func createDatabase(files diskio.FileSystem, dataDirectory string, segmentLength chain.Position, seed []byte, fill func(*valueStore, *indexStore) error) error {
	values, index := newValueStore(files, filepath.Join(dataDirectory, FileName), seed), newIndexStore(files, filepath.Join(dataDirectory, IndexDirectoryName))
	defer values.journal.close()
	defer index.close()
	err := index.create(segmentLength)
	if err == nil && fill != nil {
		err = fill(values, index)
	}
	if err == nil {
		err = values.journal.rewrite()
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", values.journal.path, err)
	}
	return nil
}

// CreateKey returns the public key, and durably creates it and the database if there is none. Calls must not overlap with each other or with Close.
func (database *Database) CreateKey() (chain.DirectoryKey, error) {
	if database.GetKey() == nil {
		seed := make([]byte, ed25519.SeedSize)
		_, _ = rand.Read(seed) // It never returns an error.
		if err := createDatabase(database.files, database.dataDirectory, defaultSegmentLength, seed, nil); err != nil {
			return chain.DirectoryKey{}, err
		}
		if err := database.load(); err != nil {
			return chain.DirectoryKey{}, err
		}
	}
	return chain.DirectoryKey(database.GetKey()[ed25519.SeedSize:]), nil
}

// GetKey implements directory.Storage.
func (database *Database) GetKey() ed25519.PrivateKey {
	database.mutex.Lock()
	defer database.mutex.Unlock()
	return database.key
}

// Close syncs all writes.
func (database *Database) Close() error {
	if database.GetKey() == nil {
		return nil
	}
	close(database.stopped)
	database.goroutines.Wait()
	defer database.values.journal.close()
	defer database.index.close()
	for {
		if isDone, err := database.commitNext(); isDone || err != nil {
			return err
		}
	}
}
