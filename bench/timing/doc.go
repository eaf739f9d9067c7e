// Package timing holds benchmarks of whole node processes on Linux: the directory of
// a 50,000-member network, start-up with a full log, catch-up, and what the timing of a node shows.
//
//	go test ./bench/timing -run '^$' -bench . -benchtime 1x -count 3
package timing
