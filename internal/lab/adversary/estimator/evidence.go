package estimator

import (
	"math"

	"treecast/internal/lab/adversary/observation"
)

// broadcast is one message with everything that has been traced of it.
type broadcast struct {
	*observation.Message
	// attempts are in ascending order, and rounds lists those that are certain.
	attempts []attempt
	rounds   []uint64
	// firstRound is that of the first attempt that came through, or 0 if it is unknown.
	firstRound uint64
	// announcedRound is that of the attempt that reached gossip, or 0. It is after firstRound if leaves withheld the message.
	announcedRound uint64
	// delay is the rounds by which firstRound is behind the timer of its channel.
	delay int
	// isMerged: each attempt is a window, which ends with the attempt's round.
	isMerged bool
	tick     tick
	// predecessor is the previous message of the channel, or nil.
	predecessor  *broadcast
	hasSuccessor bool
}

// scores holds a log-likelihood ratio for each peer being the sender.
type scores []float32

// evidenceKind is one source of scores.
type evidenceKind int

const (
	evidenceFirstAnnouncer evidenceKind = iota
	evidencePath
	evidenceSharedLayer
	evidenceFirstAttempt
	evidenceAllAttempts
	evidenceDrops
	evidenceUptime
	evidenceRetryDeadline
	evidenceLastAttempt
	evidenceContinuation
	evidenceCrash
	evidenceRequests
	evidenceMissedAttempts
	evidenceSplits
	evidencePostponements
	evidenceCopyCounts
	evidenceSignedHour
	evidenceWindows
	evidenceCoverEnds
	evidenceFailedWindows
	evidenceMissedTicks
	evidenceStrongTraces
	evidenceDelayedCopies
	evidenceChainedFailures
	evidenceSilence
	evidenceSilentEnd
	evidenceBusiest
	evidenceMixedRetries
	evidenceMarkEnds
	evidenceArrivalPattern
	evidenceLinkedTips
	evidenceTreeRate
	evidenceKindCount
)

// evidenceSources holds the function that adds each kind's scores for one broadcast.
var evidenceSources = [evidenceKindCount]func(*analysis, scores, *broadcast){
	evidenceFirstAnnouncer:  (*analysis).addFirstAnnouncer,
	evidencePath:            (*analysis).addPaths,
	evidenceSharedLayer:     (*analysis).addSharedLayers,
	evidenceFirstAttempt:    (*analysis).addFirstAttempt,
	evidenceAllAttempts:     (*analysis).addAllAttempts,
	evidenceDrops:           (*analysis).addDrops,
	evidenceUptime:          (*analysis).addUptime,
	evidenceRetryDeadline:   (*analysis).addRetryDeadline,
	evidenceLastAttempt:     (*analysis).addLastAttempt,
	evidenceContinuation:    (*analysis).addContinuation,
	evidenceCrash:           (*analysis).addCrashes,
	evidenceRequests:        (*analysis).addRequests,
	evidenceSplits:          (*analysis).addSplits,
	evidenceMissedAttempts:  (*analysis).addMissedAttempts,
	evidencePostponements:   (*analysis).addPostponements,
	evidenceCopyCounts:      (*analysis).addCopyCounts,
	evidenceSignedHour:      (*analysis).addSignedHour,
	evidenceWindows:         (*analysis).addWindows,
	evidenceCoverEnds:       (*analysis).addCoverEnds,
	evidenceFailedWindows:   (*analysis).addFailedWindows,
	evidenceMissedTicks:     (*analysis).addMissedTicks,
	evidenceStrongTraces:    (*analysis).addStrongTraces,
	evidenceDelayedCopies:   (*analysis).addDelayedCopies,
	evidenceChainedFailures: (*analysis).addChainedFailures,
	evidenceSilence:         (*analysis).addSilence,
	evidenceSilentEnd:       (*analysis).addSilentEnd,
	evidenceBusiest:         (*analysis).addBusiest,
	evidenceMixedRetries:    (*analysis).addMixedRetries,
	evidenceMarkEnds:        (*analysis).addMarkEnds,
	evidenceArrivalPattern:  (*analysis).addArrivalPattern,
	evidenceLinkedTips:      (*analysis).addLinkedTips,
	evidenceTreeRate:        (*analysis).addTreeRate,
}

// proofOdds stands in for the infinite odds of a trace that leaves no doubt.
const proofOdds = 1e9

// addSuspects scores each trace against the prior of one tree among all of a round.
// The 1 is the likelihood of the far more common case that a copy is not traced.
func (a *analysis) addSuspects(total scores, suspects []suspect) {
	for _, found := range suspects {
		probability := float64(found.probability)
		total[found.peer] += float32(math.Log1p(a.treeCount * probability / (1 - probability + 1/proofOdds)))
	}
}

func (a *analysis) addPaths(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		a.addSuspects(total, traced.byPath)
	}
}

func (a *analysis) addSharedLayers(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		a.addSuspects(total, traced.bySharedLayer)
	}
}

func (a *analysis) addFirstAttempt(total scores, sent *broadcast) {
	if len(sent.attempts) > 0 {
		a.addSuspects(total, sent.attempts[0].byCrossing)
	}
}

func (a *analysis) addAllAttempts(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		a.addSuspects(total, traced.byCrossing)
	}
}

func (a *analysis) addDrops(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		if traced.isCertain && !sent.isMerged {
			total.addAll(traced.dropScores)
		}
	}
}

func (total scores) addAll(added scores) {
	for peer, score := range added {
		total[peer] += score
	}
}
