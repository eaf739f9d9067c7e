// Package tuning sets up the Go runtime and the kernel's timers for a node's process. On Linux, a
// program that imports it executes itself again if its first argument is "node" or "colluder".
package tuning

import (
	"os"
	"runtime"
)

// ProcessorCount is a node's GOMAXPROCS, whatever its host's core count. A goroutine keeps its processor for several
// milliseconds of a blocking system call. With too few, the peers could time each disk write by the stall of the core.
// It exceeds the goroutines that write on their own: those of the log, its index, the outbox, the mixed headers and the directory.
const ProcessorCount = 8

// TuneRuntime sets the defaults that the Go runtime's environment variables override.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(ProcessorCount)
	}
	// A node runs in short bursts with a cold TLB, whose misses are slow in a virtual machine.
	collapseInitialPages()
	RequestHugePages(heapGoalSize)
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(defaultGCPercent)
	}
}
