package tuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// heapGoalSize keeps a node's PSS under 40 MiB. At the peak rate the live heap is
	// a third to half of it, and only forged orphans or a backlog raise it further.
	heapGoalSize                                 = 22 << 20
	defaultGCPercent, minGCPercent, maxGCPercent = 100, 40, 250
)

// computeGCPercent returns the GOGC value that holds a heap with liveSize bytes near
// heapGoalSize. A heap that cannot fit, such as the directory's, keeps the default.
func computeGCPercent(liveSize uint64) int {
	if liveSize == 0 || liveSize >= heapGoalSize {
		return defaultGCPercent
	}
	return min(max(int(10*(heapGoalSize-liveSize)/liveSize)*10, minGCPercent), maxGCPercent)
}

// adjustGCPercent applies computeGCPercent now and after each later collection.
// previousPercent is the value in force.
func adjustGCPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), adjustGCPercent, percent) // an unreachable object, which the next collection frees
}
