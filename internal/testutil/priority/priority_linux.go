package priority

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// lowerPriority covers every thread, because Linux has one policy per thread. New threads and processes inherit it.
// An error only leaves the priority as it is.
func lowerPriority() {
	lowered := map[string]bool{}
	for previousCount := -1; len(lowered) > previousCount; {
		previousCount = len(lowered)
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
			lowered[thread.Name()] = true
		}
	}
}
