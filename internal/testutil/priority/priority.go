// Package priority keeps the tests that only compute from starving those of real processes, which have deadlines.
// "go test ./..." runs as many packages at once as the machine has cores, and each may use all of them.
package priority

import "testing"

// RunLowest runs the tests of a package at the lowest CPU priority. Their result must not depend on the wall clock.
func RunLowest(m *testing.M) {
	lowerPriority()
	m.Run()
}
