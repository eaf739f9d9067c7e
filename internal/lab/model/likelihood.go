package model

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// source is one kind of evidence. Each attempt draws from it drawCount times. The probabilities
// of its observations may sum to less than 1; the rest says nothing.
type source struct {
	observations []observation
	drawCount    int
}

// computeBits returns the mean log-likelihood ratio of the sender in one attempt.
func (kind source) computeBits() (bits float64) {
	for _, seen := range kind.observations {
		for _, class := range slices.Concat(seen.classes[:]...) {
			if class.likelihoodRatio > 0 {
				bits += seen.probability * class.share * class.likelihoodRatio * math.Log2(class.likelihoodRatio)
			}
		}
	}
	return bits * float64(kind.drawCount)
}

// drawObservations returns those of one attempt that say something.
func (kind source) drawObservations(random *rand.Rand) (drawn []observation) {
	for range kind.drawCount {
		remainder := random.Float64()
		for _, seen := range kind.observations {
			if remainder -= seen.probability; remainder < 0 {
				drawn = append(drawn, seen)
				break
			}
		}
	}
	return drawn
}

// DropModel holds the likelihoods of what drops and thinned cover show of a channel's broadcast, to
// colluders that know when it was submitted. It is independent of the closed form in package roster.
type DropModel struct {
	Policy  DropPolicy
	network Network
	// outcomes decide whether another attempt follows, and links is what colluders see besides.
	outcomes, links, chains source
	// parameters are zero without a merge. All windows of a burst count as visible, although gossip shows only one release.
	parameters roster.Parameters
}

// The adaptive policy selects its leading suspects by adaptiveSelectionShare of a window, and the others by half of that.
// No searched one names more senders than sparing alone (journal/first-hop-attacks.md).
const (
	adaptiveLeadingShare   = 0.5
	adaptiveSelectionShare = 0.5
)

// selectionShares are the searched sizes of a selection, as parts of a window.
var selectionShares = []float64{0.2, 0.3, 0.4, 0.6, 1}

// laterPolicies are those of the layers between the first hop and the merge relay.
var laterPolicies = []DropPolicy{{}, {DropsDelayed: true}, {DropsDelayed: true, DropsAtParents: true}}

// NewDropModel returns the model for the policy that reveals the most bits.
func NewDropModel(design Design) DropModel {
	return slices.MaxFunc(listDropModels(design), compareBits)
}

func compareBits(a, b DropModel) int {
	return cmp.Compare(a.ComputeDropBits()+a.ComputeThinningBits(), b.ComputeDropBits()+b.ComputeThinningBits())
}

// listDropModels returns the strongest model for each of laterPolicies, and then the adaptive one. One with
// fewer bits can name more senders, because it forces more attempts, each of which can be traced.
func listDropModels(design Design) (models []DropModel) {
	if design.Parameters.MergeLayer == 0 {
		return []DropModel{newCountModel(design, design.ComputeBurstSize(false))}
	}
	var sparing []FirstHopPolicy
	for _, share := range selectionShares {
		sparing = append(sparing, FirstHopPolicy{SelectionCellCount: design.countWindowCells(share)})
	}
	for index := range laterPolicies {
		models = append(models, findStrongestModel(design, laterPolicies[index:index+1], sparing...))
	}
	return append(models, findStrongestModel(design, laterPolicies, FirstHopPolicy{
		SelectionCellCount: design.countWindowCells(adaptiveSelectionShare / 2),
		LeadingShare:       adaptiveLeadingShare, LeadingCellCount: design.countWindowCells(adaptiveSelectionShare),
	}))
}

// countWindowCells returns the root cells in share of a window.
func (design Design) countWindowCells(share float64) int {
	return int(math.Round(share * float64(int(design.Parameters.MergeWindow)*design.Parameters.Fanout[0])))
}

// findStrongestModel combines each of firstHopPolicies with each of policies.
func findStrongestModel(design Design, policies []DropPolicy, firstHopPolicies ...FirstHopPolicy) DropModel {
	var models []DropModel
	maxCount, chains := design.Parameters.GetMaxCopyCount()*design.Parameters.Fanout[0], listChains(design)
	for _, policy := range policies {
		for _, policy.FirstHops = range firstHopPolicies {
			links := source{newWindow(design, policy).listLinkedObservations(), 1}
			for policy.MergeThreshold = -maxCount; policy.MergeThreshold < maxCount; policy.MergeThreshold++ {
				outcomes := source{newWindow(design, policy).listOutcomes(), 1}
				models = append(models, DropModel{policy, design.Network, outcomes, links, chains, design.Parameters})
			}
		}
	}
	return slices.MaxFunc(models, compareBits)
}

