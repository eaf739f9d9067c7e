package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"

	"treecast/internal/adversary"
	"treecast/internal/counter"
	"treecast/internal/sim"
)

const (
	// gcPercent trades memory for fewer collections, up to the soft memory limit.
	gcPercent = 200
	// That limit is memoryPerPeer for each peer, and at least minMemoryLimit.
	memoryPerPeer  = 900 << 10
	minMemoryLimit = 16 << 30
)

// simCommand simulates a scenario.
type simCommand struct {
	scenarioFlags
	Workers    uint16 `placeholder:"N" help:"Number of worker threads; the default is one per core. It does not change the report."`
	Counters   bool   `help:"Also print the honest nodes' counters and traffic."`
	Defect     string `placeholder:"NAME" help:"Break every fourth node in this way, to see the checker report it."`
	CPUProfile string `name:"cpu-profile" placeholder:"FILE" help:"Write a CPU profile to this file."`
}

// Run carries out the command.
func (command *simCommand) Run(ctx context.Context) error {
	if command.ExportDir != "" {
		return errors.New("--export-dir needs an adversary that records observations, and this build has none")
	}
	plan, err := command.loadPlan()
	if err != nil {
		return err
	}
	coalition, err := adversary.New(newSimulatedAdversaryConfig(plan))
	if err != nil {
		return err
	}
	wrapCore, err := addDefect(command.Defect, coalition.WrapCore)
	if err != nil {
		return err
	}
	configureHeap(int64(plan.PeerCount) * memoryPerPeer)
	if command.CPUProfile != "" {
		profile, err := os.Create(command.CPUProfile)
		if err != nil {
			return fmt.Errorf("create --cpu-profile: %w", err)
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return fmt.Errorf("start the CPU profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	result, err := sim.Run(ctx, plan, sim.Options{WorkerCount: int(command.Workers), Progress: os.Stderr, WrapCore: wrapCore})
	if err != nil {
		return err
	}
	if command.Counters {
		printCounters(result)
	}
	return command.publishReport(result.Report)
}

// configureHeap prepares the runtime for a heap of up to heapSize bytes. GOGC and
// GOMEMLIMIT take precedence.
func configureHeap(heapSize int64) {
	sim.RequestHugePages(heapSize)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(minMemoryLimit, heapSize))
	}
}

func printCounters(result *sim.Result) {
	printCount := func(name string, count uint64) { fmt.Printf("%-32s %d\n", name, count) }
	for event := range counter.EventCount {
		name, _ := event.Describe()
		printCount(name, result.Counters[event])
	}
	printCount("measured_packets_sent", result.Traffic.PacketCount)
	printCount("measured_frames_sent", result.Traffic.FrameCount)
	printCount("measured_datagram_upload_bytes", result.Traffic.DatagramUploadBytes)
	printCount("measured_datagram_ingress_bytes", result.Traffic.DatagramIngressBytes)
	printCount("measured_stream_upload_bytes", result.Traffic.StreamUploadBytes)
	printCount("measured_stream_ingress_bytes", result.Traffic.StreamIngressBytes)
}
