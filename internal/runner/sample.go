package runner

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"

	"treecast/internal/record"
)

// sampleHost records the memory, disk use and status of the honest nodes throughout the run.
func (run *runner) sampleHost(ctx context.Context) {
	for run.sleepUntil(ctx, run.findNextMultiple(record.SampleInterval)) {
		at, sample := run.now(), &record.Sample{WarningCounts: map[string]int{}, Counters: map[string]uint64{}}
		statusCtx, cancel := context.WithTimeout(ctx, record.SampleInterval/2)
		var statusMutex sync.Mutex
		var group sync.WaitGroup
		for _, target := range run.peers {
			pid := run.cluster.GetPID(target.Index)
			if pid == 0 || target.IsAdversary {
				continue
			}
			group.Go(func() {
				status, err := target.Client.GetStatus(statusCtx)
				statusMutex.Lock()
				defer statusMutex.Unlock()
				if err != nil {
					sample.WarningCounts["no_answer"]++
				}
				for _, warning := range status.Warnings {
					sample.WarningCounts[warning.Code]++
				}
				for name, count := range status.Counters {
					sample.Counters[name] += count
				}
			})
			// One process at a time, because each read walks its page tables.
			pssBytes, _ := ReadPSSBytes(pid) // 0 without /proc
			sample.NodeCount++
			sample.TotalPSSBytes += pssBytes
			sample.MaxPSSBytes = max(sample.MaxPSSBytes, pssBytes)
			sample.MaxDiskBytes = max(sample.MaxDiskBytes, sumFileSizes(target.Config.DataDir))
		}
		group.Wait()
		cancel()
		run.writer.Append(record.Event{Kind: record.KindSample, At: at, Sample: sample})
	}
}

// sumFileSizes skips the files that the node removes during the walk.
func sumFileSizes(directory string) (totalBytes uint64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			totalBytes += uint64(info.Size())
		}
		return nil
	})
	return totalBytes
}
