package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const rowFormat = "%-54s  %s\n"

type compareCommand struct{ options }

// roundResult holds the runs of one round.
type roundResult struct {
	idleOneTree, extraCover cost
	// direct is nil if that run is skipped.
	direct *cost
	// channels is the adjusted cost at the first size if all broadcasts are in channels.
	channels cost
	// sizes is indexed like options.Sizes.
	sizes []sizeResult
}

// sizeResult holds the loaded runs at one payload size.
type sizeResult struct {
	measured, adjusted cost
	// gossipSub has, for each figure, the lower of IDONTWANT on and off.
	gossipSub cost
}

// Run implements the command.
func (command *compareCommand) Run(ctx context.Context) error {
	if err := errors.Join(command.resolve(runtime.NumCPU()), checkDisk(command.DataDir)); err != nil {
		return err
	}
	fmt.Printf("%d nodes on %d cores, %g broadcasts/s for %s; GossipSub with %v\n",
		command.Nodes, runtime.NumCPU(), command.Rate, command.Duration, command.GossipSubEnv)
	var rounds []roundResult
	for number := 1; number <= command.Rounds; number++ {
		fmt.Printf("\n"+rowFormat, fmt.Sprintf("Round %d of %d", number, command.Rounds), costHeader+"  busy %")
		round, err := command.runRound(ctx, command.buildWorkload(number))
		if err != nil {
			return err
		}
		rounds = append(rounds, round)
	}
	result := buildSummary(&command.options, rounds)
	result.print()
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	return nil
}

func (command *compareCommand) runRound(ctx context.Context, load workload) (round roundResult, err error) {
	idle := load
	idle.rate, idle.treesPerRound = 0, 1
	if round.idleOneTree, err = command.measureTreecast(ctx, idle); err != nil {
		return round, err
	}
	if idle.treesPerRound = load.treesPerRound; idle.treesPerRound > 1 {
		idleAllTrees, err := command.measureTreecast(ctx, idle)
		if err != nil {
			return round, err
		}
		round.extraCover = computeExtraCover(idleAllTrees, round.idleOneTree)
	}
	for _, size := range command.Sizes {
		sized := load
		sized.payloadSize = size
		result, err := command.compareSystems(ctx, sized, round.extraCover)
		if err != nil {
			return round, err
		}
		round.sizes = append(round.sizes, result)
	}
	signed := load
	signed.hasChannels = true
	if round.channels, err = command.measureTreecast(ctx, signed); err == nil {
		round.channels, err = round.channels.subtractCover(round.extraCover)
	}
	if err == nil && *command.DirectNodes > 0 {
		load.nodeCount, load.treesPerRound = *command.DirectNodes, 1
		round.direct = new(cost)
		*round.direct, err = command.measureTreecast(ctx, load)
	}
	return round, err
}

func (command *compareCommand) compareSystems(ctx context.Context, load workload, extraCover cost) (result sizeResult, err error) {
	if result.measured, err = command.measureTreecast(ctx, load); err != nil {
		return result, err
	}
	if result.adjusted, err = result.measured.subtractCover(extraCover); err != nil {
		return result, err
	}
	var variants []cost
	for _, sendsIDontWant := range []bool{false, true} {
		label := fmt.Sprintf("GossipSub %d B nodes=%d idontwant=%t", load.payloadSize, load.nodeCount, sendsIDontWant)
		variant, err := command.measureRun(ctx, label, load, func(ctx context.Context) (cost, error) {
			return runGossipSub(ctx, load, gossipSubSettings{sendsIDontWant, command.GossipSubEnv})
		})
		if err != nil {
			return result, err
		}
		variants = append(variants, variant)
	}
	result.gossipSub = combineCosts(variants, slices.Min)
	return result, nil
}

func (command *compareCommand) measureTreecast(ctx context.Context, load workload) (cost, error) {
	traffic := "idle"
	if load.rate > 0 {
		traffic = fmt.Sprintf("%d B", load.payloadSize)
	}
	if load.hasChannels {
		traffic += " channels"
	}
	label := fmt.Sprintf("Treecast %s nodes=%d trees_per_round=%d", traffic, load.nodeCount, load.treesPerRound)
	return command.measureRun(ctx, label, load, func(ctx context.Context) (cost, error) { return runTreecast(ctx, load, command.DataDir) })
}

// measureRun prints the result of run, and fails if the machine was saturated meanwhile or the run did not carry load.
func (command *compareCommand) measureRun(ctx context.Context, label string, load workload, run func(context.Context) (cost, error)) (cost, error) {
	monitorCtx, stopMonitor := context.WithCancel(ctx)
	var monitor errgroup.Group
	var busyPercent float64
	monitor.Go(func() (err error) {
		busyPercent, err = monitorUtilization(monitorCtx, command.Duration)
		return err
	})
	measured, err := run(ctx)
	stopMonitor()
	if err = errors.Join(err, monitor.Wait()); err != nil {
		return cost{}, fmt.Errorf("%s, with the cores %.0f%% busy: %w", label, busyPercent, err)
	}
	fmt.Printf(rowFormat, label, fmt.Sprintf("%s  %6.0f", measured.formatRow(), busyPercent))
	if busyPercent > command.MaxBusyPercent {
		return cost{}, fmt.Errorf("%s: the machine was saturated: %.0f%% busy, above --max-busy-percent %g; lower --nodes, --direct-nodes or --rate",
			label, busyPercent, command.MaxBusyPercent)
	}
	if err := load.checkDeliveryRate(measured); err != nil {
		return cost{}, fmt.Errorf("%s: %w", label, err)
	}
	return measured, nil
}
