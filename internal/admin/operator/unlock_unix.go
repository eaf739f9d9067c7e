//go:build unix

package operator

import (
	"os"
	"syscall"
)

// unlockAndClose also ends the lock that a leaked mapping of file would keep.
func unlockAndClose(file *os.File) {
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
	_ = file.Close()
}
