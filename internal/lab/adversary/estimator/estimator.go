// Package estimator guesses the sender of every message from the colluders'
// observations alone. docs/adversary.md describes each estimator.
//
// Each round is traced from the leaves to the senders (graph.go, leaves.go,
// trace.go, attempt.go). Traces and side channels then become log-likelihood
// ratios (evidence.go, gossip.go, uptime.go), and an estimator names the peer with
// the highest sum of some of them.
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
var soundEvidence = []evidenceKind{evidenceAllAttempts, evidenceDrops, evidenceUptime, evidenceRetryDeadline}

// definitions is in the order of preference among equally successful estimators.
var definitions = []definition{
	{name: "combined", evidence: soundEvidence},
	{name: "frequent_sender", evidence: soundEvidence, usesFrequency: true},
	{name: "first_spy", evidence: []evidenceKind{evidenceFirstAnnouncer}},
	{name: "adversarial_path", evidence: []evidenceKind{evidencePath}},
	{name: "shared_layer", evidence: []evidenceKind{evidenceSharedLayer}},
	{name: "crossing", evidence: []evidenceKind{evidenceFirstAttempt}, isPerBroadcast: true},
	{name: "retry_intersection", evidence: []evidenceKind{evidenceAllAttempts}, isPerBroadcast: true},
	{name: "channel_intersection", evidence: []evidenceKind{evidenceAllAttempts}},
	{name: "drop_pattern", evidence: []evidenceKind{evidenceDrops}},
	{name: "uptime", evidence: []evidenceKind{evidenceUptime}},
	{name: "retry_deadline", evidence: []evidenceKind{evidenceRetryDeadline}},
	{name: "stop_time", evidence: []evidenceKind{evidenceLastAttempt}},
	{name: "continuation_time", evidence: []evidenceKind{evidenceContinuation}},
	{name: "crash_time", evidence: append([]evidenceKind{evidenceCrash}, soundEvidence...)},
	{name: "missed_attempt", evidence: append([]evidenceKind{evidenceMissedAttempts}, soundEvidence...)},
	{name: "split_view", evidence: append([]evidenceKind{evidenceSplits, evidenceMissedAttempts}, soundEvidence...)},
	{name: "late_acceptance", evidence: append([]evidenceKind{evidencePostponements, evidenceMissedAttempts}, soundEvidence...)},
	{name: "never_pull", evidence: []evidenceKind{evidenceRequests}},
}

// Result holds one estimator's guesses.
type Result struct {
	Name string
	// UsesChannel: each guess rests on the message and on its channel's earlier ones.
	UsesChannel bool
	// Guesses is parallel to Log.Messages.
	Guesses []roster.Index
}

// analysis is a network with what has been learned from the whole log.
type analysis struct {
	*network
	uptime
	frequency        frequency
	abstentionScores scores
	// burstSpan is the usual number of rounds from a burst's first attempt to its last.
	burstSpan uint64
	timer
	postponement
}

// Estimate runs every estimator. Equal logs give equal results.
func Estimate(log *observation.Log) []Result {
	view := newNetwork(log)
	broadcasts, dropsByRound := view.traceBroadcasts()
	a := &analysis{
		network: view, uptime: view.measureUptime(), frequency: view.measureFrequency(broadcasts),
		abstentionScores: view.scoreAbstentions(), burstSpan: view.measureBurstSpan(broadcasts),
		timer: view.measureTimer(broadcasts, dropsByRound),
	}
	a.learnPostponements(broadcasts)
	results := make([]Result, len(definitions))
	for index, defined := range definitions {
		results[index] = Result{defined.name, !defined.isPerBroadcast, make([]roster.Index, len(broadcasts))}
	}
	runParallel(len(broadcasts), func(first int) {
		if broadcasts[first].predecessor != nil {
			return
		}
		end := first + 1
		for end < len(broadcasts) && broadcasts[end].predecessor != nil {
			end++
		}
		a.guessChannel(broadcasts[first:end], func(estimator, offset int, guess roster.Index) {
			results[estimator].Guesses[first+offset] = guess
		})
	})
	return results
}

func (view *network) traceBroadcasts() ([]broadcast, map[uint64]dropCounts) {
	spreads := make([]spread, len(view.Messages))
	runParallel(len(spreads), func(index int) { spreads[index] = measureSpread(view.Messages[index]) })
	attemptsByRound, drops := make([]map[int]attempt, len(view.Rounds)), make([]dropCounts, len(view.Rounds))
	runParallel(len(view.Rounds), func(index int) { attemptsByRound[index], drops[index] = view.traceRound(index, spreads) })
	dropsByRound := map[uint64]dropCounts{}
	for index, round := range view.Rounds {
		dropsByRound[round.Number] = drops[index]
	}

	broadcasts := make([]broadcast, len(view.Messages))
	for index, seen := range view.Messages {
		broadcasts[index].Message = seen
		if index > 0 && view.Messages[index-1].Tag == seen.Tag {
			broadcasts[index].predecessor = &broadcasts[index-1]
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
		broadcasts[index].firstRound = view.findFirstRound(&broadcasts[index], spreads[index])
	}
	return broadcasts, dropsByRound
}

// measureBurstSpan takes a high percentile, because some attempts go unseen.
func (view *network) measureBurstSpan(broadcasts []broadcast) uint64 {
	spans := []uint64{0}
	for _, sent := range broadcasts {
		if len(sent.rounds) > 0 {
			spans = append(spans, sent.rounds[len(sent.rounds)-1]-view.findBurstStart(sent.rounds))
		}
	}
	slices.Sort(spans)
	return spans[len(spans)*9/10]
}

// guessChannel reports each estimator's guess after each broadcast of a channel.
func (a *analysis) guessChannel(channel []broadcast, report func(estimator, offset int, guess roster.Index)) {
	var latest, accumulated [evidenceKindCount]scores
	for kind := range evidenceKindCount {
		latest[kind], accumulated[kind] = make(scores, a.peerCount), make(scores, a.peerCount)
	}
	prior, total := a.frequency.computePrior(channel), make(scores, a.peerCount)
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
			report(index, offset, a.findTopSuspect(total, channel[offset].Digest))
		}
	}
}

// findTopSuspect breaks ties by starting at a peer that the digest selects.
func (view *network) findTopSuspect(total scores, digest observation.Digest) (top roster.Index) {
	start, topScore := int(uint64(digest)%uint64(len(view.suspects))), float32(math.Inf(-1))
	for _, part := range [...][]roster.Index{view.suspects[start:], view.suspects[:start]} {
		for _, peer := range part {
			if total[peer] > topScore {
				top, topScore = peer, total[peer]
			}
		}
	}
	return top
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
