//go:build !linux

package store

// disableCopyOnWrite does nothing, because this system has no such flag.
func disableCopyOnWrite(string) {}
