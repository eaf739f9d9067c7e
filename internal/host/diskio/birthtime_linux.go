package diskio

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadBirthTime returns when the file at path was created, in Unix nanoseconds, or 0 if that is unknown.
func ReadBirthTime(path string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
