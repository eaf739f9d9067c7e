//go:build unix

package operator

import (
	"errors"
	"os"
	"syscall"
	"time"
)

const (
	// lockQueueTimeout exceeds bbolt's poll interval of 50 ms, and bounds the delay that a stopped process causes.
	lockQueueTimeout      = 500 * time.Millisecond
	lockQueuePollInterval = 5 * time.Millisecond
)

// enterLockQueue lets a process that already waits for the registry's lock go first. bbolt polls that lock, so a
// busy service would otherwise always retake it. The caller calls leave, which is idempotent, once it has the lock.
func enterLockQueue(stateDirectory string) (leave func()) {
	directory, err := os.Open(stateDirectory)
	if err != nil {
		return func() {}
	}
	for deadline := time.Now().Add(lockQueueTimeout); time.Now().Before(deadline); time.Sleep(lockQueuePollInterval) {
		if !errors.Is(syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
			break
		}
	}
	return func() { _ = directory.Close() }
}
