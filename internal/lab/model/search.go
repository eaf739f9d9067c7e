package model

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Bounds of the search space.
const (
	maxSearchLayerCount = 12
	maxSenderChildCount = 8
	maxRelayChildCount  = 3
	maxShapeCount       = 10_000
	// screenedPerFamily is the number of shapes per family whose exposure is sampled.
	screenedPerFamily = 12
)

// RankingChannelLength is the length of the channel whose exposure ranks the
// candidates. It predicts both one-shot exposure and the longest safe channel.
const RankingChannelLength = 32

// Request holds the conditions, limits and search space of a plan.
type Request struct {
	Network Network `json:"network"`
	// MaxCellMbps limits the idle cell traffic in each direction.
	MaxCellMbps float64 `json:"cell_mbps"`
	// UplinkMbps is the upload rate of the slowest relay.
	UplinkMbps float64 `json:"uplink_mbps"`
	// MaxP99Seconds limits the p99 latency when the adversary drops everything.
	MaxP99Seconds float64 `json:"p99_s"`
	// MaxNamedShare limits the exposure of one-shot broadcasts.
	MaxNamedShare float64 `json:"named"`
	// MaxLinkedNamedShare limits the exposure of retried broadcasts and of channels.
	MaxLinkedNamedShare float64 `json:"linked_named"`
	// Fanouts are the shapes to search. If empty, all within MaxCellMbps are.
	Fanouts    []shape.Fanout `json:"fanouts,omitempty"`
	BatchSizes []int          `json:"batch_sizes"`
	BurstSizes []int          `json:"burst_sizes"`
	// TrialCount is the number of senders behind each reported estimate.
	TrialCount int    `json:"trials"`
	Seed       uint64 `json:"seed"`
}

func (request Request) validate() error {
	if len(request.BatchSizes) == 0 || len(request.BurstSizes) == 0 {
		return fmt.Errorf("batch-sizes is %v and burst-sizes is %v; expected at least one of each",
			request.BatchSizes, request.BurstSizes)
	}
	for _, fanout := range request.Fanouts {
		parameters := newPlainParameters(request.Network.PeerCount)
		parameters.Fanout = fanout
		if err := parameters.Validate(); err != nil {
			return err
		}
	}
	limits := []limit{
		{"cell-mbps", request.MaxCellMbps, 0.01, 1000},
		{"uplink-mbps", request.UplinkMbps, 1, 100_000},
		{"p99-s", request.MaxP99Seconds, 1, MaxLatencySeconds},
		{"named", request.MaxNamedShare, 0, 1},
		{"linked-named", request.MaxLinkedNamedShare, 0, 1},
		{"trials", float64(request.TrialCount), 1000, 1_000_000},
	}
	for _, size := range request.BatchSizes {
		limits = append(limits, limit{"a batch size", float64(size), 1, 1024})
	}
	for _, size := range request.BurstSizes {
		limits = append(limits, limit{"a burst size", float64(size), 1, 16})
	}
	return cmp.Or(request.Network.Validate(), checkLimits(limits...))
}

// listFanouts returns the shapes whose cell traffic is within the limit.
func (request Request) listFanouts() ([]shape.Fanout, error) {
	parameters := newPlainParameters(request.Network.PeerCount)
	var fanouts []shape.Fanout
	addIfAffordable := func(fanout shape.Fanout) {
		parameters.Fanout = fanout
		if ComputeCellMbps(parameters) <= request.MaxCellMbps {
			fanouts = append(fanouts, fanout)
		}
	}
	if len(request.Fanouts) > 0 {
		for _, fanout := range request.Fanouts {
			addIfAffordable(fanout)
		}
		return fanouts, nil
	}
	for childCount := 1; childCount <= maxSenderChildCount; childCount++ {
		addIfAffordable(shape.Fanout{childCount})
	}
	// A further layer only adds traffic, so extending affordable shapes finds all.
	for index := 0; index < len(fanouts) && len(fanouts[index]) < maxSearchLayerCount; index++ {
		if len(fanouts) > maxShapeCount {
			return nil, fmt.Errorf("cell-mbps %v allows more than %d shapes; lower it or list shapes with --fanout",
				request.MaxCellMbps, maxShapeCount)
		}
		for childCount := 1; childCount <= maxRelayChildCount; childCount++ {
			addIfAffordable(append(slices.Clone(fanouts[index]), childCount))
		}
	}
	return fanouts, nil
}

