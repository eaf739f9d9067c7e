//go:build !linux && !darwin && !windows

package diskio

// ReadBirthTime returns 0, which means unknown.
func ReadBirthTime(string) int64 { return 0 }
