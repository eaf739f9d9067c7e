package estimator

import (
	"math"
	"slices"
	"sort"

	"treecast/internal/format/roster"
)

// A channel on a timer, or one that continues on acceptance, is silent for long only while its sender
// is down. A long interval therefore shows when the sender stopped and when it returned, and an end
// before the last permitted broadcast shows the former.
const (
	// minSilenceScore is the score of a peer that ran throughout a long silence.
	minSilenceScore = -7
	// minSilenceScale is the least number of rounds in which a longer silence becomes e times rarer.
	minSilenceScale = 12
	// resumptionScore is for an attempt within resumptionRoundCount of a starting node's first decision.
	// Each one that must have failed since adds failureScore.
	resumptionScore      = 4
	failureScore         = -1.5
	resumptionRoundCount = 2
)

// outage is the rounds from the first to before the second in which a peer was down.
type outage struct{ from, until uint64 }

// silenceModel is the distribution of the rounds between two releases of a running sender.
type silenceModel struct {
	usualSilence, silenceScale float64
	// outages is indexed by peer, and in ascending order.
	outages [][]outage
}

func (a *analysis) fitSilenceModel(broadcasts []broadcast) {
	var intervals []float64
	for _, sent := range broadcasts {
		if a.hasMerge() && sent.predecessor != nil && sent.firstRound != 0 && sent.predecessor.firstRound != 0 {
			intervals = append(intervals, float64(sent.firstRound)-float64(sent.predecessor.firstRound))
		}
	}
	if len(intervals) == 0 {
		return
	}
	slices.Sort(intervals)
	a.usualSilence = intervals[len(intervals)/2]
	a.silenceScale = max((intervals[len(intervals)*3/4]-a.usualSilence)/math.Ln2, minSilenceScale)
	a.outages = make([][]outage, a.peerCount)
	for _, round := range a.Rounds {
		down := a.downSets[round.Number]
		for _, peer := range a.suspects {
			switch known := a.outages[peer]; {
			case !down.Contains(peer):
			case len(known) > 0 && known[len(known)-1].until == round.Number:
				known[len(known)-1].until++
			default:
				a.outages[peer] = append(known, outage{round.Number, round.Number + 1})
			}
		}
	}
}

// listOutages returns the outages of peer that end after round.
func (model silenceModel) listOutages(peer roster.Index, round uint64) []outage {
	outages := model.outages[peer]
	return outages[sort.Search(len(outages), func(index int) bool { return outages[index].until > round }):]
}

// scoreSilence returns the log probability that a sender which runs from from to until releases nothing.
func (model silenceModel) scoreSilence(from, until uint64) float32 {
	return -float32(max(float64(until)-float64(from)-model.usualSilence, 0) / model.silenceScale)
}

// addSilence favors the peers whose outages explain the interval since the predecessor.
func (a *analysis) addSilence(total scores, sent *broadcast) {
	if a.outages == nil || sent.predecessor == nil || sent.firstRound == 0 || sent.predecessor.firstRound == 0 {
		return
	}
	// A node that has started waits for a tree of its earlier process, and for the retry delay.
	startDelay := uint64((a.GetMaxTreeDuration() + roster.ToDuration(a.Roster.Parameters.RetryDelayMs)) / a.RoundDuration())
	for _, peer := range a.suspects {
		score, runningSince := float32(0), sent.predecessor.firstRound
		for _, down := range a.listOutages(peer, runningSince) {
			if down.until > sent.firstRound {
				break
			}
			score += a.scoreSilence(runningSince, down.from)
			runningSince = down.until + startDelay
		}
		if runningSince != sent.predecessor.firstRound {
			score += a.scoreResumption(runningSince, sent)
		}
		total[peer] += max(score+a.scoreSilence(runningSince, sent.firstRound), minSilenceScore)
	}
}

// scoreResumption returns how well the release of sent fits a first attempt in round.
func (view *network) scoreResumption(round uint64, sent *broadcast) float32 {
	offset, period := int(sent.firstRound-round), view.countRetryRounds(sent.firstRound)
	if offset < 0 || offset%period > resumptionRoundCount {
		return 0
	}
	return max(resumptionScore+failureScore*float32(offset/period), 0)
}

// addSilentEnd favors the peers that stopped soon after the last broadcast of a channel that is not full.
func (a *analysis) addSilentEnd(total scores, sent *broadcast) {
	if a.outages == nil || sent.hasSuccessor || sent.firstRound == 0 || sent.Sequence >= a.Roster.Parameters.MaxChannelLength {
		return
	}
	for _, peer := range a.suspects {
		until := a.Rounds[len(a.Rounds)-1].Number
		if outages := a.listOutages(peer, sent.firstRound); len(outages) > 0 {
			until = outages[0].from
		}
		total[peer] += max(a.scoreSilence(sent.firstRound, until), minSilenceScore)
	}
}
