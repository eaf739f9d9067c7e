package api

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"treecast/internal/host/diskio"
)

// SessionDirectorySuffix follows the path of a node's key file in that of its sessions' directory.
const SessionDirectorySuffix = ".sessions"

const (
	// maxSessionCount bounds the sessions. A further one ends the oldest.
	maxSessionCount = 256
	// revokedSuffix ends the file name of a revoked session.
	revokedSuffix = ".revoked"
	// expiryCheckInterval is short, because a timer stands still while the host is suspended.
	expiryCheckInterval = time.Minute
	// sessionWriteTimeout is how long a login or a revocation waits for the disk.
	sessionWriteTimeout = 20 * time.Second
)

// session is one login of a browser.
type session struct {
	// expiry is in seconds of Unix time.
	expiry int64
	id     string
}

func (s session) String() string { return fmt.Sprintf("%d.%s", s.expiry, s.id) }

func (s session) isExpired() bool { return time.Now().Unix() >= s.expiry }

// parseSession reads the first two fields of a session token. A malformed text gives an expired session.
func parseSession(text string) session {
	expiryText, rest, _ := strings.Cut(text, ".")
	id, _, _ := strings.Cut(rest, ".")
	expiry, err := strconv.ParseInt(expiryText, 10, 64)
	if err != nil {
		return session{}
	}
	return session{expiry, id}
}

type sessionRecord struct {
	session
	// A revoked session keeps its record, so that further uses of its code are reported.
	isRevoked bool
}

func (record sessionRecord) getFileName() string {
	if record.isRevoked {
		return record.String() + revokedSuffix
	}
	return record.String()
}

// sessionTable has a file in directory for each session. A revocation removes it first, so it
// needs no free space, and a lost file can only end a session.
type sessionTable struct {
	// prefix is the content of a session's file, which ties it to the api_token. That of an earlier release is empty.
	directory, prefix string

	mutex    sync.Mutex
	isLoaded bool
	// records are oldest first.
	records []sessionRecord
	// isExpiryScheduled: a timer will call removeExpired.
	isExpiryScheduled bool
	// lastWrite is the latest queued change of directory, or nil.
	lastWrite *sessionWrite
}

// sessionWrite is a change of the sessions' directory. err is set before done is closed.
type sessionWrite struct {
	done chan struct{}
	err  error
}

func (write *sessionWrite) waitForResult() error {
	select {
	case <-write.done:
		return write.err
	case <-time.After(sessionWriteTimeout):
		return fmt.Errorf("the disk gave no result within %v", sessionWriteTimeout)
	}
}

// queueWriteLocked runs changeFiles after all earlier changes, and without the mutex, which every request of a page needs.
func (table *sessionTable) queueWriteLocked(changeFiles func() error) *sessionWrite {
	previous, write := table.lastWrite, &sessionWrite{done: make(chan struct{})}
	table.lastWrite = write
	go func() {
		if previous != nil {
			<-previous.done
		}
		write.err = changeFiles()
		close(write.done)
	}()
	return write
}

func newSessionTable(directory, prefix string) *sessionTable {
	table := &sessionTable{directory: directory, prefix: prefix}
	table.removeExpired()
	return table
}

// removeExpired removes the files of expired sessions, whose names show when the inbox was opened.
func (table *sessionTable) removeExpired() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.trimLocked(maxSessionCount)
	table.isExpiryScheduled = false
	table.scheduleExpiryLocked()
}

func (table *sessionTable) scheduleExpiryLocked() {
	if !table.isExpiryScheduled && len(table.records) > 0 {
		table.isExpiryScheduled = true
		time.AfterFunc(expiryCheckInterval, table.removeExpired)
	}
}

// trimLocked removes the expired sessions, and the oldest beyond maxCount.
func (table *sessionTable) trimLocked(maxCount int) {
	_ = table.loadLocked()
	for len(table.records) > maxCount || len(table.records) > 0 && table.records[0].isExpired() {
		path := table.getPath(table.records[0])
		table.queueWriteLocked(func() error { return diskio.RemoveFile(path) })
		table.records = table.records[1:]
	}
}

// loadLocked reads the directory, unless an earlier call has.
func (table *sessionTable) loadLocked() error {
	if table.isLoaded {
		return nil
	}
	files, err := os.ReadDir(table.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the inbox's sessions: %w", err)
	}
	for _, file := range files {
		stored := sessionRecord{parseSession(file.Name()), strings.HasSuffix(file.Name(), revokedSuffix)}
		isWellFormed := stored.getFileName() == file.Name()
		// The return of the earlier api_token must not revive the session. Its record lets a page from a file read the refusal.
		if isWellFormed && !stored.isRevoked && table.hasOtherPrefix(stored) {
			validPath := table.getPath(stored)
			stored.isRevoked = true
			_ = diskio.RemoveFile(validPath)                                  // The next start repeats it.
			_ = diskio.WriteFileAtomically(table.getPath(stored), nil, 0o600) // The revocation holds without this file.
		}
		switch index := table.findLocked(stored.id); {
		case !isWellFormed:
		case index < 0:
			table.records = append(table.records, stored)
		case stored.isRevoked: // A restored copy of the session's file sorts before this one.
			table.records[index] = stored
			table.queueWriteLocked(func() error { return diskio.RemoveFile(table.getPath(sessionRecord{session: stored.session})) })
		}
	}
	slices.SortStableFunc(table.records, func(a, b sessionRecord) int { return cmp.Compare(a.expiry, b.expiry) })
	table.isLoaded = true
	return nil
}

func (table *sessionTable) hasOtherPrefix(stored sessionRecord) bool {
	content, err := os.ReadFile(table.getPath(stored))
	return err == nil && len(content) > 0 && string(content) != table.prefix
}

func (table *sessionTable) findLocked(id string) int {
	return slices.IndexFunc(table.records, func(record sessionRecord) bool { return record.id == id })
}

func (table *sessionTable) getPath(stored sessionRecord) string {
	return filepath.Join(table.directory, stored.getFileName())
}

func (table *sessionTable) hasRecord(id string) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.findLocked(id) >= 0
}

func (table *sessionTable) isValid(claimed session) (bool, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	err := table.loadLocked()
	if index := table.findLocked(claimed.id); index >= 0 {
		return !table.records[index].isRevoked && !claimed.isExpired(), nil
	}
	return false, err
}

// addSession takes effect even if the write fails, so that a desk with a full disk can still read. Its session then ends with the process.
func (table *sessionTable) addSession(created session) *sessionWrite {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.trimLocked(maxSessionCount - 1)
	record := sessionRecord{session: created}
	table.records = append(table.records, record)
	table.scheduleExpiryLocked()
	return table.queueWriteLocked(func() error {
		return errors.Join(diskio.CreateDirectory(table.directory), diskio.WriteFileAtomically(table.getPath(record), []byte(table.prefix), 0o600))
	})
}

// revokeSession ends the session with id, durably once write has succeeded. write is nil if there is no such session.
func (table *sessionTable) revokeSession(id string) (write *sessionWrite, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	err = table.loadLocked()
	index := table.findLocked(id)
	if index < 0 {
		return nil, err
	}
	table.records[index].isRevoked = true
	record := table.records[index]
	return table.queueWriteLocked(func() error {
		err := diskio.RemoveFile(table.getPath(sessionRecord{session: record.session}))
		_ = diskio.WriteFileAtomically(table.getPath(record), nil, 0o600) // The revocation holds without this file.
		return err
	}), nil
}
