//go:build !linux

package diskio

import (
	"io/fs"
	"os"
)

// openWithoutAccessTime is os.OpenFile, which has no such flag on this system.
func openWithoutAccessTime(path string, flag int, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag, mode)
}
