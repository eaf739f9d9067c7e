//go:build unix

package diskio

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(path string) error {
	directory, err := openWithoutAccessTime(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer CloseQuietly(directory)
	return directory.Sync()
}

// LockFile implements FileSystem.
func (OS) LockFile(path string) (io.Closer, error) {
	opened, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, FileMode)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(opened.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		CloseQuietly(opened)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, &fs.PathError{Op: "flock", Path: path, Err: err}
	}
	return opened, nil
}

// IsEIO reports whether err is a failure of the device.
func IsEIO(err error) bool { return errors.Is(err, syscall.EIO) }

// IsDiskFull reports whether err is a lack of space or quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
