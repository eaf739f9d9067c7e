//go:build !linux

package main

// disableCoreDumps does nothing, because only Linux has the dumpable flag.
func disableCoreDumps() error { return nil }
