package estimator

import (
	"math"
	"slices"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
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
	// retryRoundOdds allows for retries that are late for other reasons, and for senders with an older bitmap.
	retryRoundOdds = 4
)

// splitEvidence says which of two bitmaps the sender of an attempt had.
type splitEvidence struct {
	early             observation.PeerSet
	current, previous schedule.Absence
	// currentExtension and previousExtension are those of the two bitmaps.
	currentExtension, previousExtension time.Duration
	// logOdds is for the current one.
	logOdds float64
}

// newSplitEvidence takes the index of a round in Log.Rounds. early is nil unless it was split.
func (view *network) newSplitEvidence(index int) splitEvidence {
	if index == 0 || view.Rounds[index].Absence == nil || view.Rounds[index-1].Absence == nil {
		return splitEvidence{}
	}
	current, previous := view.Rounds[index], view.Rounds[index-1]
	return splitEvidence{
		early: current.Early, current: current.Absence, previous: previous.Absence,
		currentExtension: time.Duration(current.EarlyExtensionMs) * time.Millisecond, previousExtension: time.Duration(previous.EarlyExtensionMs) * time.Millisecond,
	}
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

// addOdds takes the odds for the current bitmap.
func (evidence *splitEvidence) addOdds(total scores, odds float64) {
	score := float32(math.Log((earlyPeerProbability*odds + 1 - earlyPeerProbability) / (otherPeerProbability*odds + 1 - otherPeerProbability)))
	for peer := range total {
		if evidence.early.Contains(roster.Index(peer)) {
			total[peer] += score
		}
	}
}

func (a *analysis) addSplits(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		if traced.split.early != nil && traced.isCertain {
			traced.split.addOdds(total, math.Exp(traced.split.logOdds))
		}
	}
}

// findRetryRound returns the round of the retry of an attempt in round, by a sender whose bitmap has extension.
func (view *network) findRetryRound(round uint64, extension time.Duration) uint64 {
	timetable := view.Timetable
	timetable.SetExtensionSource(func(clock.Network) time.Duration { return extension })
	return 1 + timetable.GetRound(timetable.GetRetryStart(round).Add(roster.ToDuration(view.Roster.Parameters.RetryDelayMs)-deadlineToleranceMs*time.Millisecond))
}

// addSlotExtensions compares each retry with the two rounds in which the bitmaps of its predecessor's round would have put it.
func (a *analysis) addSlotExtensions(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		split, index := traced.split, slices.Index(sent.rounds, traced.round)
		if split.early == nil || index < 0 || index+1 == len(sent.rounds) {
			continue
		}
		isCurrent := sent.rounds[index+1] == a.findRetryRound(traced.round, split.currentExtension)
		if isPrevious := sent.rounds[index+1] == a.findRetryRound(traced.round, split.previousExtension); isCurrent && !isPrevious {
			split.addOdds(total, retryRoundOdds)
		} else if isPrevious && !isCurrent {
			split.addOdds(total, 1.0/retryRoundOdds)
		}
	}
}
