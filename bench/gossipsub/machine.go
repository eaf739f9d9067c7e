package main

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const utilizationSampleInterval = time.Second

// cpuTimes are totals in seconds over the cores that this process may use.
type cpuTimes struct{ busy, idle float64 }

// readCPUTimes counts other programs' time and stolen time as busy.
func readCPUTimes() (cpuTimes, error) {
	var times cpuTimes
	var allowedCores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowedCores); err != nil {
		return times, fmt.Errorf("read the CPU affinity: %w", err)
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	stat, err := filesystem.Stat()
	for index, core := range stat.CPU {
		if allowedCores.IsSet(int(index)) {
			times.busy += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
			times.idle += core.Idle + core.Iowait
		}
	}
	return times, err
}

// monitorUtilization samples the machine until ctx ends, and returns its busy
// percentage over the busiest interval of the given length.
func monitorUtilization(ctx context.Context, window time.Duration) (float64, error) {
	var samples []cpuTimes
	for {
		sample, err := readCPUTimes()
		if err != nil {
			return 0, err
		}
		samples = append(samples, sample)
		if sleepUntil(ctx, time.Now().Add(utilizationSampleInterval)) != nil {
			return findPeakUtilization(samples, max(1, int(window/utilizationSampleInterval))), nil
		}
	}
}

func findPeakUtilization(samples []cpuTimes, windowSampleCount int) float64 {
	var peakPercent float64
	for end := windowSampleCount; end < len(samples); end++ {
		first, last := samples[end-windowSampleCount], samples[end]
		busy := last.busy - first.busy
		peakPercent = max(peakPercent, 100*busy/(busy+last.idle-first.idle))
	}
	return peakPercent
}

// checkDisk refuses a directory in which a sync would cost nothing.
func checkDisk(directory string) error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return fmt.Errorf("--data-dir %s: %w", directory, err)
	}
	if filesystem.Type == unix.TMPFS_MAGIC {
		return fmt.Errorf("--data-dir %s is a tmpfs, where Treecast's syncs are free; pass a directory on a disk", directory)
	}
	return nil
}
