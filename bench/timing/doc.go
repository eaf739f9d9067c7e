// Package timing holds benchmarks of whole node processes on Linux: the directory of
// a 50,000-member network, start-up with a full log, and catch-up.
//
//	go test ./bench/timing -run '^$' -bench . -benchtime 1x -count 3
package timing
