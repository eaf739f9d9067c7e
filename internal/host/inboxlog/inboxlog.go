// Package inboxlog stores the delivery log with its key index, its checkpoints and the archive of what retention has removed.
// docs/disk-format.md describes the files and what
// survives which failure.
// The command "go test -run '^$' -bench . -entries 1000000" measures reads and appends.
package inboxlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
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

const logDirectoryName = "inbox"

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
	// NewTimer returns the timers that start commits. The default is wait.NewRuntimeTimer.
	NewTimer func(run func()) wait.Timer
	// MaxMessageRate is the network's capacity in messages per second. The log keeps tailDuration of that in memory.
	MaxMessageRate int
	// HiddenPayloads, unless it is nil, describes the messages that a GapRetention does not count.
	HiddenPayloads *HiddenPayloads
	// Logger receives failures and repairs. By default they are discarded.
	Logger *slog.Logger

	// Tests replace the defaults of these fields.
	Files diskio.FileSystem
	// SegmentSize is the size at which a segment is full.
	SegmentSize int64
	// TailSize bounds the bytes of entries in memory, unless they are unsynced.
	TailSize int
	// keyFlushCount is the number of entries between two writes of key files.
	keyFlushCount int
	// filterBudgetSize bounds the filters of the key files before the latest hours.
	filterBudgetSize int
}

const (
	// Neighbors and streams read a message within tailDuration. From the disk it would have to be hashed again.
	tailDuration = 1500 * time.Millisecond
	minTailSize  = 3 << 20
)

// ApplyDefaults fills the fields that are zero.
func (options *Options) ApplyDefaults() {
	options.CommitInterval = cmp.Or(options.CommitInterval, 250*time.Millisecond)
	if options.NewTimer == nil {
		options.NewTimer = wait.NewRuntimeTimer
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Files = cmp.Or[diskio.FileSystem](options.Files, diskio.OS{})
	if options.RetentionSize > 0 {
		options.SegmentSize = cmp.Or(options.SegmentSize, min(maxSegmentSize, max(options.RetentionSize/retentionGranularity, 1)))
	}
	options.SegmentSize = cmp.Or(options.SegmentSize, maxSegmentSize)
	options.TailSize = cmp.Or(options.TailSize, max(minTailSize, int(tailDuration.Seconds()*float64(options.MaxMessageRate*message.MaxPayloadSize))))
	// With the 1/8 that stays in memory after a flush, this fits a map of 32,768 slots.
	options.keyFlushCount = cmp.Or(options.keyFlushCount, 22_000)
	options.filterBudgetSize = cmp.Or(options.filterBudgetSize, 4<<20)
}

// Store is an open log. Its methods are safe for concurrent use.
type Store struct {
	// SearchIndex, unless it is nil, serves Search.Plan. Set it before the first search.
	SearchIndex SearchIndex

	log        *diskLog
	idPrefixes idPrefixTable
	closeOnce  sync.Once
}

// Open creates or recovers the log in dataDirectory, which no other process may use.
func Open(dataDirectory string, options Options) (*Store, error) {
	if options.RetentionAge < 0 || options.RetentionSize < 0 || options.CommitInterval < 0 {
		return nil, fmt.Errorf("retention age %v, retention size %d and commit interval %v must not be negative",
			options.RetentionAge, options.RetentionSize, options.CommitInterval)
	}
	options.ApplyDefaults()
	directory := filepath.Join(dataDirectory, logDirectoryName)
	names, _ := options.Files.ListDirectory(directory) // openLog creates it, or reports the error.
	diskio.SyncExistingFiles(options.Files, options.Logger, directory, names)
	log, err := openLog(options.Files, directory, options)
	if err != nil {
		return nil, err
	}
	return &Store{log: log}, nil
}

// Log returns the delivery log. It must not be used after Close.
func (store *Store) Log() inbox.Log { return store.log }

// Err returns the failure that currently keeps the log from being written, such
// as a full disk, or nil. The Store retries every second and keeps the unsynced
// entries in memory meanwhile.
func (store *Store) Err() error {
	store.log.mutex.Lock()
	defer store.log.mutex.Unlock()
	return cmp.Or(store.log.getCommitErrorLocked(), store.log.maintenanceErr, store.log.archiverErr)
}

// ReadErr returns a recent failure to read the log, such as EIO, EMFILE or EACCES, or nil.
func (store *Store) ReadErr() error { return store.log.files.GetRecentError() }

// GetFiles returns the file system whose failed reads ReadErr reports.
func (store *Store) GetFiles() diskio.FileSystem { return store.log.files }

// Close syncs everything. After an error, entries from
// SyncedEnd on may be lost. Further calls do nothing.
func (store *Store) Close() (err error) {
	store.closeOnce.Do(func() { err = store.log.close() })
	return err
}
