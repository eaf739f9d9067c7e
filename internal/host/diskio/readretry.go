package diskio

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

// DamageTimeout is how long a read is repeated, once per retryInterval.
const DamageTimeout, retryInterval = 15 * time.Second, time.Second

// ReadErrorLifetime is how long GetRecentError reports a failure. A later success does not end
// that, because it may be of another file.
const ReadErrorLifetime = 30 * time.Second

// ErrBadPage means that a read has failed for DamageTimeout while the device served other reads.
// Readers may skip the bytes, but the bytes may become readable again, so nothing that
// is stored may depend on their absence.
var ErrBadPage = errors.New("the disk cannot read a part of the file")

// RetryingFileSystem repeats the reads that the device fails, and records every failed
// read. The core never waits for them.
type RetryingFileSystem struct {
	FileSystem
	// ProbePath is a file that is read to distinguish a bad sector from an outage of the
	// device, which give the same error.
	ProbePath string
	// damagedPaths has the files that have caused an ErrBadPage. Their reads are repeated
	// only once, or each bad sector would take DamageTimeout every time.
	damagedPaths sync.Map
	lastFailure  atomic.Pointer[readFailure]
	failureCount atomic.Uint64
}

type readFailure struct {
	err  error
	time time.Time
}

// GetRecentError returns a recent failure of a read, such as EIO, EMFILE or EACCES, or nil.
func (files *RetryingFileSystem) GetRecentError() error {
	if failure := files.lastFailure.Load(); failure != nil && time.Since(failure.time) <= ReadErrorLifetime {
		return failure.err
	}
	return nil
}

// CountFailures returns the number of reads that have failed.
func (files *RetryingFileSystem) CountFailures() uint64 { return files.failureCount.Load() }

// repeatRead calls read until the device serves it or the timeout passes.
func (files *RetryingFileSystem) repeatRead(path string, read func() error, isDeviceError func(error) bool) error {
	retryCount, delay := int(DamageTimeout/retryInterval), retryInterval
	if _, isDamaged := files.damagedPaths.Load(path); isDamaged {
		retryCount, delay = 1, 0
	}
	for isDeviceWorking := true; ; retryCount-- {
		err := read()
		if err != nil && !IsDamage(err) {
			files.lastFailure.Store(&readFailure{err, time.Now()})
			files.failureCount.Add(1)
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
			return fmt.Errorf("%w: %w", ErrBadPage, err)
		default:
			return err
		}
	}
}

// probeDevice reads a byte of ProbePath, past the page cache where the system allows that.
func (files *RetryingFileSystem) probeDevice() error {
	opened, err := files.FileSystem.OpenFile(files.ProbePath, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer CloseQuietly(opened)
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

// OpenFile implements FileSystem.
func (files *RetryingFileSystem) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	if flag != os.O_RDONLY {
		opened, err := files.FileSystem.OpenFile(path, flag, mode)
		return files.wrapFile(opened, path, err)
	}
	var opened File
	err := files.repeatRead(path, func() (err error) {
		opened, err = files.FileSystem.OpenFile(path, flag, mode)
		return err
	}, IsEIO)
	return files.wrapFile(opened, path, err)
}

func (files *RetryingFileSystem) wrapFile(opened File, path string, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return retryingFile{opened, files, path}, nil
}

type retryingFile struct {
	File
	files *RetryingFileSystem
	path  string
}

func (opened retryingFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = opened.files.repeatRead(opened.path, func() (err error) {
		count, err = opened.File.ReadAt(buffer, offset)
		return err
	}, isReadDeviceError)
	return count, err
}

func (opened retryingFile) GetSize() (size int64, err error) {
	err = opened.files.repeatRead(opened.path, func() (err error) {
		size, err = opened.File.GetSize()
		return err
	}, IsEIO)
	return size, err
}
