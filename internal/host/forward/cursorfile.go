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
	if err := diskio.WriteFileAtomically(file.path, []byte(cursor+"\n"), 0o600); err != nil {
		return fmt.Errorf("write the cursor file: %w", err)
	}
	file.cursor.Store(&cursor)
	return nil
}

func (file *cursorFile) close() { _ = file.lock.Close() }
