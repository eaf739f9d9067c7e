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
	opened, err := os.OpenFile(path, flag|syscall.O_NOATIME, mode)
	if errors.Is(err, syscall.EPERM) {
		return os.OpenFile(path, flag, mode)
	}
	return opened, err
}
