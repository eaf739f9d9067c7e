//go:build !linux

package tuning

// RequestHugePages has an effect on Linux only.
func RequestHugePages(int64) {}

func collapseInitialPages() {}
