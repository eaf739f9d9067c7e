package tuning

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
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

// collapseInitialPages moves the program's code, and the heap that exists already, to huge pages. The latter gets the
// stacks and the long-lived objects. Each saves about 2% of a node's CPU time (journal/node-cost.md).
func collapseInitialPages() {
	mappings, _ := os.ReadFile("/proc/self/maps") // A failure only costs CPU time.
	for _, inCodeOrHeap := range []any{collapseInitialPages, mappings} {
		start, size := findMapping(string(mappings), reflect.ValueOf(inCodeOrHeap).Pointer())
		for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, size, advice) // Linux before 6.1 and some file systems refuse.
		}
	}
}

// findMapping returns the range in the text of /proc/PID/maps that contains address, or a size of 0.
func findMapping(mappings string, address uintptr) (start, size uintptr) {
	for line := range strings.Lines(mappings) {
		var end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= address && address < end {
			return start, end - start
		}
	}
	return 0, 0
}
