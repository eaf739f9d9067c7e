package cli

import (
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const signalVariable = "TREECAST_TEST_REPEATED_SIGNAL"

// The test runs itself as a child process, which a signal with its default action would kill.
func TestRepeatedSignalDoesNotSkipTheCleanUp(t *testing.T) {
	if number, err := strconv.Atoi(os.Getenv(signalVariable)); err == nil {
		raiseSignalRepeatedly(t, syscall.Signal(number))
		return
	}
	for _, raised := range []syscall.Signal{syscall.SIGHUP, syscall.SIGTERM, syscall.SIGINT} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), signalVariable+"="+strconv.Itoa(int(raised)))
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("the signal %q ended the clean-up with %v: %s", raised, err, output)
		}
	}
}

func raiseSignalRepeatedly(t *testing.T, raised syscall.Signal) {
	ctx, _ := newSignalContext()
	for start := time.Now(); time.Since(start) < 200*time.Millisecond; time.Sleep(10 * time.Millisecond) {
		if err := syscall.Kill(os.Getpid(), raised); err != nil {
			t.Fatal(err)
		}
	}
	if !signal.Ignored(raised) {
		<-ctx.Done()
	}
}
