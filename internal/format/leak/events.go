package leak

import "math"

// maxWeakRatio is the likelihood ratio up to which events are so frequent that their sum is normally distributed.
const maxWeakRatio = 2

// events is the evidence of one attempt from independent, mostly rare events.
type events struct {
	// strong holds the sender's rate of events by their score.
	strong scores
	// senderRate and innocentRate are the totals of those events.
	senderRate, innocentRate float64
	// weakNats is the sender's mean score from the others, and nats that from all.
	weakNats, nats float64
}

// add takes cells that colluders follow with weight, at rate for each true cell. The sender's true cell always
// continues, and another one with continuingShare.
func (evidence *events) add(rate, weight, continuingShare float64) {
	if continuingShare >= 1 {
		return
	}
	for _, outcome := range [2]struct{ innocentRate, ratio float64 }{
		{rate / weight * continuingShare, 1 - weight + weight/continuingShare},
		{rate / weight * (1 - continuingShare), 1 - weight},
	} {
		senderRate, nats := outcome.innocentRate*outcome.ratio, outcome.innocentRate*(1-outcome.ratio)
		if senderRate > 0 {
			nats += senderRate * math.Log(outcome.ratio)
		}
		evidence.nats += nats
		if outcome.ratio < maxWeakRatio && outcome.ratio > 1.0/maxWeakRatio {
			evidence.weakNats += nats
			continue
		}
		evidence.strong.addRatio(senderRate, outcome.ratio)
		evidence.senderRate, evidence.innocentRate = evidence.senderRate+senderRate, evidence.innocentRate+outcome.innocentRate
	}
}

// include adds the events of other.
func (evidence *events) include(other *events) {
	for index, rate := range other.strong {
		evidence.strong[index] += rate
	}
	evidence.senderRate, evidence.innocentRate = evidence.senderRate+other.senderRate, evidence.innocentRate+other.innocentRate
	evidence.weakNats, evidence.nats = evidence.weakNats+other.weakNats, evidence.nats+other.nats
}

// toScores returns the distribution of the score. It splits the attempt into parts with at most one strong event each.
func (evidence *events) toScores() *scores {
	const maxPartRate = 0.1
	doublingCount := int(max(math.Ceil(math.Log2(max(evidence.senderRate, evidence.innocentRate)/maxPartRate)), 0))
	partShare := math.Ldexp(1, -doublingCount)
	part := new(scores)
	for index, rate := range evidence.strong {
		part[index] = partShare * rate
	}
	part.addRatio(1-partShare*evidence.senderRate, (1-partShare*evidence.senderRate)/(1-partShare*evidence.innocentRate))
	for range doublingCount {
		part = part.convolve(part)
	}
	return part.convolve(newWeakScores(evidence.weakNats))
}

// newWeakScores returns a score of mean nats that is 0, or a whole number of steps above or below.
func newWeakScores(nats float64) *scores {
	stepCount := min(int(2*math.Sqrt(nats)/scoreStep)+1, zeroScoreIndex)
	step, weak := float64(stepCount)*scoreStep, new(scores)
	movedShare := min(nats/(step*math.Tanh(step/2)), 1)
	weak[zeroScoreIndex-stepCount], weak[zeroScoreIndex+stepCount] = movedShare/(1+math.Exp(step)), movedShare/(1+math.Exp(-step))
	weak[zeroScoreIndex] = 1 - movedShare
	return weak
}
