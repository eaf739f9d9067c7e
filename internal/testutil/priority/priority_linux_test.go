package priority

import (
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) { RunLowest(m) }

func TestEveryThreadHasTheIdlePolicy(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err != nil || attributes.Policy != unix.SCHED_IDLE {
			t.Errorf("thread %d has the attributes %+v and the error %v; expected SCHED_IDLE", threadID, attributes, err)
		}
	}
}
