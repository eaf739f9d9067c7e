//go:build !linux && !darwin && !windows

package store

// readBirthTime returns 0, which means unknown.
func readBirthTime(string) int64 { return 0 }
