package forward

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"

	"treecast/internal/host/diskio"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// cursorFile holds one cursor as a line of text. An absent or empty file means the start of the log.
type cursorFile struct {
	path   string
	cursor atomic.Pointer[string]
	// isNew: the file did not exist at the start.
	isNew bool
	// lock keeps a second process from advancing the cursor past entries that this one's webhook lacks.
	lock io.Closer
	// opened is the file that storeCursor has last written, or nil.
	opened *os.File
}

func openCursorFile(path string) (*cursorFile, error) {
	lock, err := diskio.LockFile(path + ".lock")
	if errors.Is(err, diskio.ErrLocked) {
		return nil, fmt.Errorf("another process uses the cursor file %s; each webhook needs its own", path)
	} else if err != nil {
		return nil, fmt.Errorf("lock the cursor file: %w", err)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("read the cursor file: %w", err), lock.Close())
	}
	file := &cursorFile{path: path, isNew: err != nil, lock: lock}
	// The log shows the empty cursor as "", and users copy it from there.
	file.cursor.Store(new(strings.Trim(strings.TrimSpace(string(content)), `"`)))
	return file, nil
}

func (file *cursorFile) getCursor() string { return *file.cursor.Load() }

func (file *cursorFile) storeCursor(cursor string) error {
	file.closeOpened()
	if err := diskio.WriteFileAtomically(file.path, []byte(cursor+"\n"), 0o600); err != nil {
		return fmt.Errorf("write the cursor file: %w", err)
	}
	file.cursor.Store(&cursor)
	file.opened, _ = os.OpenFile(file.path, os.O_WRONLY, 0) // Without it, advanceCursor replaces the file.
	return nil
}

// advanceCursor is storeCursor without the wait for the disk, which would delay each request. It overwrites part of one sector,
// so a power failure leaves this cursor or an earlier one.
func (file *cursorFile) advanceCursor(cursor string) error {
	if previous := file.getCursor(); cursor == previous {
		return nil
	} else if file.opened == nil || len(cursor) != len(previous) {
		return file.storeCursor(cursor)
	}
	if _, err := file.opened.WriteAt([]byte(cursor), 0); err != nil {
		return fmt.Errorf("write the cursor file: %w", err)
	}
	file.cursor.Store(&cursor)
	return nil
}

func (file *cursorFile) closeOpened() {
	if file.opened != nil {
		_, _ = file.opened.Sync(), file.opened.Close() // A lost write only repeats entries.
		file.opened = nil
	}
}

func (file *cursorFile) close() {
	file.closeOpened()
	_ = file.lock.Close()
}
