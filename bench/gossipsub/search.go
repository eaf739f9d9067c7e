package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// stage lists alternative changes to the cheapest settings so far.
type stage struct {
	name    string
	changes []string
}

var stages = []stage{
	{"mesh", []string{"d=4 dlo=3 dhi=6", "d=3 dlo=2 dhi=4", "d=2 dlo=1 dhi=3", "d=2 dlo=1 dhi=2", "d=0 dlo=0 dhi=0"}},
	{"gossip", []string{"history=2", "history=1", "history=1 dlazy=8", "history=1 dlazy=10", "history=1 factor=0.5", "history=1 factor=1", "dlazy=3 factor=0"}},
	{"dials", []string{"dials=4", "dials=3", "dials=4 history=1 factor=1", "dials=3 history=1 factor=1", "dials=2 history=1 factor=1"}},
	{"heartbeat", []string{"heartbeat=500ms", "heartbeat=2s", "heartbeat=3s", "heartbeat=4s", "heartbeat=6s"}},
	{"batch", []string{"batch=2", "batch=4", "batch=8", "batch=16", "batch=16 heartbeat=1s", "batch=16 heartbeat=2s"}},
	{"transport", []string{"transport=noise-yamux", "transport=tls-mplex", "transport=quic", "nagle=true", "transport=tls-mplex nagle=true"}},
	{"message", []string{"idontwant=true", "id=8", "signed=true"}},
	{"runtime", []string{"gogc=200", "gogc=400"}},
}

type searchCommand struct {
	loadFlags
	From       string        `placeholder:"SETTINGS" help:"The settings to start from (default: the default mesh)."`
	Stages     []string      `default:"mesh,gossip,dials,heartbeat,batch,transport,message,runtime" enum:"mesh,gossip,dials,heartbeat,batch,transport,message,runtime" help:"The stages to run, in order."`
	WarmUp     time.Duration `default:"20s" help:"How long the load runs before the measurement."`
	Duration   time.Duration `default:"20s" help:"How long to measure."`
	ReachNodes int           `default:"5000" help:"The number of in-process nodes that check the reach."`
	Parallel   uint8         `default:"4" help:"The number of networks that run at the same time."`
}

// evaluator is what a search needs to know about settings.
type evaluator struct {
	measureCosts func([]Settings) ([]result, error)
	checkReach   func(Settings) (isSufficient bool, err error)
}

// Run implements the command.
func (command *searchCommand) Run(ctx context.Context) error {
	cheapest, err := parseSettings(command.From)
	if err != nil {
		return err
	}
	initial, knownReach := cheapest, map[Settings]bool{}
	measurements := evaluator{
		measureCosts: func(candidates []Settings) ([]result, error) { return command.measureCosts(ctx, candidates) },
		checkReach: func(settings Settings) (bool, error) {
			// In-memory connections have no transport, and the nodes share one runtime.
			settings.Transport, settings.UsesNagle, settings.GCPercent = initial.Transport, initial.UsesNagle, initial.GCPercent
			if _, isKnown := knownReach[settings]; !isKnown {
				reached, err := measureReach(ctx, command.ReachNodes, command.faultFlags, settings, 0)
				if err != nil {
					return false, err
				}
				fmt.Printf("Among %d nodes: %v: %v\n", command.ReachNodes, reached, settings)
				knownReach[settings] = reached.isSufficient()
			}
			return knownReach[settings], nil
		},
	}
	for _, name := range command.Stages {
		fmt.Printf("\nStage %s\n%s  settings\n", name, resultHeader)
		index := slices.IndexFunc(stages, func(candidate stage) bool { return candidate.name == name })
		if cheapest, err = measurements.selectCheapest(cheapest, stages[index].changes); err != nil {
			return fmt.Errorf("stage %s: %w", name, err)
		}
		fmt.Println("Cheapest:", cheapest)
	}
	return nil
}

func (command *searchCommand) measureCosts(ctx context.Context, candidates []Settings) ([]result, error) {
	load, err := command.buildLoad(command.WarmUp, command.Duration)
	if err != nil {
		return nil, err
	}
	results := make([]result, len(candidates))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, int(command.Parallel)))
	for index, settings := range candidates {
		group.Go(func() (err error) {
			if results[index], err = runGossipSub(groupCtx, load, settings, 0); err != nil {
				return fmt.Errorf("settings %q: %w", settings, err)
			}
			fmt.Printf("%s  %v\n", results[index].formatRow(), settings)
			return nil
		})
	}
	return results, group.Wait()
}

// selectCheapest returns, of base and its changes, the settings with the least CPU time and a sufficient
// reach. It measures base again, because a machine's speed drifts.
func (evaluator evaluator) selectCheapest(base Settings, changes []string) (Settings, error) {
	candidates := []Settings{base}
	for _, change := range changes {
		changed, err := parseSettings(base.String() + " " + change)
		if err != nil {
			return base, err
		}
		if !slices.Contains(candidates, changed) {
			candidates = append(candidates, changed)
		}
	}
	results, err := evaluator.measureCosts(candidates)
	if err != nil {
		return base, err
	}
	resultBySettings := map[Settings]result{}
	for index, settings := range candidates {
		resultBySettings[settings] = results[index]
	}
	slices.SortFunc(candidates, func(first, second Settings) int {
		return cmp.Compare(resultBySettings[first].CPUUsPerDelivery, resultBySettings[second].CPUUsPerDelivery)
	})
	for _, settings := range candidates {
		if resultBySettings[settings].DeliveredPercent < requiredReachPercent {
			continue
		}
		if isSufficient, err := evaluator.checkReach(settings); isSufficient || err != nil {
			return settings, err
		}
	}
	return base, fmt.Errorf("none of %d settings reaches %d%% within %v", len(candidates), requiredReachPercent, deliveryTimeout)
}
