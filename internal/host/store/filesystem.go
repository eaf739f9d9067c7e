package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	directoryMode   fs.FileMode = 0o700
	fileMode        fs.FileMode = 0o600
	temporarySuffix             = ".tmp"
)

// fileSystem is all the I/O of a Store. Tests inject one that loses power.
type fileSystem interface {
	openFile(path string, flag int, mode fs.FileMode) (file, error)
	rename(oldPath, newPath string) error
	remove(path string) error
	makeDirectory(path string) error
	listDirectory(path string) ([]string, error)
	syncDirectory(path string) error
	// lockFile returns ErrLocked if the lock is held.
	lockFile(path string) (io.Closer, error)
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	getSize() (int64, error)
	syncData() error
}

type osFileSystem struct{}

func (osFileSystem) openFile(path string, flag int, mode fs.FileMode) (file, error) {
	opened, err := openWithoutAccessTime(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return osFile{opened}, nil
}

func (osFileSystem) remove(path string) error { return os.Remove(path) }

func (osFileSystem) makeDirectory(path string) error { return os.MkdirAll(path, directoryMode) }

func (osFileSystem) listDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

type osFile struct{ *os.File }

func (opened osFile) getSize() (int64, error) {
	info, err := opened.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// closeQuietly closes a file whose content is unmodified, synced or discarded,
// so that an error cannot mean a loss.
func closeQuietly(closer io.Closer) { _ = closer.Close() }

// isDamage reports whether err proves that data is missing. Any other error leaves the data unknown.
func isDamage(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) }

// isBadPage reports whether the result that came with err is usable apart from the bad pages.
func isBadPage(err error) bool { return errors.Is(err, errBadPage) }

// readRange fills buffer from offset on. It zeroes the bytes that are missing, which then
// fail their checksum. It zeroes bad pages too, and then returns an errBadPage.
func readRange(files fileSystem, path string, offset int64, buffer []byte) error {
	count := 0
	opened, err := files.openFile(path, os.O_RDONLY, 0)
	if err == nil {
		defer closeQuietly(opened)
		count, err = opened.ReadAt(buffer, offset)
	}
	// A read stops at the first bad sector; the following ones may be intact.
	var pageErr error
	for isBadPage(err) && opened != nil && count < len(buffer) {
		const pageSize = 4096
		next := min(len(buffer), count+pageSize-int((offset+int64(count))%pageSize))
		clear(buffer[count:next])
		pageErr = err
		count, err = opened.ReadAt(buffer[next:], offset+int64(next))
		count += next
	}
	clear(buffer[count:])
	if err == nil || isDamage(err) {
		return pageErr
	}
	return err
}

func getFileSize(files fileSystem, path string) (int64, error) {
	opened, err := files.openFile(path, os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer closeQuietly(opened)
	return opened.getSize()
}

func readFile(files fileSystem, path string) ([]byte, error) {
	size, err := getFileSize(files, path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	return data, readRange(files, path, 0, data)
}

func removeIfExists(files fileSystem, path string) error {
	if err := files.remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func writeAndSync(opened file, data []byte, offset int64) error {
	if _, err := opened.WriteAt(data, offset); err != nil {
		return err
	}
	return opened.syncData()
}

// LockFile locks the file at path, which it creates, until Close or the end of the
// process. It returns ErrLocked if the lock is held.
func LockFile(path string) (io.Closer, error) { return osFileSystem{}.lockFile(path) }

// WriteFileAtomically replaces the file at path with data, durably. After a
// crash the file has either its previous content or data. An error means that it
// has its previous content, unless the error wraps ErrOutcomeUnknown. Calls for
// one path must not overlap.
func WriteFileAtomically(path string, data []byte, mode fs.FileMode) error {
	return replaceFile(osFileSystem{}, path, data, mode)
}

func replaceFile(files fileSystem, path string, data []byte, mode fs.FileMode) error {
	temporaryPath := path + temporarySuffix
	if err := removeIfExists(files, temporaryPath); err != nil {
		return err
	}
	temporary, err := files.openFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(temporary, data, 0), temporary.Close()); err != nil {
		return errors.Join(err, files.remove(temporaryPath))
	}
	if err := files.rename(temporaryPath, path); err != nil {
		// POSIX leaves the target unchanged after every error except EIO.
		if isEIO(err) {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		return errors.Join(err, removeIfExists(files, temporaryPath))
	}
	if err := files.syncDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return nil
}
