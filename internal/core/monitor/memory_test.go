package monitor_test

import (
	"runtime"
	"testing"

	"treecast/internal/format/roster"
)

func TestLongAlertKeepsNoEndedProbes(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, func(parameters *roster.Parameters) {
		parameters.MergeLayer, parameters.MergeWindow, parameters.MinCopyCount, parameters.MinPoolSize = 4, 10, 3, 10
	})
	f.isLost = func(_, _ roster.Index) bool { return f.random.Float64() < 0.2 }
	measureHeapAfter := func(secondCount int) int64 {
		f.run(secondCount)
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	if first, second := measureHeapAfter(100), measureHeapAfter(300); second-first > 1<<20 {
		t.Errorf("the heap grew from %d to %d bytes; expected at most 1 MiB more", first, second)
	}
	runtime.KeepAlive(f)
}
