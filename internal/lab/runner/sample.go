package runner

import (
	"context"
	"io/fs"
	"math"
	"path/filepath"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// sampleHost records the use of the host's cores, and the memory, disk use and status of its nodes, throughout the run.
func (run *runner) sampleHost(ctx context.Context) {
	earlierCoreTime := readCoreTime()
	for run.sleepUntil(ctx, run.findNextMultiple(record.SampleInterval)) {
		at, sample := run.now(), &record.Sample{WarningCounts: map[string]int{}, Counters: map[string]uint64{}}
		coreTime := readCoreTime()
		sample.CoreTime, earlierCoreTime = coreTime.Subtract(earlierCoreTime), coreTime
		var statusMutex sync.Mutex
		var group sync.WaitGroup
		for position, target := range run.peers {
			// Sampling all nodes at once would delay the cells of a full host.
			run.sleepUntil(ctx, at+record.SampleInterval/2*time.Duration(position)/time.Duration(len(run.peers)))
			pid := run.cluster.GetPID(target.Index)
			if pid == 0 {
				continue
			}
			group.Go(func() {
				statusCtx, cancel := context.WithTimeout(ctx, record.SampleInterval/3)
				defer cancel()
				status, err := target.Client.GetStatus(statusCtx)
				statusMutex.Lock()
				defer statusMutex.Unlock()
				if err == nil {
					run.addStatus(sample, target.Peer, status)
				} else if !target.IsAdversary {
					sample.WarningCounts["no_answer"]++
				}
			})
			if target.IsAdversary {
				continue
			}
			pssBytes, _ := ReadPSSBytes(pid) // 0 without /proc
			sample.NodeCount++
			sample.TotalPSSBytes += pssBytes
			sample.MaxPSSBytes = max(sample.MaxPSSBytes, pssBytes)
			sample.MaxDiskBytes = max(sample.MaxDiskBytes, sumFileSizes(target.Config.DataDir))
		}
		group.Wait()
		run.writer.Append(record.Event{Kind: record.KindSample, At: at, Sample: sample})
	}
}

func (run *runner) addStatus(sample *record.Sample, planned scenario.Peer, status client.Status) {
	if planned.IsRelay() && status.HasBitmap {
		sample.Pool.AddRelay(planned.IsAdversary, status.IsLeftOut, status.HopSuccess)
	}
	if planned.IsAdversary {
		return
	}
	sample.SlotExtensionSeconds = max(sample.SlotExtensionSeconds, status.SlotExtensionSeconds)
	sample.BusyShare = max(sample.BusyShare, status.BusyShare)
	for _, warning := range status.Warnings {
		sample.WarningCounts[warning.Code]++
	}
	for name, count := range status.Counters {
		sample.Counters[name] += count
	}
	// The node may emit one round of trees between its readings of these counters.
	treeCount := float64(status.Counters["trees_emitted"]) + float64(run.plan.Parameters.TreesPerRound)
	cellCount := float64(status.Counters["transport_root_cells_sent"]) - float64(status.Counters["path_probes_emitted"])
	sample.MaxSenderCopies = max(sample.MaxSenderCopies, int(math.Ceil(cellCount/treeCount)))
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