// newCountModel covers trees without a merge. Gossip shows how many root copies the first release
// had, and colluding leaves show some of those in the rest of its treeCount trees.
func newCountModel(design Design, treeCount int) DropModel {
	fanout, colluderShare := design.Parameters.Fanout, design.Network.getRelayShares().adversarial
	drops := FirstHopPolicy{SelectionCellCount: fanout[0]}.computeDrops(fanout[0], colluderShare)
	listCounts := func(survival float64) (observations []observation) {
		for count := range fanout[0] + 1 {
			getLikelihood := func(dropCount int) float64 { return shape.ComputeBinomial(fanout[0]-dropCount, count, survival) }
			observations = append(observations, drops.newObservation(0, getLikelihood))
		}
		observations[0].retryShare = 1
		return observations
	}
	survival := slices.Concat(shape.Fanout{1}, fanout[1:]).PathProbability(design.Network.getHopSuccess(false))
	sightingShare := computeAtLeastOne(colluderShare, getCopyWidth(fanout, fanout.LayerCount()))
	return DropModel{
		network:  design.Network,
		outcomes: source{listCounts(survival), 1},
		links:    source{listCounts(survival * sightingShare), treeCount - 1},
		chains:   listChains(design),
	}
}

// listChains covers a chain of colluders from a suspect to a layer in which cover may end, or to the
// delay layer. A cell that ends, or is delayed to another round, is no copy. Any other is likelier to be one.
func listChains(design Design) source {
	parameters, colluderShare := design.Parameters, design.Network.getRelayShares().adversarial
	firstLayer := parameters.GetFullLayerCount()
	if firstLayer == parameters.Fanout.LayerCount() || colluderShare == 0 {
		return source{}
	}
	copyShare, cellCount := 1.0, float64(parameters.Fanout[0]*design.ComputeBurstSize(false))
	if parameters.MergeLayer != 0 {
		copyShare, cellCount = parameters.GetMergedShare(), float64(parameters.Fanout[0]*int(parameters.MergeWindow))
	}
	getChainShare := func(layer int) float64 {
		if layer >= parameters.Fanout.LayerCount() {
			return 0
		}
		return slices.Concat(shape.Fanout{1}, parameters.Fanout[1:layer]).PathProbability(colluderShare)
	}
	// Chains are so rare that a few draws stand for all cells.
	drawCount := math.Ceil(cellCount * getChainShare(firstLayer))
	classes := []suspectClass{{1 - getChainShare(firstLayer)*cellCount/drawCount, 1}}
	for layer := firstLayer; layer < parameters.Fanout.LayerCount(); layer++ {
		share := (getChainShare(layer) - getChainShare(layer+1)) * cellCount / drawCount
		coverShare := parameters.GetCoverShare(layer+1, design.Network.PeerCount)
		if parameters.MergeLayer != 0 && layer >= parameters.GetDelayLayer() {
			coverShare *= copyShare / float64(parameters.MergeWindow)
		}
		classes = append(classes, suspectClass{share * (1 - coverShare), 1 - copyShare},
			suspectClass{share * coverShare, 1 - copyShare + copyShare/coverShare})
	}
	return source{[]observation{newCertainObservation(classes...)}, int(drawCount)}
}

// ComputeMeanAttemptCount returns the attempts that the policy forces for one broadcast.
func (model DropModel) ComputeMeanAttemptCount() float64 {
	finalShare := 1.0
	for _, seen := range model.outcomes.observations {
		finalShare -= seen.probability * seen.retryShare
	}
	attemptCount, reachedShare := 0.0, 1.0
	for burstCount := 0; burstCount < maxBurstCount && reachedShare > 1e-9; burstCount++ {
		burstSize := float64(model.parameters.CountChannelWindows(burstCount))
		attemptCount += reachedShare * burstSize
		reachedShare *= math.Pow(1-finalShare, burstSize)
	}
	return attemptCount
}

// ComputeDropBits returns the evidence per broadcast from drops and the failures that they cause.
func (model DropModel) ComputeDropBits() float64 {
	return model.ComputeMeanAttemptCount() * (model.outcomes.computeBits() + model.links.computeBits())
}

// ComputeThinningBits returns the evidence per broadcast from chains of colluders that tell cover from copies.
func (model DropModel) ComputeThinningBits() float64 {
	return model.ComputeMeanAttemptCount() * model.chains.computeBits()
}

// SampleNamedShare returns how often the likeliest suspect is the sender of a channel of length, if uptime
// leaves onlineShare of the honest peers as suspects. Only the observations are
// sampled: given those, the distribution of every suspect's score is computed.
func (model DropModel) SampleNamedShare(length int, onlineShare float64, trialCount int, seed uint64) Estimate {
	network, random := model.network, rand.New(rand.NewPCG(seed, 0))
	var shares mean
	for range trialCount {
		scores := newScoreDistribution(onlineShare)
		for range length {
			model.sampleBroadcast(scores, random)
		}
		shares.add(scores.computeNamedProbability(float64(network.PeerCount) * (1 - network.AdversaryShare)))
	}
	return shares.getEstimate()
}

// sampleBroadcast adds the observations of whole bursts to scores, until one of them is released.
func (model DropModel) sampleBroadcast(scores *scoreDistribution, random *rand.Rand) {
	for burstCount, isReleased := 0, false; !isReleased && burstCount < maxBurstCount; burstCount++ {
		for range model.parameters.CountChannelWindows(burstCount) {
			outcomes := model.outcomes.drawObservations(random)
			scores.addAttempt(model.Policy.FirstHops.LeadingShare, slices.Concat(outcomes, model.links.drawObservations(random)))
			scores.addAttempt(0, model.chains.drawObservations(random))
			isReleased = len(outcomes) == 0 || random.Float64() >= outcomes[0].retryShare || isReleased
		}
	}
}
