//go:build !linux

package diskio

// disableCopyOnWrite does nothing, because this system has no such flag.
func disableCopyOnWrite(string) {}
