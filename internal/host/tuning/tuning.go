// Package tuning sets up the Go runtime and the kernel's timers for a node's process. On Linux, a
// program that imports it executes itself again if its first argument is "node" or "colluder".
package tuning

import (
	"os"
	"runtime"
)

// TuneRuntime sets the defaults that the Go runtime's environment variables override.
func TuneRuntime() {
	// The core is single-threaded and needs a few percent of a core. With more
	// processors, each event wakes a second thread that finds no work.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(defaultGCPercent)
	}
}
