package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"
)

// A device reports a bad sector and a brief outage with the same error. A read counts
// as damage only once it has failed every retryInterval for damageTimeout.
const damageTimeout = 15 * time.Second

// retryingFileSystem repeats the reads that the device fails. The core never waits for them.
type retryingFileSystem struct {
	fileSystem
	// damagedPaths has the files for which damageTimeout has passed once. Their reads
	// are not repeated, or each bad sector would take that long every time.
	damagedPaths sync.Map
}

// repeatRead calls read until it succeeds or the timeout passes, and then returns EIO.
func (files *retryingFileSystem) repeatRead(path string, read func() error, isDeviceError func(error) bool) error {
	err := read()
	if !isDeviceError(err) {
		return err
	}
	_, isDamaged := files.damagedPaths.Load(path)
	for deadline := time.Now().Add(damageTimeout); !isDamaged && time.Now().Before(deadline); {
		time.Sleep(retryInterval)
		if err = read(); !isDeviceError(err) {
			return err
		}
	}
	files.damagedPaths.Store(path, struct{}{})
	return fmt.Errorf("%w: %w", syscall.EIO, err)
}

func isEIO(err error) bool { return errors.Is(err, syscall.EIO) }

// isReadDeviceError includes what file systems report for a checksum mismatch.
func isReadDeviceError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOMEM
}

func (files *retryingFileSystem) openFile(path string, flag int, mode fs.FileMode) (file, error) {
	var opened file
	err := files.repeatRead(path, func() (err error) {
		opened, err = files.fileSystem.openFile(path, flag, mode)
		return err
	}, func(err error) bool { return flag == os.O_RDONLY && isEIO(err) })
	if err != nil {
		return nil, err
	}
	return retryingFile{opened, files, path}, nil
}

type retryingFile struct {
	file
	files *retryingFileSystem
	path  string
}

func (opened retryingFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = opened.files.repeatRead(opened.path, func() (err error) {
		count, err = opened.file.ReadAt(buffer, offset)
		return err
	}, isReadDeviceError)
	return count, err
}

func (opened retryingFile) getSize() (size int64, err error) {
	err = opened.files.repeatRead(opened.path, func() (err error) {
		size, err = opened.file.getSize()
		return err
	}, isEIO)
	return size, err
}
