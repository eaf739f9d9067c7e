package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"treecast/internal/lab/cost"
)

const rowFormat = "%-20s  %s\n"

type compareCommand struct {
	Quick bool `help:"Run one round instead of three."`
	JSON  bool `name:"json" help:"Print the summary last, as one line of JSON."`
	loadFlags
	ChannelLength  int           `default:"1" help:"The tips of each Treecast channel. All but the first have a signature."`
	Rounds         uint          `placeholder:"N" help:"Repetitions of every run (default: 3)."`
	WarmUp         time.Duration `default:"30s" help:"How long the load runs before the measurement."`
	Duration       time.Duration `default:"90s" help:"How long to measure."`
	Tuned          string        `placeholder:"SETTINGS" help:"The settings of the tuned GossipSub, such as 'd=2 dlo=1 dhi=3' (default: the search's result)."`
	MaxBusyPercent float64       `default:"85" help:"Fail if the cores are busier than this during a run."`
	DataDir        string        `default:"/var/tmp" help:"Parent of Treecast's temporary data directories, on a disk."`
}

// Run implements the command.
func (command *compareCommand) Run(ctx context.Context) error {
	load, loadErr := command.buildLoad(command.WarmUp, command.Duration)
	load.ChannelLength = command.ChannelLength
	defaults, defaultsErr := parseSettings(defaultMeshSettings)
	tuned, tunedErr := parseSettings(cmp.Or(command.Tuned, tunedSettings))
	if err := errors.Join(loadErr, defaultsErr, tunedErr, checkDisk(command.DataDir)); err != nil {
		return err
	}
	roundCount := cmp.Or(command.Rounds, 3)
	if command.Quick {
		roundCount = cmp.Or(command.Rounds, 1)
	}
	fmt.Printf("%d nodes on %d cores, %d%% withholding, %d%% offline; %d messages/s of %d bytes for %v after %v\nTuned settings: %v\n",
		load.NodeCount, runtime.NumCPU(), load.WithholdingPercent, load.OfflinePercent, load.Rate, load.PayloadSize, load.Duration, load.WarmUp, tuned)
	var runs [systemCount][]result
	for round := range uint64(roundCount) {
		fmt.Printf("\n"+rowFormat, fmt.Sprintf("Round %d of %d", round+1, roundCount), resultHeader+"  busy %")
		for system, run := range [systemCount]func() (result, error){
			treecastSystem: func() (result, error) { return runTreecast(ctx, load, command.DataDir) },
			defaultSystem:  func() (result, error) { return runGossipSub(ctx, load, defaults, round) },
			tunedSystem:    func() (result, error) { return runGossipSub(ctx, load, tuned, round) },
		} {
			measured, err := command.measureRun(ctx, systemNames[system], load, run)
			if err != nil {
				return fmt.Errorf("%s: %w", systemNames[system], err)
			}
			runs[system] = append(runs[system], measured)
		}
	}
	summarized := buildSummary(load, tuned, runs)
	summarized.print()
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(summarized)
	}
	return nil
}

// measureRun prints the result of run, and fails if the machine was saturated meanwhile or the run did not carry load.
func (command *compareCommand) measureRun(ctx context.Context, label string, load cost.Load, run func() (result, error)) (result, error) {
	monitorCtx, stopMonitor := context.WithCancel(ctx)
	var monitor errgroup.Group
	var busyPercent float64
	monitor.Go(func() (err error) {
		busyPercent, err = monitorUtilization(monitorCtx, load.Duration)
		return err
	})
	measured, err := run()
	stopMonitor()
	if err = errors.Join(err, monitor.Wait()); err != nil {
		return result{}, fmt.Errorf("with the cores %.0f%% busy: %w", busyPercent, err)
	}
	fmt.Printf(rowFormat, label, fmt.Sprintf("%s  %6.0f", measured.formatRow(), busyPercent))
	if busyPercent > command.MaxBusyPercent {
		return result{}, fmt.Errorf("the machine was saturated: %.0f%% busy, above --max-busy-percent %g; lower --nodes or --rate", busyPercent, command.MaxBusyPercent)
	}
	// The tuned settings are at this limit by design, and a shortfall does not change the cost per delivery.
	if measured.DeliveredPercent < requiredReachPercent {
		fmt.Printf("WARNING: %.2f%% of the deliveries were made within %v; expected %d%%.\n", measured.DeliveredPercent, deliveryTimeout, requiredReachPercent)
	}
	return measured, checkCarriedLoad(load, measured)
}