// newDesign returns the design whose bursts have at most burstSize attempts.
func (request Request) newDesign(fanout shape.Fanout, batchSize, burstSize int) Design {
	parameters := newPlainParameters(request.Network.PeerCount)
	parameters.Fanout, parameters.BatchSize, parameters.MaxBurstSize = fanout, uint32(batchSize), uint32(burstSize)
	// Excluded droppers still send cells, which the other relays have to carry.
	network := request.Network
	mixedCount := float64(batchSize) / (1 - network.AdversaryShare*network.DetectedShare/(1-network.OfflineShare))
	return Design{Network: network, Parameters: fitSlots(parameters, mixedCount, request.UplinkMbps), BurstFailureTarget: outbox.TargetBurstFailure}
}

// findDesigns returns, for each burst size, the design with the largest batch
// that meets the latency limit. A larger batch always hides more.
func (request Request) findDesigns(fanout shape.Fanout) []Design {
	// A leaf can tell a broadcast from a probe, so the monitor never detects its drops.
	leafCount := float64(fanout.Width(fanout.LayerCount()))
	if request.Network.DetectedShare > 0 && math.Pow(request.Network.getRelayShares().adversarial, leafCount) > outbox.TargetBurstFailure {
		return nil
	}
	var designs []Design
	batchSizes := slices.Sorted(slices.Values(request.BatchSizes))
	for _, burstSize := range request.BurstSizes {
		for _, batchSize := range slices.Backward(batchSizes) {
			design := request.newDesign(fanout, batchSize, burstSize)
			if newLatencyModel(design, true).computeTail(request.MaxP99Seconds) <= 0.01 {
				designs = append(designs, design)
				break
			}
		}
	}
	return designs
}

// Screening is a design that meets the latency and bandwidth limits, with a
// coarse estimate of its exposure over RankingChannelLength broadcasts.
type Screening struct {
	Design  Design
	Channel Estimate
}

// ScreenDesigns returns one design for each of the most promising shapes that can meet
// the latency and bandwidth limits, in order of increasing exposure.
func ScreenDesigns(request Request) ([]Screening, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	fanouts, err := request.listFanouts()
	if err != nil {
		return nil, err
	}
	experiment := Experiment{Behavior: BehaviorSelective, TrialCount: request.TrialCount / 10, Seed: request.Seed}
	screenings := mapInParallel(request.selectFanouts(fanouts), func(fanout shape.Fanout) Screening {
		best := Screening{Channel: Estimate{Share: math.Inf(1)}}
		for _, design := range request.findDesigns(fanout) {
			estimate := NewChannelSampler(design, experiment).AddBroadcasts(RankingChannelLength)
			if estimate.Share < best.Channel.Share {
				best = Screening{design, estimate}
			}
		}
		return best
	})
	screenings = slices.DeleteFunc(screenings, func(screening Screening) bool { return math.IsInf(screening.Channel.Share, 1) })
	slices.SortStableFunc(screenings, func(a, b Screening) int { return cmp.Compare(a.Channel.Share, b.Channel.Share) })
	return screenings, nil
}

// selectFanouts keeps the feasible shapes of each family on which colluders are least
// likely to hold every layer, counting the attempts that dropping forces.
func (request Request) selectFanouts(fanouts []shape.Fanout) []shape.Fanout {
	if len(request.Fanouts) > 0 {
		return fanouts
	}
	shares := request.Network.getRelayShares()
	computeBound := func(fanout shape.Fanout) float64 {
		return computeSharedCiphertextFailure(fanout, shares.adversarial) / fanout.PathProbability(shares.honest)
	}
	slices.SortStableFunc(fanouts, func(a, b shape.Fanout) int { return cmp.Compare(computeBound(a), computeBound(b)) })
	countByFamily := map[Family]int{}
	return slices.DeleteFunc(fanouts, func(fanout shape.Fanout) bool {
		family := GetFamily(fanout)
		if countByFamily[family] == screenedPerFamily || len(request.findDesigns(fanout)) == 0 {
			return true
		}
		countByFamily[family]++
		return false
	})
}

// mapInParallel applies convert to every input on GOMAXPROCS goroutines.
func mapInParallel[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	permits := make(chan struct{}, runtime.GOMAXPROCS(0))
	var group sync.WaitGroup
	for index, input := range inputs {
		permits <- struct{}{}
		group.Go(func() {
			outputs[index] = convert(input)
			<-permits
		})
	}
	group.Wait()
	return outputs
}

// newPlainParameters returns the defaults for a tree without a merge or thinned cover.
func newPlainParameters(peerCount int) roster.Parameters {
	parameters := roster.NewDefaultParameters(peerCount)
	parameters.MergeLayer, parameters.ThinningLayer = 0, 0
	if peerCount >= roster.MinAnonymousMemberCount {
		parameters.RoundMs, parameters.GuardMs, parameters.RetryDelayMs = 1400, 150, 4000
	}
	return parameters
}
