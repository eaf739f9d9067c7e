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
	tick  tick
	// predecessor is the previous message of the channel, or nil.
	predecessor  *broadcast
	hasSuccessor bool
}

// scores holds a log-likelihood ratio for each peer being the sender.
type scores []float32

// evidenceKind is one source of scores.
type evidenceKind int

// Each comment says which peers the kind favors.
const (
	// The peer that announced the message first.
	evidenceFirstAnnouncer evidenceKind = iota
	// The sender at the top of an unbroken chain of colluders from a leaf to the first layer.
	evidencePath
	// The sender of a root copy that has a colluder in every layer. The relays of one layer share the ciphertext.
	evidenceSharedLayer
	// Those to which the first attempt leads when it is propagated backward through honest batches and groups of
	// parents. The trace starts at colluding leaves, and at honest members of the leaf pool that announce right after
	// the release. With a merge, this is the joint likelihood (joint.go).
	evidenceFirstAttempt
	// The same for all attempts.
	evidenceAllAttempts
	// Those whose copies colluders did not drop in the rounds in which the message came through.
	// With a merge, it is the joint likelihood of a release that has no link to the merge, and part of evidenceAllAttempts.
	evidenceDrops
	// Those that were running in those rounds.
	evidenceUptime
	// Those that lacked the message at the deadline before a retry, and had it when no retry followed.
	evidenceRetryDeadline
	// Those that received the message in the round of its last attempt.
	evidenceLastAttempt
	// Those that received a message in the round before its successor was sent.
	evidenceContinuation
	// Those that stop at the time of acceptance, or start just before an attempt.
	evidenceCrash
	// Those that never requested the message from a colluder.
	evidenceRequests
	// Those whose copies colluding first hops dropped while the message was overdue: behind its channel's timer, or at
	// the start of its burst. With a merge, those whose trees were likeliest to fail whole retry periods earlier.
	evidenceMissedAttempts
	// Those that had the bitmap under which the leaves and their parents could be drawn.
	evidenceSplits
	// Those whose marks under the behavior postpone explain the intervals between a channel's broadcasts.
	evidencePostponements
	// Those whose dropped cells explain the number of root copies that arrived. Trees with over 32 leaves give it only
	// the colluding leaves.
	evidenceCopyCounts
	// Those that were not running from the end of the message's signed hour until shortly before its release.
	evidenceSignedHour
	// As evidenceDrops, but only for plain trees, whose traces do not include it.
	evidencePlainDrops
	// Those that were down when the channel skipped a tick of its timer. It makes missed_tick the strongest estimator
	// against slow channels on a timer.
	evidenceMissedTicks
	// As evidenceAllAttempts, without the weak traces.
	evidenceStrongTraces
	// As evidenceMissedAttempts, for a channel with a merge whose broadcasts each follow an acceptance.
	evidenceChainedFailures
	// Those whose outages explain an unusually long interval of a channel, and the round in which it resumed.
	evidenceSilence
	// Those that stopped soon after the last broadcast of a channel that is not full.
	evidenceSilentEnd
	// The peer whose downtime and dropped trees coincide with the fewest single tips. It is the same for every message.
	evidenceBusiest
	// Those whose tree with a merge was likeliest to fail one retry period before the message was first seen.
	evidenceAssumedRetry
	// Those whose marks ended when a delayed channel resumed.
	evidenceMarkEnds
	// Those whose trees were dropped in just those rounds of a single tip's bursts in which no colluding leaf saw it.
	evidenceArrivalPattern
	// As evidenceArrivalPattern and evidenceAllAttempts, summed over a series of single tips (series.go).
	evidenceLinkedTips
	// Those whose public tree rate suffices for the cells of a channel that were released in one round.
	evidenceTreeRate
	// Those that returned from an outage shortly before the release, and stopped in or before the signed hour.
	evidenceReturns
	// Those that stopped between an attempt that only colluders saw and the retry that did not follow.
	evidenceStoppedRetries
	// Those whose trees were likeliest to have colluding parents for all copies, if only one twin released the message.
	evidenceTwinMarks
	// Those that had the bitmap whose slot extension explains the round of a retry.
	evidenceSlotExtensions
	// Those that still lacked the message at the retry deadline after its first release.
	evidenceLateReturn
	// Those that pushed the message before the retry deadline, unless a retry followed.
	evidencePushDeadline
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
	evidencePlainDrops:      (*analysis).addPlainDrops,
	evidenceMissedTicks:     (*analysis).addMissedTicks,
	evidenceStrongTraces:    (*analysis).addStrongTraces,
	evidenceChainedFailures: (*analysis).addChainedFailures,
	evidenceSilence:         (*analysis).addSilence,
	evidenceSilentEnd:       (*analysis).addSilentEnd,
	evidenceBusiest:         (*analysis).addBusiest,
	evidenceAssumedRetry:    (*analysis).addAssumedRetry,
	evidenceMarkEnds:        (*analysis).addMarkEnds,
	evidenceArrivalPattern:  (*analysis).addArrivalPattern,
	evidenceLinkedTips:      (*analysis).addLinkedTips,
	evidenceTreeRate:        (*analysis).addTreeRate,
	evidenceReturns:         (*analysis).addReturns,
	evidenceStoppedRetries:  (*analysis).addStoppedRetries,
	evidenceTwinMarks:       (*analysis).addTwinMarks,
	evidenceSlotExtensions:  (*analysis).addSlotExtensions,
	evidenceLateReturn:      (*analysis).addLateReturn,
	evidencePushDeadline:    (*analysis).addPushDeadline,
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

func (a *analysis) addTraces(total scores, traced attempt) {
	switch {
	case !a.hasMerge():
		a.addSuspects(total, traced.byCrossing)
	case traced.joint != nil:
		traced.joint.addTo(total, -math.MaxFloat32)
	default:
		a.addLikelihoods(total, traced.round, a.outcomesByRound[traced.round].releases, 0)
	}
}

func (a *analysis) addFirstAttempt(total scores, sent *broadcast) {
	if len(sent.attempts) > 0 {
		a.addTraces(total, sent.attempts[0])
	}
}

func (a *analysis) addAllAttempts(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		a.addTraces(total, traced)
	}
	a.addUnseenRetries(total, sent)
}

func (a *analysis) addPlainDrops(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		if traced.isCertain {
			total.addAll(traced.dropScores)
		}
	}
}

func (a *analysis) addDrops(total scores, sent *broadcast) {
	a.addPlainDrops(total, sent)
	for _, round := range sent.rounds {
		a.addLikelihoods(total, round, a.outcomesByRound[round].releases, 0)
	}
}

func (total scores) addAll(added scores) {
	for peer, score := range added {
		total[peer] += score
	}
}
