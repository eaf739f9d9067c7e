// Package store keeps a node's durable state in one directory: the delivery log,
// its key index, the checkpoints, the outbox and a directory's database.
// docs/disk-format.md describes the files and what
// survives which failure.
// The command "go test -run '^$' -bench . -entries 1000000" measures reads and appends.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/directorydb"
	"treecast/internal/host/diskio"
	"treecast/internal/host/outboxfile"
)

// Errors that the errors of this package wrap.
var (
	// ErrMalformedCursor: the text is not a cursor.
	ErrMalformedCursor = errors.New("malformed cursor")
	// ErrUnknownCursor: the cursor is from another log, or from a part of this one
	// that was lost when it was restored from an older copy.
	ErrUnknownCursor = errors.New("the cursor is not from this node's log, or the log was deleted or restored from an older copy")
	// ErrClosed: Close has been called.
	ErrClosed = errors.New("the store is closed")
)

const (
	lockName         = "lock"
	logDirectoryName = "inbox"
)

// Options configures a Store.
type Options struct {
	// Network is the only network for which the directory can be opened.
	Network keys.NetworkID
	// RetentionAge is how long an entry is kept after its append time, by the time passed to
	// SetRetention; it may be kept 1/16 longer. Zero means no limit.
	RetentionAge time.Duration
	// RetentionSize bounds the bytes of the entries that the core does not keep. Key files and
	// checkpoints come on top. Zero means no limit.
	RetentionSize int64
	// CommitInterval is the least time between two syncs of the log at a normal
	// load. A longer one saves syncs and delays delivery. The default is 250 ms.
	CommitInterval time.Duration
	// MaxMessageRate is the network's capacity in messages per second. The log keeps tailDuration of that in memory.
	MaxMessageRate int
	// OutboxNonceFile, unless it is empty, is a file outside the directory by which the outbox
	// notices that it was erased or restored from an older copy; see outbox.Snapshot.IsRestored.
	OutboxNonceFile string
	// HiddenPayloads, unless it is nil, describes the messages that a GapRetention does not count.
	HiddenPayloads *HiddenPayloads
	// Logger receives failures and repairs. By default they are discarded.
	Logger *slog.Logger

	// Tests replace the defaults of these fields.
	files diskio.FileSystem
	// segmentSize is the size at which a segment is full.
	segmentSize int64
	// tailSize bounds the bytes of entries in memory, unless they are unsynced.
	tailSize int
	// keyFlushCount is the number of entries between two writes of key files.
	keyFlushCount int
	// filterBudgetSize bounds the filters of the key files before the latest hours.
	filterBudgetSize int
	// minIndexedSize is the size of the smallest log that gets a search index.
	minIndexedSize int64
}

const (
	// Neighbors and streams read a message within tailDuration. From the disk it would have to be hashed again.
	tailDuration = 1500 * time.Millisecond
	minTailSize  = 3 << 20
)

func (options *Options) applyDefaults() {
	options.CommitInterval = cmp.Or(options.CommitInterval, 250*time.Millisecond)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.files = cmp.Or[diskio.FileSystem](options.files, diskio.OS{})
	options.segmentSize = cmp.Or(options.segmentSize, maxSegmentSize)
	if options.RetentionSize > 0 {
		options.segmentSize = min(options.segmentSize, options.RetentionSize/retentionGranularity)
	}
	options.tailSize = cmp.Or(options.tailSize, max(minTailSize, int(tailDuration.Seconds()*float64(options.MaxMessageRate*message.MaxPayloadSize))))
	// With the 1/8 that stays in memory after a flush, this fits a map of 32,768 slots.
	options.keyFlushCount = cmp.Or(options.keyFlushCount, 22_000)
	options.filterBudgetSize = cmp.Or(options.filterBudgetSize, 4<<20)
	options.minIndexedSize = cmp.Or(options.minIndexedSize, defaultMinIndexedSize)
}

// Store is an open data directory. Its methods are safe for concurrent use.
type Store struct {
	directory string
	lock      io.Closer
	log       *diskLog
	database  *directorydb.Database

	idPrefixes idPrefixTable
	terms      termIndex
	frames     *FrameTable
	pins       *listFile[Entry]
	amendments *listFile[Entry]
	watches    *listFile[Watch]

	// mutex serializes Close and the outbox's I/O.
	mutex    sync.Mutex
	isClosed bool
	// outbox is nil before ReadOutbox.
	outbox           *outboxfile.File
	outboxGeneration uint64
}

// Open creates or recovers the state in directory and locks it until Close.
func Open(directory string, options Options) (*Store, error) {
	if options.RetentionAge < 0 || options.RetentionSize < 0 || options.CommitInterval < 0 {
		return nil, fmt.Errorf("retention age %v, retention size %d and commit interval %v must not be negative",
			options.RetentionAge, options.RetentionSize, options.CommitInterval)
	}
	options.applyDefaults()
	store := &Store{directory: directory, terms: termIndex{searchSignal: make(signal, 1), blocks: map[inbox.Position][]termBlock{}}}
	if err := store.open(options); err != nil {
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

func (store *Store) open(options Options) (err error) {
	files := options.files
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
	if err := store.openLists(options); err != nil {
		return err
	}
	if err := files.SyncDirectory(store.directory); err != nil {
		return err
	}
	store.syncExistingFiles(options)
	if store.database, err = directorydb.Open(files, store.directory, options.Logger); err != nil {
		return err
	}
	store.log, err = openLog(files, filepath.Join(store.directory, logDirectoryName), options)
	store.frames = &FrameTable{log: store.log, path: filepath.Join(store.directory, frameTableName)}
	store.frames.Reset()
	_ = files.Remove(store.frames.path) // A killed process may have left it.
	return err
}

// syncExistingFiles makes a directory durable that was just restored from a copy,
// which tools such as cp leave in the page cache. A failure does not prevent the
// start, because a full or partly damaged disk must not.
func (store *Store) syncExistingFiles(options Options) {
	paths, logDirectory := []string{filepath.Join(store.directory, outboxName), store.pins.path, store.watches.path}, filepath.Join(store.directory, logDirectoryName)
	names, _ := options.files.ListDirectory(logDirectory) // openLog creates it, or reports the error.
	for _, name := range names {
		paths = append(paths, filepath.Join(logDirectory, name))
	}
	for _, path := range paths {
		// Windows syncs only a file that is open for writing.
		opened, err := options.files.OpenFile(path, os.O_RDWR, 0)
		if err == nil {
			err = errors.Join(opened.SyncData(), opened.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			options.Logger.Warn("cannot sync an existing file", "file", filepath.Base(path), "error", err)
		}
	}
}

// Log returns the delivery log. It must not be used after Close.
func (store *Store) Log() inbox.Log { return store.log }

// Err returns the failure that currently keeps the log from being written, such
// as a full disk, or nil. The Store retries every second and keeps the unsynced
// entries in memory meanwhile.
func (store *Store) Err() error {
	store.log.mutex.Lock()
	defer store.log.mutex.Unlock()
	return cmp.Or(store.log.getCommitErrorLocked(), store.log.maintenanceErr, store.log.archiverErr, store.database.Err())
}

// ReadErr returns a recent failure to read the log, such as EIO, EMFILE or EACCES, or nil.
func (store *Store) ReadErr() error { return store.log.files.GetRecentError() }

// Close syncs everything and releases the directory. After an error, entries from
// SyncedEnd on may be lost. Further calls do nothing.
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
	return errors.Join(store.log.close(), store.database.Close(), store.lock.Close())
}
