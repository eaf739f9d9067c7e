package estimator

import "math"

// frequency learns from all traces which peers send often. Senders are uneven, so
// of two equally traced suspects the more frequent one is the likelier sender.
type frequency struct {
	// masses holds, by peer, the probabilities of all traces that end there.
	masses []float64
	// baseline is the mean number of broadcasts per peer, which stands for the
	// broadcasts that were not traced.
	baseline float64
}

func (view *network) measureFrequency(broadcasts []broadcast) frequency {
	measured := frequency{make([]float64, view.peerCount), float64(len(broadcasts)) / float64(len(view.suspects))}
	addTraceMasses(measured.masses, broadcasts, 1)
	return measured
}

func addTraceMasses(masses []float64, broadcasts []broadcast, factor float64) {
	for _, sent := range broadcasts {
		for _, traced := range sent.attempts {
			for _, found := range traced.byCrossing {
				masses[found.peer] += factor * float64(found.probability)
			}
		}
	}
}

// computePrior returns the log prior of each peer for a channel. It leaves out the
// channel's own traces, which would otherwise count twice.
func (measured frequency) computePrior(channel []broadcast) scores {
	masses, prior := append([]float64(nil), measured.masses...), make(scores, len(measured.masses))
	addTraceMasses(masses, channel, -1)
	for peer, mass := range masses {
		prior[peer] = float32(math.Log1p(max(mass, 0) / measured.baseline))
	}
	return prior
}
