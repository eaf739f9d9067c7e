package api

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// appendProcessMetrics omits a metric that the kernel does not report.
func appendProcessMetrics(buffer []byte) []byte {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		buffer = AppendMetric(buffer, TypeCounter, "process_cpu_seconds_total", "User and system CPU time.", cpuTime.Seconds())
	}
	var totalPageCount, residentPageCount int64
	statm, _ := os.ReadFile("/proc/self/statm") // After an error, the scan fails too.
	if _, err := fmt.Sscan(string(statm), &totalPageCount, &residentPageCount); err == nil {
		residentSize := residentPageCount * int64(os.Getpagesize())
		buffer = AppendMetric(buffer, TypeGauge, "process_resident_memory_bytes", "Resident set size.", float64(residentSize))
	}
	return buffer
}
