package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

const (
	peakRate         = 200
	smallPayloadSize = 200
	// deliveriesPerCore per second leave GossipSub's cores about half idle.
	deliveriesPerCore = 500
	// minDefaultNodeCount keeps the leaves of a broadcast, which need not pull it, a small share of the nodes.
	minDefaultNodeCount = 40
	// treesPerSubmission covers the 3 trees of a channel's broadcast, with headroom for the sender's queue.
	treesPerSubmission = 4
	// rampUpDuration lets the deliveries reach the offered rate, although a window delays a broadcast by 5 s.
	rampUpDuration = 10 * time.Second
	// maxDirectNodeFactor bounds the direct run by default, as a multiple of --nodes.
	maxDirectNodeFactor = 6
)

// options are the flags of compare. A zero value selects the default.
type options struct {
	Quick          bool          `help:"Take about five minutes: the defaults become 1 round of 10s, the largest size and no direct run."`
	JSON           bool          `name:"json" help:"Print the summary last, as one line of JSON."`
	Rounds         int           `placeholder:"N" help:"Repetitions of every run (default: 3)."`
	Nodes          int           `placeholder:"N" help:"Nodes of both systems (default: 2.5 per core at 200/s, at least 40)."`
	Rate           float64       `placeholder:"R" help:"Broadcasts per second (default: 200, or what the cores can carry)."`
	Sizes          []int         `name:"size" placeholder:"BYTES" help:"Payload sizes. The first gives cpu_ratio and ingress_ratio (default: 4096,200)."`
	Duration       time.Duration `placeholder:"21s" help:"Measurement interval of each run (default: 21s)."`
	DirectNodes    *int          `placeholder:"N" help:"Nodes of the Treecast run with one tree per round; 0 skips it (default: 4 times the broadcasts per round, if at most 6 times --nodes)."`
	MaxBusyPercent float64       `default:"85" placeholder:"P" help:"Fail if the cores are busier than this during a run (default: ${default})."`
	GossipSubEnv   []string      `name:"gossipsub-env" default:"GOMAXPROCS=1,GOGC=400" placeholder:"NAME=VALUE" help:"Environment of the GossipSub nodes (default: ${default})."`
	DataDir        string        `default:"/var/tmp" placeholder:"DIR" help:"Parent of Treecast's temporary data directories, on a disk (default: ${default})."`
}

// resolve fills in the defaults for a machine with coreCount cores, and validates the result.
func (options *options) resolve(coreCount int) error {
	rounds, duration, sizes := 3, 21*time.Second, []int{message.MaxPayloadSize, smallPayloadSize}
	if options.Quick {
		rounds, duration, sizes = 1, 10*time.Second, sizes[:1]
	}
	options.Rounds, options.Duration = cmp.Or(options.Rounds, rounds), cmp.Or(options.Duration, duration)
	if len(options.Sizes) == 0 {
		options.Sizes = sizes
	}
	deliveryRate := float64(coreCount * deliveriesPerCore)
	options.Nodes = cmp.Or(options.Nodes, max(minDefaultNodeCount, int(deliveryRate/max(options.Rate, peakRate))))
	options.Rate = cmp.Or(options.Rate, min(peakRate, math.Floor(deliveryRate/float64(options.Nodes))))
	if options.Rounds < 1 || options.Nodes < 1 || !(options.Rate >= 1) || options.Duration < time.Second {
		return errors.New("--rounds, --nodes and --rate must be at least 1, and --duration at least 1s")
	}
	if options.DirectNodes == nil {
		options.DirectNodes = new(0)
		count := int(math.Ceil(options.computeTreeCount()))
		if !options.Quick && count > options.Nodes && count <= maxDirectNodeFactor*options.Nodes {
			options.DirectNodes = &count
		}
	}
	for _, size := range options.Sizes {
		for _, nodeCount := range []int{options.Nodes, cmp.Or(*options.DirectNodes, options.Nodes)} {
			load := options.buildWorkload(1)
			load.payloadSize, load.nodeCount = size, nodeCount
			if _, err := load.buildPlan(); err != nil {
				return fmt.Errorf("the flags give an invalid scenario: %w", err)
			}
		}
	}
	return nil
}

// computeTreeCount returns the trees that all nodes together need per round.
func (options *options) computeTreeCount() float64 {
	return options.Rate * float64(roster.NewDefaultParameters(referenceMemberCount).RoundMs) / 1000 * treesPerSubmission
}

// buildWorkload returns the workload of both systems at the first size.
func (options *options) buildWorkload(seed int) workload {
	return workload{
		nodeCount: options.Nodes, treesPerRound: int(math.Ceil(options.computeTreeCount() / float64(options.Nodes))),
		rate: options.Rate, payloadSize: options.Sizes[0], rampUp: rampUpDuration, duration: options.Duration, seed: seed,
	}
}
