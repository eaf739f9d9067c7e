package gossip

import (
	"slices"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
)

// A node that catches up cannot verify a neighbor's claim that retention has removed
// what it missed. Two sequential probability ratio tests on the probed relays decide
// between "at most fault_bound of them make that claim" and "at least half do". Until
// one of them concludes, the stored CompleteUntil stays where the gap would start.

// Thresholds on the log-likelihood ratios, in nats.
const (
	// claimProofScore is ln(10^6). By Wald's bound, liars within the fault bound reach it
	// with probability at most 10^-6 per excursion, however many others are absent.
	claimProofScore = 13.8
	// denialProofScore is ln(1000). The neighbors' own claims are a second safeguard.
	denialProofScore = 6.9
	maxDenialScore   = 11.5
)

// gapCheck is the evidence about one absence of this node.
type gapCheck struct {
	// catchingUpAt is the last time at which the node was catching up. No gap ends later.
	catchingUpAt clock.Network
	// An unanswered probe lowers claimScore, and leaves denialScore as it is.
	claimScore, denialScore float64
	// isClaimProven: claimScore has reached claimProofScore.
	isClaimProven bool
	// provenUntil is the median claim of the batch that completed the proof.
	provenUntil clock.Network
	// witnessesDueAt is when the wait for the neighbors' claims ends, or 0 before the first.
	witnessesDueAt clock.Local
	// isUndecided is the last result of checkTimeGap.
	isUndecided bool
	// declinedAt is when the newest declined orphan arrived, and extendedAt when extendTimeGap last added an entry.
	declinedAt, extendedAt clock.Local
}

// getGapStart returns the time up to which the log is complete or has recorded a gap.
func (gossip *Gossip) getGapStart() clock.Network {
	stored, p := gossip.Log.Progress(), &gossip.progress
	if p.hasTimeSteppedBack && gossip.environment.IsClockSynchronized && gossip.environment.HasMajority {
		stored.CompleteUntil = p.confirmedUntil
	}
	return max(stored.CompleteUntil, stored.MissedUntil)
}

// getSuspectedUntil returns the end of an interval that the log may lack and has no gap for yet,
// or 0. The node claims it as missing, so that it is no evidence that nothing is.
func (gossip *Gossip) getSuspectedUntil() clock.Network {
	if until := max(gossip.gapCheck.provenUntil, gossip.getLostUntil()); until > gossip.getGapStart() {
		return until
	}
	return 0
}

// getLostUntil returns the start of this process if the log has lost entries that it has not
// caught up on, and otherwise 0.
func (gossip *Gossip) getLostUntil() clock.Network {
	if gossip.Log.LostUntil() > gossip.getGapStart() {
		return gossip.networkStartedAt
	}
	return 0
}

// RecordProbes takes the outcome of sampleCount uniform probes. missedUntil has the
// result of GetMissedUntil at each relay that answered.
func (gossip *Gossip) RecordProbes(now clock.Local, missedUntil []clock.Network, sampleCount int) {
	gossip.recordRemovalClaims(now, missedUntil, sampleCount)
	computeScore := func(from clock.Network, sampleCount int) float64 {
		claimCount := 0
		for _, until := range missedUntil {
			if until > from {
				claimCount++
			}
		}
		return -probe.ComputeScore(gossip.Roster.Parameters.FaultBound, sampleCount-claimCount, claimCount)
	}
	if state := &gossip.reviewer; gossip.Log.Progress().RefusedFrom != 0 {
		state.claimScore = max(state.claimScore+computeScore(gossip.getReviewGapStart(), sampleCount), 0)
	}
	check, from := &gossip.gapCheck, gossip.getGapStart()
	if check.catchingUpAt == 0 && !gossip.progress.isCatchingUp {
		return
	}
	check.claimScore = max(check.claimScore+computeScore(from, sampleCount), 0)
	check.denialScore = min(max(check.denialScore-computeScore(from, len(missedUntil)), 0), maxDenialScore)
	if !gossip.environment.HasMajority {
		check.denialScore = 0 // the relays of a minority have missed the same messages
	}
	if check.claimScore >= claimProofScore && !check.isClaimProven {
		// Neighbors that were absent as well learn of the gap at about this time.
		check.isClaimProven, check.witnessesDueAt = true, now.Add(witnessTimeout)
		claims := slices.DeleteFunc(slices.Sorted(slices.Values(missedUntil)), func(until clock.Network) bool {
			return until <= from
		})
		check.provenUntil = min(claims[(len(claims)-1)/2], check.catchingUpAt)
		gossip.sendRanges()
	}
}

