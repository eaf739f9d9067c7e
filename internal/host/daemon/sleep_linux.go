package daemon

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleeper waits on a timer descriptor in the runtime's poller. A Go timer would
// also wake the runtime's monitor thread, and be late by the timer slack.
type sleeper struct {
	file    *os.File
	raw     syscall.RawConn
	setting unix.ItimerSpec
	isArmed bool
	// arm is built once, because a closure per sleep would allocate.
	arm func(descriptor uintptr) (isDone bool)
}

func newSleeper() (*sleeper, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	timer := &sleeper{file: os.NewFile(uintptr(descriptor), "timer")}
	// Setting the timer also clears its last expiry, so it is never read.
	timer.arm = func(descriptor uintptr) bool {
		if timer.isArmed = !timer.isArmed; !timer.isArmed {
			return true
		}
		_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&timer.setting)), 0, 0, 0)
		return errno != 0
	}
	timer.raw, err = timer.file.SyscallConn()
	return timer, err
}

// sleep always passes through the poller, so that a busy loop cannot starve the API.
func (timer *sleeper) sleep(duration time.Duration) {
	timer.setting.Value = unix.NsecToTimespec(int64(max(duration, time.Microsecond)))
	if timer.raw.Read(timer.arm) != nil || timer.isArmed {
		timer.isArmed = false
		time.Sleep(duration)
	}
}

func (timer *sleeper) close() { _ = timer.file.Close() }
