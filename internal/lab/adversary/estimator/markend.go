package estimator

import (
	"math"
	"slices"
)

// Marks that stop a node's acceptances for as long as they last show in when its channel resumes:
// soon after the first round in which the sender was not marked. A markPattern covers only the first
// checks, and misses that. The likelihoods are learned by expectation maximization, as in postpone.go.
const (
	durationBinCount = 24
	// spreadRoundCount is from a release until its sender can have the neighbors' evidence.
	spreadRoundCount = 2
	// Initially, marks explain a delay that differs from their duration by up to about mismatchRoundCount.
	mismatchRoundCount = 8.0
)

// markEndTable is indexed by the bins of the duration of a peer's marks and of a broadcast's delay.
type markEndTable [durationBinCount][durationBinCount]float64

// getDurationBin is finer for short durations. getBinDuration is its inverse.
func getDurationBin(roundCount int) int {
	return min(int(2*math.Sqrt(float64(max(roundCount, 0)))), durationBinCount-1)
}

func getBinDuration(bin int) float64 { return float64(bin*bin) / 4 }

type markEndModel struct {
	// markRunLengths holds, by round and peer, the number of consecutive marked rounds from that round on.
	markRunLengths map[uint64][]uint16
	// undelayedRoundCount is the first quartile of the intervals.
	undelayedRoundCount int
	markEndScores       markEndTable
}

// markEndSample is one interval of a channel.
type markEndSample struct {
	roundCount int
	// runLengths are those of the interval's first round.
	runLengths []uint16
}

func (model *markEndModel) getCell(table *markEndTable, sample markEndSample, peer int) *float64 {
	return &table[getDurationBin(int(sample.runLengths[peer]))][getDurationBin(sample.roundCount-model.undelayedRoundCount)]
}

func (view *network) measureMarkRuns() map[uint64][]uint16 {
	lengthsByRound := map[uint64][]uint16{}
	for _, round := range slices.Backward(view.Rounds) {
		if len(round.Marks) == 0 {
			continue
		}
		lengths, nextLengths := make([]uint16, view.peerCount), lengthsByRound[round.Number+1]
		for _, mark := range round.Marks {
			if lengths[mark.Peer] = 1; nextLengths != nil {
				lengths[mark.Peer] += min(nextLengths[mark.Peer], math.MaxUint16-1)
			}
		}
		lengthsByRound[round.Number] = lengths
	}
	return lengthsByRound
}

// findMarkEndSample returns false if sent has no predecessor, or nobody was marked when that one had spread.
func (a *analysis) findMarkEndSample(sent *broadcast) (markEndSample, bool) {
	if sent.predecessor == nil || sent.firstRound <= sent.predecessor.announcedRound {
		return markEndSample{}, false
	}
	start := sent.predecessor.announcedRound - uint64(max(a.countCheckRounds()-spreadRoundCount, 0))
	return markEndSample{int(sent.firstRound - start), a.markRunLengths[start]}, a.markRunLengths[start] != nil
}

func (a *analysis) fitMarkEndModel(channels [][]broadcast) {
	a.markRunLengths = a.measureMarkRuns()
	var roundCounts []int
	for _, channel := range channels {
		for index := range channel {
			if sample, exists := a.findMarkEndSample(&channel[index]); exists {
				roundCounts = append(roundCounts, sample.roundCount)
			}
		}
	}
	if len(roundCounts) == 0 {
		return
	}
	slices.Sort(roundCounts)
	a.undelayedRoundCount = roundCounts[len(roundCounts)/4]
	var prior, counts markEndTable
	for _, roundCount := range roundCounts {
		delayBin := getDurationBin(roundCount - a.undelayedRoundCount)
		for runBin := range prior {
			mismatch := (getBinDuration(runBin) - getBinDuration(delayBin)) / mismatchRoundCount
			prior[runBin][delayBin] += 0.1 + math.Exp(-mismatch*mismatch/2)
		}
	}
	prior.normalizeRows(priorSampleCount)
	for iteration := range iterationCount {
		if iteration > 0 {
			counts = a.countMarkEnds(channels)
		}
		a.markEndScores = counts.computeLogLikelihoods(&prior)
	}
}

func (table *markEndTable) normalizeRows(rowSum float64) {
	for runBin, row := range table {
		sum := 0.0
		for _, value := range row {
			sum += value
		}
		for delayBin, value := range row {
			table[runBin][delayBin] = value * rowSum / sum
		}
	}
}

// computeLogLikelihoods returns the log probability of each delay for each duration of marks.
func (table *markEndTable) computeLogLikelihoods(prior *markEndTable) (logLikelihoods markEndTable) {
	for runBin, row := range table {
		sum := float64(priorSampleCount)
		for _, count := range row {
			sum += count
		}
		for delayBin, count := range row {
			logLikelihoods[runBin][delayBin] = math.Log((count + prior[runBin][delayBin]) / sum)
		}
	}
	return logLikelihoods
}

// countMarkEnds counts each peer's cell of each interval, weighted by that peer's posterior for the channel.
func (a *analysis) countMarkEnds(channels [][]broadcast) (counts markEndTable) {
	total := make(scores, a.peerCount)
	for _, channel := range channels {
		clear(total)
		for index := range channel {
			a.addMarkEnds(total, &channel[index])
		}
		top := a.rankSuspects(total, 0)[0]
		topPosterior := float64(a.computePosterior(total, top))
		for index := range channel {
			if sample, exists := a.findMarkEndSample(&channel[index]); exists {
				for _, peer := range a.suspects {
					*a.getCell(&counts, sample, int(peer)) += topPosterior * math.Exp(float64(total[peer]-total[top]))
				}
			}
		}
	}
	return counts
}

// addMarkEnds favors the peers whose marks ended when sent's channel resumed.
func (a *analysis) addMarkEnds(total scores, sent *broadcast) {
	if sample, exists := a.findMarkEndSample(sent); exists {
		for peer := range total {
			total[peer] += float32(*a.getCell(&a.markEndScores, sample, peer))
		}
	}
}