// checkTimeGap records a gap for an interval that this node missed, if the probes have
// proven the claim and half of the neighbors make it. needsOtherNeighbors is true if the
// probes deny what so many neighbors claim.
func (gossip *Gossip) checkTimeGap(now clock.Instant) (isUndecided, needsOtherNeighbors bool) {
	check, from, quorum := &gossip.gapCheck, gossip.getGapStart(), gossip.dialer.getQuorum()
	gossip.networkStartedAt = now.Network.Add(gossip.startedAt.Sub(now.Local))
	gossip.extendTimeGap(now)
	if gossip.progress.isCatchingUp {
		check.catchingUpAt = now.Network
	} else if from >= check.catchingUpAt {
		*check = gapCheck{}
		return false, false
	}
	getClaim := func(l *link) clock.Network {
		return min(max(l.receiver.missedUntil, l.receiver.expiredUntil), check.catchingUpAt)
	}
	getExpiredUntil := func(l *link) clock.Network { return min(l.receiver.expiredUntil, check.catchingUpAt) }
	getProvenClaim := func(l *link) clock.Network {
		if check.isClaimProven {
			return getClaim(l)
		}
		return getExpiredUntil(l)
	}
	witnessCount := max(quorum-1, 1)
	until := selectRank(gossip.links, witnessCount, getProvenClaim)
	if from > 0 {
		// This exceeds from only after an absence of a message lifetime, so one witness suffices.
		until = max(until, selectRank(gossip.links, 1, getExpiredUntil))
	}
	if until > from {
		gossip.recordTimeGap(now.Network, inbox.Gap{From: from, Until: until})
		from = until
	}
	evidenceCount := gossip.countLinks((*link).isEvidence)
	claimCount := gossip.countLinks(func(l *link) bool { return l.isEvidence() && getClaim(l) > from })
	// The wait starts again until there are enough neighbors for a quorum.
	if check.witnessesDueAt == 0 && claimCount > 0 || check.isClaimProven && evidenceCount < quorum {
		check.witnessesDueAt = now.Local.Add(witnessTimeout)
	}
	isDenied := check.denialScore >= denialProofScore
	isContested := claimCount >= witnessCount && evidenceCount-claimCount < quorum
	check.isUndecided = now.Local < check.witnessesDueAt || isContested || !isDenied && !check.isClaimProven
	return check.isUndecided, isContested && isDenied
}

// recordDecline notes an orphan that is left out although a neighbor has delivered it.
func (check *gapCheck) recordDecline(declined *repair) {
	if declined.deliveredCount > 0 {
		check.declinedAt = max(check.declinedAt, declined.orphan.AddedAt)
	}
}

// extendTimeGap tells readers that a catch-up with a time gap has left out orphans which may be
// accepted broadcasts. MissedUntil stays, because the neighbors still have everything else.
func (gossip *Gossip) extendTimeGap(now clock.Instant) {
	check := &gossip.gapCheck
	if !check.isClaimProven || check.declinedAt <= check.extendedAt {
		return
	}
	check.extendedAt = now.Local
	gossip.Log.AppendGap(inbox.Gap{From: gossip.getGapStart(), Until: now.Network}, now.Network)
	gossip.Counters.Increment(counter.GapRecorded)
}

// recordTimeGap tells readers and neighbors about a gap.
func (gossip *Gossip) recordTimeGap(now clock.Network, gap inbox.Gap) {
	stored := gossip.Log.Progress()
	if stored.RefusedFrom != 0 { // no review can recover that interval any more
		gap.From, gossip.reviewer.claimScore = min(gap.From, gossip.getReviewGapStart()), 0
	}
	gossip.Log.AppendGap(gap, now)
	gossip.Counters.Increment(counter.GapRecorded)
	stored.MissedUntil = gap.Until
	gossip.Log.SetProgress(stored)
	gossip.sendRanges()
}

func (gossip *Gossip) sendRanges() {
	for _, neighbor := range gossip.links {
		if neighbor.announcer.hasHello {
			gossip.sendRange(neighbor)
		}
	}
}
