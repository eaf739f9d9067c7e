package model

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Bounds of the search space.
const (
	maxSearchLayerCount = 14
	maxSenderChildCount = 6
	maxLeafCount        = 4
	maxCompleteWidth    = 256
	minMergedLayerCount = 9
	maxPairLayerCount   = 2
	// minCopyCount is the fewest copies with which under 1% of the attempts lose all.
	minCopyCount      = 2
	maxQuietSkipCount = 15
	// maxLeafLoss is the share of attempts whose leaves may all collude.
	maxLeafLoss = 0.06
	maxRoundMs  = 60_000
	minRoundMs  = 50
	// retryDelayFactor times the time of gossip to 99% of the peers covers the last of them.
	retryDelayFactor = 1.8
)

var (
	searchedRootCellCounts = []int{6, 8, 10, 12, 14}
	searchedMaxCopyCounts  = []uint32{4, 6}
	searchedThinningLayers = []uint32{5, 6}
)

func newPaths(pathCount, layerCount int) shape.Fanout {
	return slices.Concat(shape.Fanout{pathCount}, slices.Repeat(shape.Fanout{1}, layerCount-1))
}

// listFanouts returns complete trees, paths from the sender that may branch at their last relay, and paths that can merge.
func listFanouts() (fanouts []shape.Fanout) {
	for layerCount := 2; layerCount <= maxSearchLayerCount; layerCount++ {
		for childCount := 2; childCount <= maxSenderChildCount; childCount++ {
			if math.Pow(float64(childCount), float64(layerCount)) <= maxCompleteWidth {
				fanouts = append(fanouts, slices.Repeat(shape.Fanout{childCount}, layerCount))
			}
		}
		for pathCount := 1; layerCount > 2 && pathCount < searchedRootCellCounts[0]; pathCount++ {
			for leafCount := 1; leafCount <= maxLeafCount; leafCount++ {
				fanouts = append(fanouts, append(newPaths(pathCount, layerCount-1), leafCount))
			}
		}
		for _, rootCellCount := range searchedRootCellCounts {
			if layerCount >= minMergedLayerCount {
				fanouts = append(fanouts, newPaths(rootCellCount, layerCount))
			}
		}
	}
	return fanouts
}

// listMerges returns the valid variants of parameters, with and without a merge.
func listMerges(parameters roster.Parameters) []roster.Parameters {
	layerCount := uint32(parameters.Fanout.LayerCount())
	parameters.MergeLayer, parameters.ThinningLayer = 0, 0
	if layerCount > searchedThinningLayers[0] {
		parameters.ThinningLayer = searchedThinningLayers[0]
	}
	variants := []roster.Parameters{parameters}
	parameters.MinCopyCount = minCopyCount
	for pairLayerCount := uint32(1); pairLayerCount <= min(maxPairLayerCount, layerCount) && parameters.Fanout[0] >= searchedRootCellCounts[0]; pairLayerCount++ {
		parameters.MergeLayer = layerCount + 1 - pairLayerCount
		for _, parameters.MaxCopyCount = range searchedMaxCopyCounts {
			for _, parameters.ThinningLayer = range searchedThinningLayers {
				variants = append(variants, parameters)
			}
		}
	}
	return slices.DeleteFunc(variants, func(variant roster.Parameters) bool { return variant.Validate() != nil })
}

// listDesigns returns the variants of fanout whose slots are fitted, but not yet their rounds.
func (request Request) listDesigns(fanout shape.Fanout) (designs []Design) {
	base := request.defaults
	base.Fanout = fanout
	base.RetryDelayMs = max(100*uint32(math.Ceil(10*retryDelayFactor*request.Network.GossipSeconds)), base.RetryDelayMs)
	for _, parameters := range listMerges(base) {
		// A leaf can tell a broadcast from a probe, so the monitor never detects its drops.
		leafLoss := math.Pow(request.Network.getRelayShares().adversarial, float64(parameters.CountRelays(fanout.LayerCount())))
		if request.Network.DetectedShare > 0 && leafLoss > maxLeafLoss {
			continue
		}
		for _, batchSize := range request.BatchSizes {
			for _, burstSize := range request.BurstSizes {
				parameters.BatchSize, parameters.MaxBurstSize = uint32(batchSize), uint32(burstSize)
				designs = append(designs, Design{request.Network, request.fitSlots(parameters)})
			}
		}
	}
	return designs
}

// fitSlots gives parameters the shortest slots for the request's uplink. It leaves the default batch as little margin as the defaults do.
func (request Request) fitSlots(parameters roster.Parameters) roster.Parameters {
	parameters.SlotMs, parameters.BranchSlotMs = computeMinSlots(parameters, request.defaults, request.Network.getCrowding(), request.UplinkMbps)
	return parameters
}

// fitRounds gives design the shortest rounds, and the fewest skipped ones, within the limits on
// traffic. If none are, the longest remain.
func (request Request) fitRounds(design Design) Design {
	stepCount := searchFirst(minRoundMs/stepMs, maxRoundMs/stepMs, func(stepCount int) bool {
		design.Parameters.RoundMs, design.Parameters.QuietSkipCount = uint32(stepCount*stepMs), maxQuietSkipCount
		return design.ComputeCellMbps() <= request.MaxCellMbps && design.ComputeQuietMbps() <= request.MaxQuietMbps &&
			design.ComputeIngressRatio(request.PayloadSize) <= request.MaxIngressRatio
	})
	design.Parameters.RoundMs = uint32(stepCount * stepMs)
	skipCount := searchFirst(0, maxQuietSkipCount, func(skipCount int) bool {
		design.Parameters.QuietSkipCount = uint32(skipCount)
		return design.ComputeQuietMbps() <= request.MaxQuietMbps
	})
	design.Parameters.QuietSkipCount = uint32(skipCount)
	return design
}

// searchFirst returns the least value from low to high that isEnough accepts, or high.
func searchFirst(low, high int, isEnough func(int) bool) int {
	return low + sort.Search(high-low, func(offset int) bool { return isEnough(low + offset) })
}

// screening is a design with fitted rounds, and the length of its conversations.
type screening struct {
	design   Design
	tipCount float64
}

// screenDesigns returns every design, starting with the longest conversations.
func (request Request) screenDesigns() []screening {
	fanouts := request.Fanouts
	if len(fanouts) == 0 {
		fanouts = listFanouts()
	}
	screenings := slices.Concat(mapInParallel(fanouts, func(fanout shape.Fanout) (screenings []screening) {
		for _, design := range request.listDesigns(fanout) {
			design.Parameters.MaxBurstSize = min(design.Parameters.MaxBurstSize, design.Parameters.ComputeBurstLimit(request.Network.PeerCount, request.Network.countRelays()))
			design = request.fitRounds(design)
			screenings = append(screenings, screening{design, design.findLimit(request.MaxLinkedNamedShare).TipCount})
		}
		return screenings
	})...)
	slices.SortStableFunc(screenings, func(a, b screening) int { return cmp.Compare(b.tipCount, a.tipCount) })
	return screenings
}

// findBest returns the first count screenings of family that meet the limits on traffic and
// latency, one for each fanout.
func (request Request) findBest(screenings []screening, family Family, count int) (found []screening) {
	for _, next := range screenings {
		hasSameFanout := func(other screening) bool {
			return slices.Equal(other.design.Parameters.Fanout, next.design.Parameters.Fanout)
		}
		if len(found) == count || GetFamily(next.design.Parameters) != family || slices.ContainsFunc(found, hasSameFanout) {
			continue
		}
		if request.findViolation(next.design) == nil {
			found = append(found, next)
		}
	}
	return found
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
