package diskio

import (
	"os"
	"syscall"
)

// ReadBirthTime returns when the file at path was created, in Unix nanoseconds, or 0 if that is unknown.
func ReadBirthTime(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		if status, isNative := info.Sys().(*syscall.Win32FileAttributeData); isNative {
			return status.CreationTime.Nanoseconds()
		}
	}
	return 0
}
