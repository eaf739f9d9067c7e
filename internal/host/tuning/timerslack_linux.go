package tuning

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// NodeTimerSlack is how late the kernel may fire a node's timers. After each file
// or HTTP system call, the Go runtime's monitor thread polls at intervals of 20 µs,
// which takes a sixth of a node's CPU time under the default slack of 50 µs. The
// price is that a blocking call can hold up its processor for twice the slack. The
// protocol's shortest timer is 10 ms, and its default guard time is 150 ms.
const NodeTimerSlack = 4 * time.Millisecond

// init runs on the main thread, so the parent-death signal survives an exec.
func init() {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "colluder") {
		raiseTimerSlack()
	}
}

// raiseTimerSlack executes this program again with NodeTimerSlack, because a thread
// can set only its own slack and the monitor thread already exists. It returns if
// the slack is high enough, or on any failure, which only costs CPU time.
func raiseTimerSlack() {
	if ReadTimerSlack() >= NodeTimerSlack {
		return
	}
	// Reading it back prevents a loop under a real-time policy, which ignores the slack.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(NodeTimerSlack), 0, 0, 0) != nil || ReadTimerSlack() < NodeTimerSlack {
		return
	}
	if executable, err := os.Executable(); err == nil {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

// ReadTimerSlack returns 0 after an error.
func ReadTimerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack)
}
