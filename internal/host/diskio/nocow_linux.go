package diskio

import (
	"os"

	"golang.org/x/sys/unix"
)

// noCopyOnWriteFlag is FS_NOCOW_FL of linux/fs.h.
const noCopyOnWriteFlag = 0x00800000

// disableCopyOnWrite lets Btrfs overwrite the file at path in place, which needs no free block. Only an empty file takes that
// flag, so one without it loses its content. After an error the file works as before, except on a full disk.
func disableCopyOnWrite(path string) {
	var info unix.Statfs_t
	if unix.Statfs(path, &info) != nil || uint32(info.Type) != unix.BTRFS_SUPER_MAGIC {
		return
	}
	opened, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer CloseQuietly(opened)
	descriptor := int(opened.Fd())
	if flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS); err == nil && flags&noCopyOnWriteFlag == 0 && opened.Truncate(0) == nil {
		_ = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	}
}
