// Package priority keeps the tests that only compute from starving those of real processes, which have deadlines.
// "go test ./..." runs as many packages at once as the machine has cores, and each may use all of them.
package priority

import (
	"runtime"
	"testing"
)

// ballastSize per core is never written, so it only postpones garbage collections. With a live heap of a few megabytes, those take a fifth of the time.
const ballastSize = 32 << 20

// RunLowest runs the tests of a package at the lowest CPU priority. Their result must not depend on the wall clock.
func RunLowest(m *testing.M) {
	lowerPriority()
	defer runtime.KeepAlive(make([]byte, ballastSize*min(runtime.GOMAXPROCS(0), 32)))
	m.Run()
}
