// Package estimator guesses the sender of every message from the colluders'
// observations alone. The table definitions lists the estimators, and evidenceKind describes
// their evidence. docs/adversary.md is the introduction.
//
// Each round is traced from the leaves to the senders (attempt.go, leaves.go): trees with a merge
// by flowgraph.go and joint.go, and plain trees by graph.go and trace.go. Traces and side channels
// then become log-likelihood ratios (evidence.go, outcomes.go, copies.go and others), and an
// estimator names the peer with the highest sum of some of them.
package estimator

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

// definition is one estimator.
type definition struct {
	name     string
	evidence []evidenceKind
	// isPerBroadcast: the estimator ignores the channel's other broadcasts.
	isPerBroadcast bool
	usesFrequency  bool
}

// soundEvidence is what holds for the product's nodes. The other kinds assume a
// sender with a particular flaw or habit, and mislead against any other.
var soundEvidence = []evidenceKind{evidenceAllAttempts, evidencePlainDrops, evidenceUptime, evidenceRetryDeadline}

// countingEvidence counts the copies that arrive, where soundEvidence asks only whether one did.
// The two are equal for trees with a merge.
var countingEvidence = []evidenceKind{evidenceAllAttempts, evidenceCopyCounts, evidenceUptime, evidenceRetryDeadline}

// timerEvidence holds only for channels that send on a timer.
var timerEvidence = []evidenceKind{evidenceMissedAttempts, evidenceMissedTicks}

// definitions is in the order of preference among equally successful estimators.
var definitions = []definition{
	{name: "combined", evidence: soundEvidence},
	{name: "root_copies", evidence: countingEvidence},
	{name: "frequent_sender", evidence: countingEvidence, usesFrequency: true},
	{name: "first_spy", evidence: []evidenceKind{evidenceFirstAnnouncer}},
	{name: "adversarial_path", evidence: []evidenceKind{evidencePath}},
	{name: "shared_layer", evidence: []evidenceKind{evidenceSharedLayer}},
	{name: "crossing", evidence: []evidenceKind{evidenceFirstAttempt}, isPerBroadcast: true},
	{name: "retry_intersection", evidence: []evidenceKind{evidenceAllAttempts}, isPerBroadcast: true},
	{name: "channel_intersection", evidence: []evidenceKind{evidenceAllAttempts}},
	{name: "drop_pattern", evidence: []evidenceKind{evidenceDrops}},
	{name: "uptime", evidence: []evidenceKind{evidenceUptime}},
	{name: "retry_deadline", evidence: []evidenceKind{evidenceRetryDeadline}},
	{name: "push_time", evidence: []evidenceKind{evidencePushDeadline}},
	{name: "stop_time", evidence: []evidenceKind{evidenceLastAttempt}},
	{name: "continuation_time", evidence: []evidenceKind{evidenceContinuation}},
	{name: "crash_time", evidence: append([]evidenceKind{evidenceCrash}, soundEvidence...)},
	{name: "missed_attempt", evidence: append([]evidenceKind{evidenceMissedAttempts}, soundEvidence...)},
	{name: "split_view", evidence: append([]evidenceKind{evidenceSplits, evidenceSlotExtensions, evidenceMissedAttempts}, soundEvidence...)},
	{name: "late_acceptance", evidence: append([]evidenceKind{evidencePostponements, evidenceMissedAttempts}, soundEvidence...)},
	{name: "late_copies", evidence: append([]evidenceKind{evidenceMissedAttempts}, countingEvidence...)},
	{name: "signed_hour", evidence: append([]evidenceKind{evidenceSignedHour, evidenceCrash}, countingEvidence...)},
	{name: "assumed_retry", evidence: []evidenceKind{evidenceAssumedRetry, evidenceAllAttempts, evidenceUptime}},
	{name: "never_pull", evidence: []evidenceKind{evidenceRequests}},
	{name: "joint_timer", evidence: []evidenceKind{evidenceAllAttempts, evidenceMissedAttempts}},
	{name: "missed_tick", evidence: slices.Concat(timerEvidence, countingEvidence)},
	{name: "frequent_timer", evidence: slices.Concat(timerEvidence, countingEvidence), usesFrequency: true},
	{name: "chained_failures", evidence: append([]evidenceKind{evidenceChainedFailures}, countingEvidence...)},
	{name: "long_silence", evidence: append([]evidenceKind{evidenceSilence}, countingEvidence...)},
	{name: "silent_end", evidence: append([]evidenceKind{evidenceSilence, evidenceSilentEnd}, countingEvidence...)},
	{name: "busiest_sender", evidence: []evidenceKind{evidenceBusiest}},
	{name: "mark_ends", evidence: append([]evidenceKind{evidenceMarkEnds}, countingEvidence...)},
	{name: "arrival_pattern", evidence: []evidenceKind{evidenceArrivalPattern, evidenceAllAttempts}},
	{name: "linked_tips", evidence: []evidenceKind{evidenceLinkedTips}},
	{name: "tree_rate", evidence: append([]evidenceKind{evidenceTreeRate}, countingEvidence...)},
	{name: "twin_mark", evidence: []evidenceKind{evidenceTwinMarks}},
	{name: "slot_extension", evidence: []evidenceKind{evidenceSlotExtensions}},
	{name: "late_return", evidence: []evidenceKind{evidenceLateReturn, evidenceAllAttempts, evidenceUptime}},
	{name: "returned_desk", evidence: []evidenceKind{evidenceReturns, evidenceAllAttempts, evidencePlainDrops, evidenceUptime}},
	{name: "stopped_retries", evidence: []evidenceKind{evidenceStoppedRetries, evidenceReturns, evidenceAllAttempts, evidencePlainDrops}},
}

