// Package diskio has the file operations that all stored data shares: durable replacement, locks, and reads that tell
// a bad sector from an outage of the device.
package diskio

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Stored data is for its owner alone. A replacement is first written under TemporarySuffix.
const (
	DirectoryMode   fs.FileMode = 0o700
	FileMode        fs.FileMode = 0o600
	TemporarySuffix             = ".tmp"
)

// PageSize is the unit of the page cache, and a multiple of common sector sizes.
const PageSize = 4096

// Errors that the errors of this package wrap.
var (
	// ErrLocked: another process holds the lock.
	ErrLocked = errors.New("it is in use by another process")
	// ErrOutcomeUnknown: a replacement failed so late that after a restart the file
	// may have either its previous or its new content.
	ErrOutcomeUnknown = errors.New("the file may or may not have been replaced")
)

// FileSystem is all the I/O on a data directory. Tests inject one that loses power.
type FileSystem interface {
	OpenFile(path string, flag int, mode fs.FileMode) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	MakeDirectory(path string) error
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	// LockFile returns ErrLocked if the lock is held.
	LockFile(path string) (io.Closer, error)
}

// File is an open file of a FileSystem.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	GetSize() (int64, error)
	SyncData() error
	// Preallocate reserves the blocks of a range, if the system can, and leaves the size unchanged. Truncate frees them.
	Preallocate(offset, size int64) error
}

// OS is the FileSystem of the operating system.
type OS struct{}

// OpenFile implements FileSystem.
func (OS) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	opened, err := openWithoutAccessTime(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return osFile{opened}, nil
}

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

// MakeDirectory implements FileSystem.
func (OS) MakeDirectory(path string) error { return os.MkdirAll(path, DirectoryMode) }

// ListDirectory implements FileSystem.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

type osFile struct{ *os.File }

func (opened osFile) GetSize() (int64, error) {
	info, err := opened.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// CloseQuietly closes a file whose content is unmodified, synced or discarded,
// so that an error cannot mean a loss.
func CloseQuietly(closer io.Closer) { _ = closer.Close() }

// IsDamage reports whether err proves that data is missing. Any other error leaves the data unknown.
func IsDamage(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) }

// IsBadPage reports whether the result that came with err is usable apart from the bad pages.
func IsBadPage(err error) bool { return errors.Is(err, ErrBadPage) }

// ReadRange fills buffer from offset on. It zeroes the bytes that are missing, which then
// fail their checksum. It zeroes bad pages too, and then returns an ErrBadPage.
func ReadRange(files FileSystem, path string, offset int64, buffer []byte) error {
	count := 0
	opened, err := files.OpenFile(path, os.O_RDONLY, 0)
	if err == nil {
		defer CloseQuietly(opened)
		count, err = opened.ReadAt(buffer, offset)
	}
	// A read stops at the first bad sector; the following ones may be intact.
	var pageErr error
	for IsBadPage(err) && opened != nil && count < len(buffer) {
		next := min(len(buffer), count+PageSize-int((offset+int64(count))%PageSize))
		clear(buffer[count:next])
		pageErr = err
		count, err = opened.ReadAt(buffer[next:], offset+int64(next))
		count += next
	}
	clear(buffer[count:])
	if err == nil || IsDamage(err) {
		return pageErr
	}
	return err
}

// GetFileSize returns the size of the file at path.
func GetFileSize(files FileSystem, path string) (int64, error) {
	opened, err := files.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer CloseQuietly(opened)
	return opened.GetSize()
}

// ReadFile is ReadRange for a whole file.
func ReadFile(files FileSystem, path string) ([]byte, error) {
	size, err := GetFileSize(files, path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	return data, ReadRange(files, path, 0, data)
}

// RemoveIfExists removes the file at path, without a sync.
func RemoveIfExists(files FileSystem, path string) error {
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// WriteAndSync durably writes data at offset.
func WriteAndSync(opened File, data []byte, offset int64) error {
	if _, err := opened.WriteAt(data, offset); err != nil {
		return err
	}
	return opened.SyncData()
}

// LockFile locks the file at path, which it creates, until Close or the end of the
// process. It returns ErrLocked if the lock is held.
func LockFile(path string) (io.Closer, error) { return OS{}.LockFile(path) }

// WriteFileAtomically replaces the file at path with data, durably. After a
// crash the file has either its previous content or data. An error means that it
// has its previous content, unless the error wraps ErrOutcomeUnknown. Calls for
// one path must not overlap.
func WriteFileAtomically(path string, data []byte, mode fs.FileMode) error {
	return ReplaceFile(OS{}, path, data, mode)
}

// ReplaceFile is WriteFileAtomically on files.
func ReplaceFile(files FileSystem, path string, data []byte, mode fs.FileMode) error {
	temporaryPath := path + TemporarySuffix
	if err := RemoveIfExists(files, temporaryPath); err != nil {
		return err
	}
	temporary, err := files.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(WriteAndSync(temporary, data, 0), temporary.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryPath))
	}
	if err := files.Rename(temporaryPath, path); err != nil {
		// POSIX leaves the target unchanged after every error except EIO.
		if IsEIO(err) {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		return errors.Join(err, RemoveIfExists(files, temporaryPath))
	}
	if err := files.SyncDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}
