package estimator

import (
	"math"
	"slices"

	"treecast/internal/format/shape"
)

// A colluding first hop knows whose copy it drops, and the leaves show how many root copies of a
// message have arrived: colluding leaves by their distinct ciphertexts, and honest ones by
// announcing at the release time. The likelihood of a count follows from the tree's shape and
// three probabilities, which are fitted to the log.
const (
	// maxCountedLeafCount bounds the size of the tables. A wider tree gives no evidence.
	maxCountedLeafCount = 32
	// maxFittedAttemptCount bounds the sample to which the probabilities are fitted.
	maxFittedAttemptCount = 2000
	// The fit halves its step this many times, from 1/4.
	fitRefinementCount = 7
	// outlierShare of the attempts are assumed to say nothing about their sender.
	outlierShare = 0.01
)

// arrival is what the leaves showed of one attempt.
type arrival struct {
	// copyCount is the distinct ciphertexts at colluding leaves, and colluderCount those leaves.
	copyCount, colluderCount int
	// honestWeights holds the likelihood of the announcements by the number of honest leaves among
	// the announcers. It is nil unless gossip began with this release.
	honestWeights []float64
}

func countArrival(leaves []*ciphertext) arrival {
	counted := arrival{copyCount: len(leaves)}
	for _, leaf := range leaves {
		counted.colluderCount += len(leaf.receptions)
	}
	return counted
}

// weighHonestCounts returns arrival.honestWeights for up to maxCount leaves: n! times the
// elementary symmetric polynomial of degree n in the announcers' likelihood ratios.
func (evidence *leafEvidence) weighHonestCounts(maxCount int) []float64 {
	weights := make([]float64, maxCount+1)
	weights[0] = 1
	for _, announcer := range evidence.announcers {
		ratio := evidence.densityRatios[evidence.getBin(announcer)]
		for count := maxCount; count > 0; count-- {
			weights[count] += float64(count) * weights[count-1] * ratio
		}
	}
	return weights
}

// copyCounter is what addCopyCounts needs of the whole log.
type copyCounter struct {
	// outcomeTables is the result of buildTables, or nil if the log allows no fit.
	outcomeTables []outcomeTable
	// treeDrops holds, by a sender's dropped cells, the distribution of the dropped copies of one tree.
	treeDrops [][]float64
	// dropShares holds, by round, the distribution of the dropped cells over the running honest peers.
	dropShares map[uint64][]float64
}

// distributeTreeDrops returns the distribution of the dropped root copies of one tree, given its
// sender's dropped cells. Those may also belong to its other trees or to a path probe.
func (view *network) distributeTreeDrops(cellCount int) []float64 {
	copyCount := view.fanout[0]
	treeShare := 1 / (float64(view.Roster.Parameters.TreesPerRound) + probeProbability/float64(copyCount))
	shares := make([]float64, copyCount+1)
	for dropCount := range cellCount + 1 {
		shares[min(dropCount, copyCount)] += shape.ComputeBinomial(cellCount, dropCount, treeShare)
	}
	return shares
}

// computeLikelihoods returns the likelihood of an attempt by its sender's dropped cells, the mean of
// that over the running peers, and the mean probability of success.
func (counter *copyCounter) computeLikelihoods(traced *attempt) (likelihoods []float64, mean, success float64) {
	shares := counter.dropShares[traced.round]
	likelihoods = make([]float64, len(shares))
	for dropCount, table := range counter.outcomeTables {
		likelihood := table.getLikelihood(traced.arrival)
		for cellCount, share := range shares {
			probability := counter.treeDrops[cellCount][dropCount]
			likelihoods[cellCount] += probability * likelihood
			mean += share * probability * likelihood
			success += share * probability * table.success
		}
	}
	return likelihoods, mean, success
}

// scoreModel returns the log likelihood of first releases, which are seen only if they succeed.
func (counter *copyCounter) scoreModel(releases []*attempt) (sum float64) {
	for _, traced := range releases {
		if _, mean, success := counter.computeLikelihoods(traced); success > 0 {
			sum += math.Log(mean/success + outlierShare)
		}
	}
	return sum
}

func (view *network) measureDropShares(dropsByRound map[uint64]dropCounts) map[uint64][]float64 {
	sharesByRound := map[uint64][]float64{}
	for _, round := range view.Rounds {
		drops, runningCount := dropsByRound[round.Number], countMatches(view.suspects, round.Present.Contains)
		shares := make([]float64, int(slices.Max(drops))+1)
		for _, peer := range view.suspects {
			if round.Present.Contains(peer) {
				shares[drops[peer]] += 1 / float64(runningCount)
			}
		}
		sharesByRound[round.Number] = shares
	}
	return sharesByRound
}

func sampleFirstReleases(broadcasts []broadcast) (releases []*attempt) {
	for _, sent := range broadcasts {
		for index, traced := range sent.attempts {
			if traced.isCertain && traced.arrival.honestWeights != nil && len(releases) < maxFittedAttemptCount {
				releases = append(releases, &sent.attempts[index])
			}
		}
	}
	return releases
}

// fitCopyCounter finds the leafModel of maximum likelihood by coordinate search. That needs no
// sender, because the share of the peers with each drop count is known.
func (view *network) fitCopyCounter(broadcasts []broadcast, dropsByRound map[uint64]dropCounts) copyCounter {
	if view.hasMerge() {
		return copyCounter{}
	}
	counter, releases := copyCounter{dropShares: view.measureDropShares(dropsByRound)}, sampleFirstReleases(broadcasts)
	for _, shares := range counter.dropShares {
		for len(counter.treeDrops) < len(shares) {
			counter.treeDrops = append(counter.treeDrops, view.distributeTreeDrops(len(counter.treeDrops)))
		}
	}
	if len(releases) == 0 {
		return counter
	}
	best, bestScore := leafModel{0.75, 0.25, 0.75}, math.Inf(-1)
	for refinement := range fitRefinementCount {
		for hasImproved := true; hasImproved; {
			hasImproved = false
			for _, candidate := range best.listNeighbors(math.Ldexp(0.25, -refinement)) {
				counter.outcomeTables = candidate.buildTables(view.fanout)
				if score := counter.scoreModel(releases); score > bestScore {
					best, bestScore, hasImproved = candidate, score, true
				}
			}
		}
	}
	counter.outcomeTables = best.buildTables(view.fanout)
	return counter
}

// addCopyCounts favors the peers whose dropped cells explain the number of copies that arrived.
func (a *analysis) addCopyCounts(total scores, sent *broadcast) {
	for index, traced := range sent.attempts {
		likelihoods, mean, _ := a.computeLikelihoods(&sent.attempts[index])
		if mean == 0 || !traced.isCertain {
			continue
		}
		scoresByCellCount := make([]float32, len(likelihoods))
		for cellCount, likelihood := range likelihoods {
			scoresByCellCount[cellCount] = float32(math.Log(likelihood/mean + outlierShare))
		}
		for peer, cellCount := range a.dropsByRound[traced.round] {
			total[peer] += scoresByCellCount[cellCount]
		}
	}
}
