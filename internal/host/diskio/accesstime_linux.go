package diskio

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// openWithoutAccessTime is os.OpenFile. Reads leave the file's access time unchanged, because it would date a search, or the lookup
// of a desk's own tip. The kernel permits that only to the file's owner.
func openWithoutAccessTime(path string, flag int, mode fs.FileMode) (*os.File, error) {
	// os.OpenFile would make five further calls, to find that a regular file cannot be polled.
	for flag |= syscall.O_NOATIME | syscall.O_CLOEXEC; ; {
		descriptor, err := syscall.Open(path, flag, uint32(mode.Perm()))
		switch {
		case err == nil:
			return os.NewFile(uintptr(descriptor), path), nil
		case errors.Is(err, syscall.EPERM) && flag&syscall.O_NOATIME != 0:
			flag &^= syscall.O_NOATIME
		case !errors.Is(err, syscall.EINTR):
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}
