package daemon

import (
	"time"

	"golang.org/x/sys/unix"
)

// readUptime includes sleep, unlike the monotonic clock of package time.
func readUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // the clock is valid
	return time.Duration(uptime.Nano())
}
