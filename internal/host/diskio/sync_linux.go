package diskio

import (
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

func (opened osFile) SyncData() error {
	for {
		err := syscall.Fdatasync(int(opened.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: opened.Name(), Err: err}
		}
	}
}

// evictCache makes the next read of a synced file go to the device.
func (opened osFile) evictCache() { _ = unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_DONTNEED) }

func (opened osFile) Preallocate(offset, size int64) error {
	return unix.Fallocate(int(opened.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, size)
}
