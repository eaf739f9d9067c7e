package diskio

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error {
	from, fromErr := windows.UTF16PtrFromString(oldPath)
	to, toErr := windows.UTF16PtrFromString(newPath)
	err := errors.Join(fromErr, toErr)
	if err == nil {
		err = moveFile(from, to)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// moveFile retries for 2 s while another program, such as a virus scanner, has either file open.
func moveFile(from, to *uint16) error {
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		err := windows.MoveFileEx(from, to, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
		if !isAnyError(err, windows.ERROR_ACCESS_DENIED, windows.ERROR_SHARING_VIOLATION) || time.Now().After(deadline) {
			return err
		}
	}
}

// SyncDirectory has nothing to do: Windows has no such call, and rename writes through.
func (OS) SyncDirectory(string) error { return nil }

// LockFile implements FileSystem.
func (OS) LockFile(path string) (io.Closer, error) {
	opened, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, FileMode)
	if err != nil {
		return nil, err
	}
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	if err := windows.LockFileEx(windows.Handle(opened.Fd()), flags, 0, 1, 0, new(windows.Overlapped)); err != nil {
		CloseQuietly(opened)
		if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
			return nil, ErrLocked
		}
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return opened, nil
}

func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsEIO includes the errors by which Windows reports what is EIO elsewhere.
func IsEIO(err error) bool {
	return isAnyError(err, syscall.EIO, windows.ERROR_CRC, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT,
		windows.ERROR_IO_DEVICE, windows.ERROR_FILE_CORRUPT, windows.ERROR_DEVICE_HARDWARE_ERROR)
}

// IsDiskFull reports whether err is a lack of space or quota.
func IsDiskFull(err error) bool {
	return isAnyError(err, syscall.ENOSPC, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL)
}
