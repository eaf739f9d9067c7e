//go:build !linux && !darwin

package daemon

import "time"

var processStart = time.Now()

// readUptime includes sleep on Windows, where package time reads the interrupt time.
func readUptime() time.Duration { return time.Since(processStart) }
