// Package version identifies the running program.
package version

import "runtime/debug"

// Get returns the version that the go command derived from the checkout's tag or commit.
func Get() string {
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}
