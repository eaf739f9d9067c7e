package cost

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"treecast/internal/format/roster"
	"treecast/internal/host/devnet"
	"treecast/internal/host/wait"
	"treecast/internal/lab/runner"
)

// Report has the means over the honest nodes that are not directories, unless a field says otherwise. Rates are per second.
type Report struct {
	DeliveryRate float64
	// CPUShare is of one core.
	CPUShare, MaxDirectoryCPUShare       float64
	WakeUpRate, CellRate, TreeRate       float64
	LateCellRate, SlotExtensionSeconds   float64
	DatagramRate, FrameRate, IngressRate float64
	AllocationRate, AllocatedByteRate    float64
	MaxPSSBytes, MaxDirectoryPSSBytes    uint64
	MedianLatency, P99Latency            time.Duration
}

// sample holds one node's cumulative counts.
type sample struct {
	Usage
	readTime      time.Time
	deliveryCount int
	counters      map[string]uint64
	// slotExtensionSeconds is not cumulative.
	slotExtensionSeconds float64
}

func sampleNodesAt(ctx context.Context, cluster *devnet.Cluster, deliveries *ledger, readTime time.Time) ([]sample, error) {
	if wait.Sleep(ctx, time.Until(readTime)) != nil {
		return nil, context.Cause(ctx)
	}
	samples := make([]sample, deliveries.load.CountHonestNodes())
	for index, node := range cluster.Nodes[:len(samples)] {
		status, err := node.Client.GetStatus(ctx)
		if err == nil {
			samples[index] = sample{readTime: time.Now(), counters: status.Counters, deliveryCount: deliveries.countDeliveries(index), slotExtensionSeconds: status.SlotExtensionSeconds}
			samples[index].Usage, err = ReadUsage(cluster.GetPID(index))
		}
		if err != nil {
			return nil, fmt.Errorf("sample node %d: %w", index, err)
		}
	}
	return samples, nil
}

// Usage is what the kernel reports about a process.
type Usage struct {
	CPUTime               time.Duration
	WakeUpCount, PSSBytes uint64
}

// ReadUsage adds up the scheduler's statistics of all threads, none of which ever exits.
func ReadUsage(pid int) (usage Usage, err error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return usage, err
	}
	for _, thread := range threads {
		statistics, err := thread.Schedstat()
		if err != nil {
			return usage, err
		}
		usage.CPUTime += time.Duration(statistics.RunningNanoseconds)
		usage.WakeUpCount += statistics.RunTimeslices
	}
	usage.PSSBytes, err = runner.ReadPSSBytes(pid)
	return usage, err
}

func buildReport(nodes []devnet.Node, firstSamples, lastSamples []sample, deliveries *ledger) (Report, error) {
	report := Report{MedianLatency: deliveries.getLatency(50), P99Latency: deliveries.getLatency(99)}
	measuredCount := 0.0
	for index, node := range nodes {
		first, last := firstSamples[index], lastSamples[index]
		seconds, cpuSeconds := last.readTime.Sub(first.readTime).Seconds(), (last.CPUTime - first.CPUTime).Seconds()
		if node.IsDirectory {
			report.MaxDirectoryCPUShare = max(report.MaxDirectoryCPUShare, cpuSeconds/seconds)
			report.MaxDirectoryPSSBytes = max(report.MaxDirectoryPSSBytes, last.PSSBytes)
			continue
		}
		var allocated allocations
		encoded, err := os.ReadFile(node.ConfigFile + allocationsSuffix)
		if err == nil {
			err = json.Unmarshal(encoded, &allocated)
		}
		if err != nil {
			return Report{}, fmt.Errorf("read the allocations of node %d: %w", index, err)
		}
		measuredCount++
		getIncrease := func(name string) float64 { return float64(last.counters[name] - first.counters[name]) }
		for mean, increase := range map[*float64]float64{
			&report.DeliveryRate:      float64(last.deliveryCount - first.deliveryCount),
			&report.CPUShare:          cpuSeconds,
			&report.WakeUpRate:        float64(last.WakeUpCount - first.WakeUpCount),
			&report.CellRate:          getIncrease("cells_accepted"),
			&report.LateCellRate:      getIncrease("cells_dropped_late") + getIncrease("cells_dropped_unsent"),
			&report.TreeRate:          getIncrease("trees_emitted"),
			&report.DatagramRate:      getIncrease("transport_datagrams_sent"),
			&report.FrameRate:         getIncrease("transport_frames_sent"),
			&report.IngressRate:       getIncrease("transport_datagram_bytes_received") + getIncrease("transport_link_bytes_received"),
			&report.AllocationRate:    float64(allocated.ObjectCount),
			&report.AllocatedByteRate: float64(allocated.ByteCount),
		} {
			*mean += (increase/seconds - *mean) / measuredCount
		}
		report.SlotExtensionSeconds = max(report.SlotExtensionSeconds, last.slotExtensionSeconds)
		report.MaxPSSBytes = max(report.MaxPSSBytes, last.PSSBytes)
	}
	return report, nil
}

// computeExpectedRates returns a node's cells and trees per second among MemberCount members that all relay.
// A run with fewer has lost cells or slowed its pace, and understates the cost.
func computeExpectedRates() (cellRate, treeRate float64) {
	parameters := roster.NewDefaultParameters(MemberCount)
	treeRate = float64(parameters.TreesPerRound) / roster.ToDuration(parameters.RoundMs).Seconds()
	for layer := 1; layer <= parameters.Fanout.LayerCount(); layer++ {
		cellRate += treeRate * parameters.GetMeanWidth(layer, MemberCount)
	}
	return cellRate, treeRate
}

// WriteText writes the report for a terminal.
func (report Report) WriteText(output io.Writer) {
	const mebibyte = 1 << 20
	fmt.Fprintf(output, "CPU: %.3f%% of a core; the busiest directory %.1f%%\n", 100*report.CPUShare, 100*report.MaxDirectoryCPUShare)
	fmt.Fprintf(output, "Largest PSS: %.1f MiB; of a directory %.1f MiB\n", float64(report.MaxPSSBytes)/mebibyte, float64(report.MaxDirectoryPSSBytes)/mebibyte)
	fmt.Fprintf(output, "Per second: %.0f wake-ups, %.1f cells mixed, %.0f datagrams and %.0f frames sent, %.0f kB received, %.0f allocations of %.0f kB\n",
		report.WakeUpRate, report.CellRate, report.DatagramRate, report.FrameRate, report.IngressRate/1e3, report.AllocationRate, report.AllocatedByteRate/1e3)
	cellRate, treeRate := computeExpectedRates()
	fmt.Fprintf(output, "%.2f trees a second; among %d members at full pace, a node has %.2f trees and mixes %.1f cells\n", report.TreeRate, MemberCount, treeRate, cellRate)
	fmt.Fprintf(output, "%.2f late cells a second; the slots end %.0f ms longer\n", report.LateCellRate, 1e3*report.SlotExtensionSeconds)
	if report.DeliveryRate > 0 {
		fmt.Fprintf(output, "Release to 99%%: p50 %.2f s, p99 %.2f s\n", report.MedianLatency.Seconds(), report.P99Latency.Seconds())
		fmt.Fprintf(output, "%.1f deliveries per second, all correct, at %.1f µs each\n", report.DeliveryRate, 1e6*report.CPUShare/report.DeliveryRate)
	}
}
