package main

import (
	"time"

	"treecast/internal/adversary"
	"treecast/internal/clock"
	"treecast/internal/roster"
	"treecast/internal/scenario"
	"treecast/internal/sim"
)

// newSimulatedAdversaryConfig returns the adversary of plan on the simulator's clock.
func newSimulatedAdversaryConfig(plan *scenario.Plan) adversary.Config {
	config := adversary.NewConfig(plan)
	config.GetScenarioTime = func(self roster.Index, now clock.Local) time.Duration {
		return sim.GetScenarioTime(plan.Peers[self], now)
	}
	return config
}
