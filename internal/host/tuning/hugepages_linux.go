package tuning

import (
	"runtime"
	"runtime/debug"
	"syscall"
)

// hugePageChunkSize keeps each mapping small enough for the kernel's overcommit check.
const hugePageChunkSize = 256 << 20

// RequestHugePages asks the kernel to back the next size bytes of heap growth
// with transparent huge pages, which the Go runtime never does. It allocates
// and frees that much without touching it, so it uses no memory. It affects the
// whole process; call it once, before setting a memory limit.
func RequestHugePages(size int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, max(size/hugePageChunkSize, 1))
	for index := range chunks {
		chunks[index] = make([]byte, min(size, hugePageChunkSize))
		// A kernel without huge pages refuses, and the run is only slower.
		_ = syscall.Madvise(chunks[index], syscall.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
