package tuning

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	childVariable = "TREECAST_TUNING_CHILD"
	// blockedCount covers the store's four goroutines, the writers of the outbox and the mixed headers, and one request.
	blockedCount = 7
)

// A raw system call never gives up its processor, as an ordinary one does not for several milliseconds.
func TestNodeRunsWhileAllItsWritersBlock(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		TuneRuntime()
		var enteredCount atomic.Int32
		for range blockedCount {
			go func() {
				enteredCount.Add(1)
				_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, 0, 0, 0, 0, 0, 0) // It waits for ever.
			}()
		}
		for enteredCount.Load() < blockedCount {
			runtime.Gosched()
		}
		unix.Exit(0)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = []string{childVariable + "=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1"}
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("no goroutine runs while %d block: %v\n%s", blockedCount, err, output)
	}
}
