//go:build !linux

package priority

// lowerPriority does nothing, because the fault tests run only on Linux.
func lowerPriority() {}
