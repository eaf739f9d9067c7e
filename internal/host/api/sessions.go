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

	"treecast/internal/host/store"
)

// SessionDirectorySuffix follows the path of a node's key file in that of its sessions' directory.
const SessionDirectorySuffix = ".sessions"

// maxSessionCount bounds the sessions. A further one ends the oldest.
const maxSessionCount = 256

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
	// isRevoked is only in memory, so that further uses of the code are still reported.
	isRevoked bool
}

// sessionTable has an empty file in directory for each valid session. So a revocation
// needs no free space, and a lost file can only end a session.
type sessionTable struct {
	directory string

	mutex    sync.Mutex
	isLoaded bool
	// records are oldest first.
	records []sessionRecord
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
		if stored := parseSession(file.Name()); stored.String() == file.Name() && table.findLocked(stored.id) < 0 {
			table.records = append(table.records, sessionRecord{session: stored})
		}
	}
	slices.SortStableFunc(table.records, func(a, b sessionRecord) int { return cmp.Compare(a.expiry, b.expiry) })
	table.isLoaded = true
	return nil
}

func (table *sessionTable) findLocked(id string) int {
	return slices.IndexFunc(table.records, func(record sessionRecord) bool { return record.id == id })
}

func (table *sessionTable) getPath(stored session) string {
	return filepath.Join(table.directory, stored.String())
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

// addSession ignores the disk's errors, so that a desk with a full disk can still read. Its session then ends with the process.
func (table *sessionTable) addSession(created session) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	_ = table.loadLocked()
	for len(table.records) >= maxSessionCount || len(table.records) > 0 && table.records[0].isExpired() {
		_ = store.RemoveFile(table.getPath(table.records[0].session))
		table.records = table.records[1:]
	}
	table.records = append(table.records, sessionRecord{session: created})
	if store.CreateDirectory(table.directory) == nil {
		_ = store.WriteFileAtomically(table.getPath(created), nil, 0o600)
	}
}

// revokeSession ends the session with id, durably unless it returns an error.
func (table *sessionTable) revokeSession(id string) (exists bool, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	err = table.loadLocked()
	index := table.findLocked(id)
	if index < 0 {
		return false, err
	}
	table.records[index].isRevoked = true
	return true, store.RemoveFile(table.getPath(table.records[index].session))
}
