package main

import (
	"fmt"
	"time"

	"treecast/internal/config"
	"treecast/internal/scenario"
)

// workload describes one run of either system. A rate of 0 is an idle network.
type workload struct {
	nodeCount     int
	treesPerRound int
	rate          float64
	payloadSize   int
	duration      time.Duration
	seed          int
}

// The upload limit grows with the cover, so that the extra cover of a small
// network does not starve gossip. GossipSub has no limit.
const scenarioFormat = `peers = %d
seed = %d

[parameters]
trees_per_round = %d

[network]
uplink_mbit = %d

[[phase]]
duration_s = %f
rate = %f
payload_size = %d
`

func (load workload) formatScenario() []byte {
	return fmt.Appendf(nil, scenarioFormat, load.nodeCount, load.seed, load.treesPerRound,
		load.treesPerRound*config.DefaultUploadMbitsPerSecond, load.duration.Seconds(), load.rate, load.payloadSize)
}

func (load workload) buildPlan() (*scenario.Plan, error) {
	parsed, err := scenario.Parse(load.formatScenario(), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	return parsed.Expand()
}
