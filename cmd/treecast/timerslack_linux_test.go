package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"treecast/internal/host/tuning"
)

// init reports the main thread's settings when this binary runs as "node".
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		var signal int32
		_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
		fmt.Print(tuning.ReadTimerSlack() >= tuning.NodeTimerSlack, syscall.Signal(signal), os.Args[2:])
		os.Exit(0)
	}
}

func TestNodeRaisesItsTimerSlackAndKeepsItsArgumentsAndParentDeathSignal(t *testing.T) {
	runtime.LockOSThread() // The signal is tied to the thread that starts the process.
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(t.Context(), os.Args[0], "node", "--config", "a.toml")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	if expected := "true killed [--config a.toml]"; err != nil || string(output) != expected {
		t.Errorf("got %q and error %v; expected %q", output, err, expected)
	}
}
