package main

import (
	"fmt"
	"math"
	"time"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/lab/scenario"
)

// workload describes one run of either system. A rate of 0 is an idle network.
type workload struct {
	nodeCount     int
	treesPerRound int
	rate          float64
	payloadSize   int
	// The load lasts for rampUp and then for duration, which alone is measured.
	rampUp, duration time.Duration
	seed             int
	// hasChannels puts every broadcast into a channel of channelLength.
	hasChannels bool
}

const (
	// referenceMemberCount selects the default parameters, because a small network has
	// a shallower tree.
	referenceMemberCount = 50_000
	// With channelLength, seven of eight messages have a signature. Longer channels
	// would not reach their rate within a run.
	channelLength = 8
)

// The upload limit grows with the cover, so that the extra cover of a small
// network does not starve gossip. GossipSub has no limit.
const scenarioFormat = `peers = %d
seed = %d
measure_after_s = %f

[parameters]
%s
[network]
uplink_mbit = %d

[[phase]]
duration_s = %f
rate = %f
payload_size = %d
channel_share = %d
channel_length = %d
`

func (load workload) formatScenario() []byte {
	parameters := roster.NewDefaultParameters(referenceMemberCount)
	parameters.TreesPerRound = uint32(load.treesPerRound)
	encoded, _ := toml.Marshal(parameters) // It holds only numbers.
	channelShare := 0
	if load.hasChannels {
		channelShare = 1
	}
	return fmt.Appendf(nil, scenarioFormat, load.nodeCount, load.seed, load.rampUp.Seconds(), encoded, load.treesPerRound*config.DefaultUploadMbitsPerSecond,
		(load.rampUp + load.duration).Seconds(), load.rate, load.payloadSize, channelShare, channelLength)
}

func (load workload) buildPlan() (*scenario.Plan, error) {
	parsed, err := scenario.Parse(load.formatScenario(), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	return parsed.Expand()
}

// The deliveries of a measurement interval may differ from the offered load by rateTolerance
// plus three standard deviations of the arrivals, and never by more than maxRateTolerance.
const (
	rateTolerance    = 0.05
	maxRateTolerance = 0.3
)

// checkDeliveryRate returns an error unless measured describes the rate of load. Otherwise its fixed
// costs would be divided among the wrong number of deliveries.
func (load workload) checkDeliveryRate(measured cost) error {
	if load.rate == 0 {
		return nil
	}
	arrivalCount := load.rate * load.duration.Seconds()
	if load.hasChannels {
		arrivalCount /= channelLength
	}
	tolerance := min(rateTolerance+3/math.Sqrt(arrivalCount), maxRateTolerance)
	if rate := measured.computeDeliveryRate(); math.Abs(rate/load.rate-1) > tolerance {
		return fmt.Errorf("the measurement interval has %.1f deliveries/s per node; expected %g within %.0f%%", rate, load.rate, 100*tolerance)
	}
	return nil
}
