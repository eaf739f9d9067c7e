package networktest

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"
)

// The patch must be safe while other threads read the clock. It cannot be undone, so each trial is a process of its own.
func TestPatchClockDuringReads(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the patch is amd64 code")
	}
	if os.Getenv(clockVariable) != "" {
		patchClockDuringReads(t)
		return
	}
	for range 100 {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), clockVariable+"=1h", "GOMAXPROCS=8")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.500s", err, output)
		}
	}
}

func patchClockDuringReads(t *testing.T) {
	t.Helper()
	for range 7 {
		go func() {
			for t.Context().Err() == nil {
				_ = time.Now()
			}
		}()
	}
	start := time.Now()
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 0} {
		if err := patchClock(os.Getpid(), offset); err != nil {
			t.Fatal(err)
		}
		now := time.Now()
		if shift := now.Round(0).Sub(start) - now.Sub(start); (shift - offset).Abs() > time.Minute {
			t.Fatalf("the wall clock has moved by %v; expected %v", shift, offset)
		}
	}
}
