package daemon

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test repeats itself in a time namespace with the clocks of a host that has been
// suspended: the boot-time clock is ahead, and the monotonic clock is not.
func TestUptimeIncludesASuspend(t *testing.T) {
	const childVariable, suspendDuration = "TREECAST_TEST_IS_SUSPENDED", 8 * time.Hour
	if os.Getenv(childVariable) != "" {
		var monotonic unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic); err != nil {
			t.Fatal(err)
		}
		if lead := readUptime() - time.Duration(monotonic.Nano()); lead < suspendDuration {
			t.Fatalf("the uptime is %v ahead of the monotonic clock; expected %v", lead, suspendDuration)
		}
		return
	}
	newCommand := func(arguments ...string) *exec.Cmd {
		namespace := []string{"--map-root-user", "--time", "--boottime", strconv.Itoa(int(suspendDuration.Seconds()))}
		return exec.CommandContext(t.Context(), "unshare", append(namespace, arguments...)...)
	}
	if output, err := newCommand("true").CombinedOutput(); err != nil {
		t.Skipf("unshare cannot create a time namespace: %v: %s", err, output)
	}
	t.Setenv(childVariable, "1")
	if output, err := newCommand(os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
