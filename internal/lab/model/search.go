package model

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Bounds of the search space.
const (
	maxSearchLayerCount = 13
	maxSenderChildCount = 6
	maxLeafCount        = 4
	maxCompleteWidth    = 256
	// maxTailLength is the most layers after a merge.
	maxTailLength     = 4
	maxQuietSkipCount = 7
	// maxLeafLoss is the share of attempts whose leaves may all collude.
	maxLeafLoss = 0.02
	maxRoundMs  = 60_000
	minRoundMs  = 50
)

var (
	searchedWindows        = []uint32{6, 8, 10, 14, 20}
	searchedCopyCounts     = []uint32{1, 2, 3}
	searchedSkipPercents   = []uint32{0, 5, 10}
	searchedThinningLayers = []uint32{0, 3, 4, 5}
	// searchedSubtrees branch before the last relay, and follow a single path.
	searchedSubtrees = []shape.Fanout{{3, 1}, {3, 1, 1}, {2, 2}, {2, 2, 1}, {2, 1, 2}, {3, 1, 2, 1, 1, 1}}
)

// listFanouts returns complete trees, paths from the sender that may branch at their last relay,
// and single paths that end in one of searchedSubtrees.
func listFanouts() (fanouts []shape.Fanout) {
	for layerCount := 2; layerCount <= maxSearchLayerCount; layerCount++ {
		for childCount := 2; childCount <= maxSenderChildCount; childCount++ {
			if math.Pow(float64(childCount), float64(layerCount)) <= maxCompleteWidth {
				fanouts = append(fanouts, slices.Repeat(shape.Fanout{childCount}, layerCount))
			}
		}
		for _, subtree := range searchedSubtrees {
			if stemLength := layerCount - subtree.LayerCount(); stemLength > 1 {
				fanouts = append(fanouts, slices.Concat(slices.Repeat(shape.Fanout{1}, stemLength), subtree))
			}
		}
		for pathCount := 1; layerCount > 2 && pathCount <= maxSenderChildCount; pathCount++ {
			for leafCount := 1; leafCount <= maxLeafCount; leafCount++ {
				stem := slices.Repeat(shape.Fanout{1}, layerCount-2)
				fanouts = append(fanouts, slices.Concat(shape.Fanout{pathCount}, stem, shape.Fanout{leafCount}))
			}
		}
	}
	return fanouts
}

// listMerges returns the valid variants of parameters, with and without a merge.
func listMerges(parameters roster.Parameters) []roster.Parameters {
	variants, layerCount := []roster.Parameters{parameters}, uint32(parameters.Fanout.LayerCount())
	// A window sends several copies by itself, so further root copies would only add traffic.
	isSinglePath := parameters.Fanout[0] == 1
	for tailLength := uint32(1); isSinglePath && tailLength <= min(maxTailLength, layerCount-1); tailLength++ {
		parameters.MergeLayer = layerCount - tailLength
		for _, parameters.MergeWindow = range searchedWindows {
			for _, parameters.MinCopyCount = range searchedCopyCounts {
				for _, parameters.WindowSkipPercent = range searchedSkipPercents {
					variants = append(variants, parameters)
				}
			}
		}
	}
	return slices.DeleteFunc(variants, func(variant roster.Parameters) bool { return variant.Validate() != nil })
}

// listDesigns returns the variants of fanout whose slots are fitted, but not yet their rounds.
func (request Request) listDesigns(fanout shape.Fanout) (designs []Design) {
	// A leaf can tell a broadcast from a probe, so the monitor never detects its drops.
	leafLoss := math.Pow(request.Network.getRelayShares().adversarial, float64(fanout.Width(fanout.LayerCount())))
	if request.Network.DetectedShare > 0 && leafLoss > maxLeafLoss {
		return nil
	}
	parameters := roster.NewDefaultParameters(max(request.Network.PeerCount, roster.MinAnonymousMemberCount))
	parameters.Fanout, parameters.MergeLayer = fanout, 0
	for _, parameters.ThinningLayer = range searchedThinningLayers {
		for _, batchSize := range request.BatchSizes {
			for _, burstSize := range request.BurstSizes {
				parameters.BatchSize, parameters.MaxBurstSize = uint32(batchSize), uint32(burstSize)
				fitted := fitSlots(parameters, request.Network.getCrowding()*float64(batchSize), request.UplinkMbps)
				for _, variant := range listMerges(fitted) {
					designs = append(designs, Design{request.Network, variant, outbox.TargetBurstFailure})
				}
			}
		}
	}
	return designs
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

// screening is a design with its exposure by the leak budget.
type screening struct {
	design Design
	// namedShare is that of a channel of Request.ChannelLength.
	namedShare float64
}

// screenDesigns returns every design, in order of increasing exposure.
func (request Request) screenDesigns() []screening {
	fanouts, network := request.Fanouts, request.Network
	if len(fanouts) == 0 {
		fanouts = listFanouts()
	}
	screenings := slices.Concat(mapInParallel(fanouts, func(fanout shape.Fanout) (screenings []screening) {
		for _, design := range request.listDesigns(fanout) {
			leak := design.Parameters.ComputeLeak(network.getRelayShare())
			// Unlike their sum, the two terms still rank designs that name nearly every sender.
			traceShare := leak.TraceShare * float64(request.ChannelLength)
			leak.TraceShare = 0
			namedShare := leak.EstimateNamedShare(float64(request.ChannelLength), network.PeerCount, roster.ConversationShare) + traceShare
			screenings = append(screenings, screening{design, namedShare})
		}
		return screenings
	})...)
	slices.SortStableFunc(screenings, func(a, b screening) int { return cmp.Compare(a.namedShare, b.namedShare) })
	return screenings
}

// findBest returns the first count screenings of family that meet the limits on traffic and
// latency, one for each fanout, with fitted rounds.
func (request Request) findBest(screenings []screening, family Family, count int) (found []screening) {
	for _, next := range screenings {
		hasSameFanout := func(other screening) bool {
			return slices.Equal(other.design.Parameters.Fanout, next.design.Parameters.Fanout)
		}
		if len(found) == count || GetFamily(next.design.Parameters) != family || slices.ContainsFunc(found, hasSameFanout) {
			continue
		}
		if next.design = request.fitRounds(next.design); request.findViolation(next.design) == nil {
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
