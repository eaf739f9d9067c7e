package estimator

import (
	"math"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

const (
	// A peer has a round's new bitmap in time with the first probability if colluders
	// sent it early, and otherwise with the second.
	earlyPeerProbability = 0.95
	otherPeerProbability = 0.1
	// maxRelayProbability allows for groups in which senders ignore a bitmap.
	maxRelayProbability = 0.99
)

// splitEvidence says which of two bitmaps the sender of an attempt had.
type splitEvidence struct {
	early             observation.PeerSet
	current, previous schedule.Absence
	// logOdds is for the current one.
	logOdds float64
}

// newSplitEvidence takes the index of a round in Log.Rounds. early is nil unless it was split.
func (view *network) newSplitEvidence(index int) splitEvidence {
	if index == 0 || view.Rounds[index].Absence == nil || view.Rounds[index-1].Absence == nil {
		return splitEvidence{}
	}
	return splitEvidence{early: view.Rounds[index].Early, current: view.Rounds[index].Absence, previous: view.Rounds[index-1].Absence}
}

// addRelay takes the probability that relay was on the attempt's route.
func (evidence *splitEvidence) addRelay(relay roster.Index, probability float64) {
	logRatio := -math.Log(1 - min(probability, maxRelayProbability))
	if evidence.previous.Contains(relay) {
		evidence.logOdds += logRatio
	}
	if evidence.current.Contains(relay) {
		evidence.logOdds -= logRatio
	}
}

func (evidence *splitEvidence) addColludingLeaves(leaf *ciphertext) {
	for _, cell := range leaf.receptions {
		evidence.addRelay(cell.Relay, 1)
		evidence.addRelay(cell.Parent, 1)
	}
}

// addMergeParents leaves out the twins, because a sender takes an absent one too.
func (evidence *splitEvidence) addMergeParents(merged flowCell) {
	for _, cell := range merged.receptions {
		if cell.Relay == merged.receptions[0].Relay {
			evidence.addRelay(cell.Parent, 1)
		}
	}
}

func (evidence *splitEvidence) addHonestLeaves(leaves *leafEvidence) {
	for _, leaf := range leaves.announcers {
		evidence.addRelay(leaf, leaves.probabilities[leaves.getBin(leaf)])
	}
}

func (a *analysis) addSplits(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		if traced.split.early == nil || !traced.isCertain {
			continue
		}
		odds := math.Exp(traced.split.logOdds)
		score := float32(math.Log((earlyPeerProbability*odds + 1 - earlyPeerProbability) / (otherPeerProbability*odds + 1 - otherPeerProbability)))
		for peer := range total {
			if traced.split.early.Contains(roster.Index(peer)) {
				total[peer] += score
			}
		}
	}
}
