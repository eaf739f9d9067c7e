package main

import (
	"context"
	"io"
	"os"
	"path/filepath"

	"treecast/internal/lab/cost"
)

// retentionBytes is small enough for a node to delete old messages within a run, as it does in the long term.
const retentionBytes = 64 * mebibyte

// runTreecast runs load with the treecast-lab next to this program. The nodes'
// data goes to a temporary directory within parentDirectory.
func runTreecast(ctx context.Context, load cost.Load, parentDirectory string) (result, error) {
	executable, err := os.Executable()
	if err != nil {
		return result{}, err
	}
	directory, err := os.MkdirTemp(parentDirectory, "treecast-compare-")
	if err != nil {
		return result{}, err
	}
	defer os.RemoveAll(directory)
	report, err := cost.Run(ctx, cost.Options{
		Load: load, Executable: filepath.Join(filepath.Dir(executable), "treecast-lab"),
		Directory: directory, RetentionBytes: retentionBytes, Progress: io.Discard,
	})
	if err != nil {
		return result{}, err
	}
	return result{
		DeliveryRate:      report.DeliveryRate,
		DeliveredPercent:  100, // cost.Run fails if one delivery is missing.
		CPUUsPerDelivery:  1e6 * report.CPUShare / report.DeliveryRate,
		IngressPerPayload: report.IngressRate / (report.DeliveryRate * float64(load.PayloadSize)),
		MaxPSSMiB:         float64(report.MaxPSSBytes) / mebibyte,
		MedianLatencyS:    report.MedianLatency.Seconds(),
		P99LatencyS:       report.P99Latency.Seconds(),
	}, nil
}