// Result holds one estimator's guesses.
type Result struct {
	Name string
	// UsesChannel: each guess rests on the message and on its channel's earlier ones.
	UsesChannel bool
	// UsesTimer: it assumes that channels send on a timer.
	UsesTimer bool
	// UsesSeries: it names a desk's linked single tips together.
	UsesSeries bool
	// Guesses is parallel to Log.Messages.
	Guesses []Guess
}

// RankedCount is the number of suspects in a Guess.
const RankedCount = 10

// Guess is an estimator's answer for one message.
type Guess struct {
	// Suspects begins with the likeliest sender. If the honest peers are fewer, the first one fills it.
	Suspects [RankedCount]roster.Index
	// Probability is the posterior of the first suspect. It is 0 for an estimator with
	// a single kind of evidence, whose scores need not be likelihoods.
	Probability float32
}

// analysis is a network with what has been learned from the whole log.
type analysis struct {
	*network
	uptime
	copyCounter
	abstentionScores scores
	// burstSpan is the usual number of rounds from a burst's first attempt to its last.
	burstSpan uint64
	timer
	postponement
	markEndModel
	outcomeModel
	arrivalModel
	silenceModel
	busiestScores scores
	// absences is in ascending order of peer.
	absences []absence
	// seriesScores is the result of scoreSeries.
	seriesScores map[observation.Digest]scores
}

// Inspector receives an estimator's scores, by peer, after the last message of a channel, and
// their log mean exponential over the honest peers. It is called concurrently, and must not retain scores.
type Inspector func(estimator string, messageIndex int, scores []float32, logMean float64)

// Estimate runs every estimator. Equal logs give equal results. inspect may be nil.
func Estimate(log *observation.Log, inspect Inspector) []Result {
	view := newNetwork(log)
	broadcasts, summaries := view.traceBroadcasts()
	dropsByRound := map[uint64]dropCounts{}
	for index, round := range view.Rounds {
		dropsByRound[round.Number] = summaries[index].drops
	}
	a := &analysis{
		network: view, uptime: view.measureUptime(), copyCounter: view.fitCopyCounter(broadcasts, dropsByRound),
		abstentionScores: view.scoreAbstentions(), burstSpan: view.measureBurstSpan(broadcasts),
		timer: view.measureTimer(broadcasts, dropsByRound), absences: view.listAbsences(),
	}
	channels, starts := splitChannels(broadcasts)
	a.assignTicks(channels)
	a.fitOutcomeModel(summaries, broadcasts)
	a.fitArrivalModel(broadcasts)
	a.fitSilenceModel(broadcasts)
	a.busiestScores = a.scoreBusiest(broadcasts)
	a.seriesScores = a.scoreSeries(broadcasts)
	a.learnPostponements(broadcasts)
	results := make([]Result, len(definitions))
	for index, defined := range definitions {
		usesTimer := slices.ContainsFunc(defined.evidence, func(kind evidenceKind) bool { return slices.Contains(timerEvidence, kind) })
		usesSeries := slices.Contains(defined.evidence, evidenceLinkedTips)
		results[index] = Result{defined.name, !defined.isPerBroadcast, usesTimer, usesSeries, make([]Guess, len(broadcasts))}
	}
	a.fitMarkEndModel(channels)
	priors := a.learnPriors(channels)
	runParallel(len(channels), func(index int) {
		a.guessChannel(channels[index], priors[index%foldCount], func(estimator, offset int, guess Guess, total scores) {
			results[estimator].Guesses[starts[index]+offset] = guess
			if top := guess.Suspects[0]; inspect != nil && offset == len(channels[index])-1 && results[estimator].UsesChannel {
				logMean := float64(total[top]) - math.Log(float64(a.computePosterior(total, top))*float64(len(a.suspects)))
				inspect(results[estimator].Name, starts[index]+offset, total, logMean)
			}
		})
	})
	return results
}

