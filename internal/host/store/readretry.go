package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// damageTimeout is how long a read is repeated, once per retryInterval.
const damageTimeout = 15 * time.Second

// readErrorLifetime is how long ReadErr reports a failure. A later success does not end
// that, because it may be of another file.
const readErrorLifetime = 30 * time.Second

// errBadPage: a read has failed for damageTimeout while the device served other reads.
// Readers may skip the bytes, but the bytes may become readable again, so nothing that
// is stored may depend on their absence.
var errBadPage = errors.New("the disk cannot read a part of the file")

// retryingFileSystem repeats the reads that the device fails, and records every failed
// read. The core never waits for them.
type retryingFileSystem struct {
	fileSystem
	// probePath is a file that is read to distinguish a bad sector from an outage of the
	// device, which give the same error.
	probePath string
	// damagedPaths has the files that have caused an errBadPage. Their reads are repeated
	// only once, or each bad sector would take damageTimeout every time.
	damagedPaths sync.Map
	lastFailure  atomic.Pointer[readFailure]
}

type readFailure struct {
	err  error
	time time.Time
}

// ReadErr returns a recent failure to read the log, such as EIO, EMFILE or EACCES, or nil.
func (store *Store) ReadErr() error {
	if failure := store.log.files.lastFailure.Load(); failure != nil && time.Since(failure.time) <= readErrorLifetime {
		return failure.err
	}
	return nil
}

// repeatRead calls read until the device serves it or the timeout passes.
func (files *retryingFileSystem) repeatRead(path string, read func() error, isDeviceError func(error) bool) error {
	retryCount, delay := int(damageTimeout/retryInterval), retryInterval
	if _, isDamaged := files.damagedPaths.Load(path); isDamaged {
		retryCount, delay = 1, 0
	}
	for isDeviceWorking := true; ; retryCount-- {
		err := read()
		if err != nil && !isDamage(err) {
			files.lastFailure.Store(&readFailure{err, time.Now()})
		}
		if !isDeviceError(err) {
			return err
		}
		isDeviceWorking = isDeviceWorking && files.probeDevice() == nil
		switch {
		case retryCount > 0:
			time.Sleep(delay)
		case isDeviceWorking:
			files.damagedPaths.Store(path, struct{}{})
			return fmt.Errorf("%w: %w", errBadPage, err)
		default:
			return err
		}
	}
}

// probeDevice reads a byte of probePath, past the page cache where the system allows that.
func (files *retryingFileSystem) probeDevice() error {
	opened, err := files.fileSystem.openFile(files.probePath, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer closeQuietly(opened)
	if cached, isCached := opened.(interface{ evictCache() }); isCached {
		cached.evictCache()
	}
	_, err = opened.ReadAt(make([]byte, 1), 0)
	return err
}

// isReadDeviceError includes what file systems report for a checksum mismatch.
func isReadDeviceError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && errno != syscall.ENOMEM
}

func (files *retryingFileSystem) openFile(path string, flag int, mode fs.FileMode) (file, error) {
	if flag != os.O_RDONLY {
		opened, err := files.fileSystem.openFile(path, flag, mode)
		return files.wrapFile(opened, path, err)
	}
	var opened file
	err := files.repeatRead(path, func() (err error) {
		opened, err = files.fileSystem.openFile(path, flag, mode)
		return err
	}, isEIO)
	return files.wrapFile(opened, path, err)
}

func (files *retryingFileSystem) wrapFile(opened file, path string, err error) (file, error) {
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
