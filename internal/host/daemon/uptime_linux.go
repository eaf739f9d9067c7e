package daemon

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readUptime includes suspends, unlike the monotonic clock of package time. The raw
// system call does not wake the runtime's monitor thread.
func readUptime() time.Duration {
	var uptime unix.Timespec
	// Every kernel that Go supports has this clock.
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&uptime)), 0)
	return time.Duration(uptime.Nano())
}