// splitChannels returns the broadcasts of each channel, and the index of its first one.
func splitChannels(broadcasts []broadcast) (channels [][]broadcast, starts []int) {
	start := 0
	for end := 1; end <= len(broadcasts); end++ {
		if end == len(broadcasts) || broadcasts[end].predecessor == nil {
			channels, starts = append(channels, broadcasts[start:end]), append(starts, start)
			start = end
		}
	}
	return channels, starts
}

func (view *network) traceBroadcasts() ([]broadcast, []roundSummary) {
	spreads := make([]spread, len(view.Messages))
	runParallel(len(spreads), func(index int) { spreads[index] = measureSpread(view.Messages[index]) })
	attemptsByRound, summaries := make([]map[int]attempt, len(view.Rounds)), make([]roundSummary, len(view.Rounds))
	runParallel(len(view.Rounds), func(index int) { attemptsByRound[index], summaries[index] = view.traceRound(index, spreads) })

	broadcasts := make([]broadcast, len(view.Messages))
	for index, seen := range view.Messages {
		broadcasts[index].Message = seen
		if index > 0 && view.Messages[index-1].Tag == seen.Tag {
			broadcasts[index].predecessor = &broadcasts[index-1]
			broadcasts[index-1].hasSuccessor = true
		}
	}
	for _, attempts := range attemptsByRound {
		for index, traced := range attempts {
			sent := &broadcasts[index]
			if sent.attempts = append(sent.attempts, traced); traced.isCertain {
				sent.rounds = append(sent.rounds, traced.round)
			}
		}
	}
	for index := range broadcasts {
		broadcasts[index].announcedRound = view.findAnnouncedRound(&broadcasts[index], spreads[index])
		broadcasts[index].firstRound = view.findFirstRound(&broadcasts[index])
	}
	return broadcasts, summaries
}

// measureBurstSpan takes a high percentile, because some attempts go unseen.
func (view *network) measureBurstSpan(broadcasts []broadcast) uint64 {
	spans := []uint64{0}
	for _, sent := range broadcasts {
		if len(sent.rounds) > 0 && !view.hasMerge() {
			spans = append(spans, sent.rounds[len(sent.rounds)-1]-view.findBurstStart(sent.rounds))
		}
	}
	slices.Sort(spans)
	return spans[len(spans)*9/10]
}

// guessChannel reports each estimator's guess after each broadcast of a channel.
func (a *analysis) guessChannel(channel []broadcast, prior scores, report func(estimator, offset int, guess Guess, total scores)) {
	var latest, accumulated [evidenceKindCount]scores
	for kind := range evidenceKindCount {
		latest[kind], accumulated[kind] = make(scores, a.peerCount), make(scores, a.peerCount)
	}
	total := make(scores, a.peerCount)
	for offset := range channel {
		for kind, addEvidence := range evidenceSources {
			clear(latest[kind])
			addEvidence(a, latest[kind], &channel[offset])
			accumulated[kind].addAll(latest[kind])
		}
		for index, defined := range definitions {
			clear(total)
			if defined.usesFrequency {
				total.addAll(prior)
			}
			sources := &accumulated
			if defined.isPerBroadcast {
				sources = &latest
			}
			for _, kind := range defined.evidence {
				total.addAll(sources[kind])
			}
			guess := Guess{Suspects: a.rankSuspects(total, channel[offset].Digest)}
			if len(defined.evidence) > 1 {
				guess.Probability = a.computePosterior(total, guess.Suspects[0])
			}
			report(index, offset, guess, total)
		}
	}
}

// rankSuspects returns the honest peers with the highest scores. It breaks ties by starting at
// a peer that the digest selects.
func (view *network) rankSuspects(total scores, digest observation.Digest) (ranked [RankedCount]roster.Index) {
	start, count := int(uint64(digest)%uint64(len(view.suspects))), 0
	for _, part := range [...][]roster.Index{view.suspects[start:], view.suspects[:start]} {
		for _, peer := range part {
			rank := count
			for rank > 0 && total[peer] > total[ranked[rank-1]] {
				rank--
			}
			if rank < RankedCount {
				copy(ranked[rank+1:], ranked[rank:])
				ranked[rank], count = peer, min(count+1, RankedCount)
			}
		}
	}
	for ; count < RankedCount; count++ {
		ranked[count] = ranked[0]
	}
	return ranked
}

// computePosterior returns the probability of the suspect with the highest score.
func (view *network) computePosterior(total scores, top roster.Index) float32 {
	sum := 0.0
	for _, peer := range view.suspects {
		if total[peer] == total[top] {
			sum++ // also if both are infinite
		} else {
			sum += math.Exp(float64(total[peer] - total[top]))
		}
	}
	return float32(1 / sum)
}

// runParallel calls run with each index below count, on all cores.
func runParallel(count int, run func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				run(index)
			}
		})
	}
	group.Wait()
}
