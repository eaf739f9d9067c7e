//go:build !linux

package sim

// RequestHugePages has an effect on Linux only.
func RequestHugePages(int64) {}
