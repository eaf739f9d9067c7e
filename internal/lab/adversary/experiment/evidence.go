package experiment

import (
	"math"
	"sync"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/estimator"
	"treecast/internal/lab/checker"
)

// maxChannelLoss bounds, in nats, what one channel can take from an estimator that rules out its sender.
const maxChannelLoss = 30

// measureNamedShares runs the estimators, and compares their guesses and scores with the truth.
func (outcome *Outcome) measureNamedShares() checker.NamedShares {
	senders := map[string]roster.Index{}
	for _, truth := range outcome.Truths {
		senders[truth.Tag] = truth.Sender
	}
	// Both are indexed by a channel's last message, so that the sums do not depend on the order of the calls.
	var mutex sync.Mutex
	gains, lengths := map[string][]float64{}, make([]float64, len(outcome.Log.Messages))
	results := estimator.Estimate(outcome.Log, func(name string, index int, scores []float32, logMean float64) {
		mutex.Lock()
		defer mutex.Unlock()
		last := outcome.Log.Messages[index]
		if sender, isKnown := senders[last.Tag]; isKnown {
			if gains[name] == nil {
				gains[name] = make([]float64, len(lengths))
			}
			lengths[index], gains[name][index] = float64(last.Sequence), -maxChannelLoss
			if gain := float64(scores[sender]) - logMean; gain > -maxChannelLoss {
				gains[name][index] = gain
			}
		}
	})
	shares := outcome.score(results)
	shares.EvidenceByEstimator = map[string]checker.Evidence{}
	for name, channelGains := range gains {
		shares.EvidenceByEstimator[name] = averageGains(channelGains, lengths)
	}
	return shares
}

// averageGains takes the channels as independent samples.
func averageGains(gains, lengths []float64) checker.Evidence {
	var gainSum, lengthSum, squareSum float64
	for index, gain := range gains {
		gainSum += gain
		lengthSum += lengths[index]
	}
	mean := gainSum / lengthSum
	for index, gain := range gains {
		residual := gain - mean*lengths[index]
		squareSum += residual * residual
	}
	round := func(value float64) float64 { return math.Round(value*1e4) / 1e4 }
	return checker.Evidence{Nats: round(mean), StandardError: round(math.Sqrt(squareSum) / lengthSum)}
}
