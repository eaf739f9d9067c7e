package gossip

import (
	"cmp"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
)

// A node that catches up cannot verify a neighbor's claim that retention has removed what it
// missed. The probed relays decide (gapvote.go). Until they have, the stored CompleteUntil stays
// where the gap would start (journal/bug-returning-relays-deny-gap.md).

// confirmTimeout bounds the time for which readiness waits for the stored CompleteUntil, because one
// neighbor can hold that back.
const confirmTimeout = 5 * time.Second

// denialDelay follows a neighbor's first claim, before a denial counts. A batch of probes is counted up to
// 1.5 s after it was sent, and later ones need half a second to undo its denial.
const denialDelay = 3 * time.Second

// gapCheck is the evidence about one absence of this node.
type gapCheck struct {
	// catchingUpAt is the last time at which the node was catching up, or got a new claim. No gap ends later.
	catchingUpAt clock.Network
	gapVote
	// provenUntil is claimedUntil at the time of the proof, until extendProof raises it.
	provenUntil clock.Network
	provenAt    clock.Local
	// witnessesDueAt is when the wait for the neighbors' claims ends, or 0 outside that wait.
	witnessesDueAt clock.Local
	// closedLinkClaim is the highest claim of a link that was closed while the log lacked what it had listed.
	closedLinkClaim clock.Network
	// hasClearedClaims: minDecidedCount links have had a cleared claim together.
	hasClearedClaims bool
	// expiriesDueAt is when the wait of reportExpiries ends, or 0 before it begins.
	expiriesDueAt clock.Local
	// isUndecided is the last result of checkTimeGap.
	isUndecided bool
	// hasNewClaim: a neighbor has made a claim that the vote may be too old to judge. isForNewClaim: such a claim started it.
	hasNewClaim, isForNewClaim bool
	// wasAbsent: the node has been catching up since the stored CompleteUntil.
	wasAbsent bool
	// confirmDueAt is confirmTimeout after the catch-up.
	confirmDueAt clock.Local
}

// IsConfirmingCatchUp reports whether a catch-up has ended, but a restart would repeat it, readers cannot see its
// entries yet, or the node awaits the first result of the vote on the loss of its log. The node is not ready meanwhile.
func (gossip *Gossip) IsConfirmingCatchUp(now clock.Local) bool {
	return now < gossip.gapCheck.confirmDueAt || gossip.Log.SyncedEnd() < gossip.fetchedEnd && !gossip.Log.IsSyncFailing() ||
		gossip.getLostUntil() != 0 && !gossip.gapCheck.isInconclusive
}

// NeedsGapClaims reports whether the node waits for replies to its probes, for a vote or for readiness.
func (gossip *Gossip) NeedsGapClaims(now clock.Local) bool {
	check := &gossip.gapCheck
	return check.catchingUpAt != 0 && !check.isClaimProven && (!gossip.isGapDenied(now) || !gossip.progress.isCatchingUp && now < check.confirmDueAt)
}

func (gossip *Gossip) isGapDenied(now clock.Local) bool {
	return gossip.gapCheck.isDenied && now >= gossip.denialDueAt
}

// getGapStart returns the time up to which the log is complete or has recorded a gap.
func (gossip *Gossip) getGapStart() clock.Network {
	stored := gossip.Log.Progress()
	return max(stored.CompleteUntil, stored.MissedUntil)
}

// getSuspectedUntil returns the end of an interval that the log may lack and has no gap for yet,
// or 0. The node claims it as missing, so that it is no evidence that nothing is.
func (gossip *Gossip) getSuspectedUntil() clock.Network {
	if gossip.gapCheck.provenUntil > gossip.getGapStart() {
		return max(gossip.gapCheck.provenUntil, gossip.getLostUntil())
	}
	return gossip.getLostUntil()
}

// getLostUntil returns the end of the interval in which the log has lost entries that it has not
// caught up on, or 0. Their append times may be from a network time that lagged or has stepped back.
func (gossip *Gossip) getLostUntil() clock.Network {
	from := gossip.getGapStart()
	if gossip.progress.hasTimeSteppedBack {
		from = gossip.Log.Progress().MissedUntil
	}
	if !gossip.hasCheckedLog && gossip.Log.LostUntil() > from {
		return max(gossip.networkStartedAt, gossip.Log.LostUntil())
	}
	return 0
}

// RecordProbes takes the outcome of a survey of sampleCount uniform probes. missedUntil has the
// result of GetProbeClaim at each relay that answered.
func (gossip *Gossip) RecordProbes(now clock.Local, missedUntil []clock.Network, sampleCount int) {
	gossip.extendProof(now, gossip.recordRemovalClaims(now, missedUntil, sampleCount))
	if state := &gossip.reviewer; gossip.Log.Progress().RefusedFrom != 0 {
		claimCount := len(listClaims(missedUntil, gossip.getReviewGapStart()))
		state.claimScore = max(state.claimScore-probe.ComputeScore(gossip.Roster.Parameters.FaultBound, sampleCount-claimCount, claimCount), 0)
	}
}

// extendProof takes a time up to which the latest probes prove a removal. The vote ends at the first
// removal that the node has missed, and retention continues for as long as the node has no links.
func (gossip *Gossip) extendProof(now clock.Local, provenUntil clock.Network) {
	check := &gossip.gapCheck
	if provenUntil = min(clearLostLogBits(provenUntil), check.catchingUpAt); check.isClaimProven && provenUntil > check.provenUntil {
		check.provenUntil, check.witnessesDueAt = provenUntil, cmp.Or(check.witnessesDueAt, now)
	}
}

// RecordGapClaims is like RecordProbes, for all probes of a batch. ranks has the rank of each relay that answered.
func (gossip *Gossip) RecordGapClaims(now clock.Local, missedUntil []clock.Network, ranks []int, sampleCount int) {
	check := &gossip.gapCheck
	if check.catchingUpAt == 0 && !gossip.progress.isCatchingUp {
		return
	}
	wasProven := check.isClaimProven
	check.recordBatch(gossip.Roster.Parameters.FaultBound, claimBatch{
		missedUntil: missedUntil, sampleCount: sampleCount, from: gossip.getGapStart(),
		now: gossip.getNetworkTime(now), hasMajority: gossip.environment.HasMajority,
		wasAbsent: check.wasAbsent, hasLostLog: gossip.getLostUntil() != 0, ranks: ranks, relayCount: gossip.Roster.RelayCount(),
	})
	if check.isClaimProven && !wasProven {
		// Neighbors that were absent as well learn of the gap at about this time.
		check.provenUntil, check.witnessesDueAt = min(check.claimedUntil, check.catchingUpAt), now.Add(witnessTimeout)
		check.provenAt = now
		gossip.sendRanges()
	}
}

// recordNeighborClaim must run before the receiver takes missedUntil. Retention can overtake a
// node that is too little behind to be catching up, or whose vote has ended.
func (gossip *Gossip) recordNeighborClaim(now clock.Instant, neighbor *link, missedUntil clock.Network) {
	r, completeUntil := &neighbor.receiver, gossip.progress.completeUntil
	if r.hasRange {
		completeUntil = r.completeUntil
	} else if completeUntil.Sub(gossip.getGapStart()) > catchUpLag {
		completeUntil = 0 // failed reads or another link dispute it
	} else if missedUntil > now.Network.Add(time.Second) {
		return // it is from before network time stepped back, and every new link would repeat it
	}
	if neighbor.isUniform && missedUntil > max(r.missedUntil, completeUntil, gossip.getGapStart()) {
		gossip.gapCheck.hasNewClaim = gossip.gapCheck.hasNewClaim || !gossip.gapCheck.isUndecided
		// A liar could raise its claim for ever, or repeat it on new links.
		from := gossip.getGapStart()
		if delayedFrom, wasDelayed := gossip.delayedGapStarts[neighbor.peer]; r.missedUntil <= from && (!wasDelayed || delayedFrom != from) {
			gossip.denialDueAt, gossip.delayedGapStarts[neighbor.peer] = now.Local.Add(denialDelay), from
		}
	}
}

// checkTimeGap records a gap for an interval that this node missed, if the probes have
// proven the claim and neighbors make it. It returns true until that is decided.
func (gossip *Gossip) checkTimeGap(now clock.Instant) (isUndecided bool) {
	check, from := &gossip.gapCheck, gossip.getGapStart()
	gossip.networkStartedAt = now.Network.Add(gossip.startedAt.Sub(now.Local))
	gossip.reportDeclines(now)
	if check.hasNewClaim {
		*check = gapCheck{catchingUpAt: now.Network, confirmDueAt: check.confirmDueAt, isForNewClaim: true, wasAbsent: check.wasAbsent && now.Network.Sub(from) > catchUpLag}
		gossip.progress.revokeCheckpoints(from)
	}
	if gossip.progress.isCatchingUp {
		// The wait keeps two absences apart, and a member's first catch-up ends none unless a neighbor has a claim.
		isFirst := !gossip.hasCheckedLog && gossip.expiryCheck.storedCompleteUntil == 0 && gossip.Log.LostUntil() == 0 && gossip.denialDueAt == 0
		if check.catchingUpAt = now.Network; now.Local >= gossip.saturationExpiresAt {
			if gossip.fetchedEnd = gossip.Log.End(); !isFirst {
				check.confirmDueAt = max(check.confirmDueAt, now.Local.Add(confirmTimeout))
			}
		}
	} else if from >= check.catchingUpAt {
		*check, gossip.hasCheckedLog = gapCheck{}, true
		return false
	}
	check.wasAbsent = check.wasAbsent || gossip.progress.isCatchingUp
	isExpiryUndecided := gossip.reportExpiries(now)
	isCheckPending := check.isClaimProven && gossip.checkClaims(now.Local)
	quorum, witnessCount := gossip.dialer.getQuorum(), gossip.dialer.getWitnessCount()
	witnessedUntil, until := selectRank(gossip.links, witnessCount, gossip.getOpenClaim), from
	if check.isClaimProven {
		if gossip.countLinks((*link).isEvidence) < quorum {
			check.witnessesDueAt = now.Local.Add(witnessTimeout)
		}
		isDue := check.witnessesDueAt != 0 && now.Local >= check.witnessesDueAt
		confirmedUntil := max(selectRank(gossip.links, 1, gossip.getConfirmedClaim), check.closedLinkClaim)
		// One neighbor could claim too much, and the probes follow retention past what the links have supplied.
		areAnswersIn := !isCheckPending || check.witnessesDueAt.Sub(now.Local) < witnessTimeout-slowAnswerTimeout
		if witnessedUntil > from && areAnswersIn {
			until = min(confirmedUntil, max(witnessedUntil, check.provenUntil))
		} else if isDue {
			until = min(confirmedUntil, check.provenUntil)
		}
		if isDue && !isCheckPending && until <= from {
			check.witnessesDueAt = 0
		}
	}
	if until > from {
		// The claims after one event differ by milliseconds, and each would otherwise add a gap.
		const second = clock.Network(time.Second)
		until = min(until+(second-until%second)%second, check.catchingUpAt)
		gossip.recordTimeGap(now.Network, inbox.Gap{From: from, Until: until})
		if now.Local < check.confirmDueAt { // no progress is stored before witnessesDueAt
			check.confirmDueAt = max(check.confirmDueAt, check.witnessesDueAt.Add(confirmTimeout))
		}
	}
	if check.isUndecided && gossip.isGapDenied(now.Local) && !check.isClaimProven && !check.isForNewClaim && witnessedUntil > from {
		// These neighbors may lack what other relays retain, which the comparisons of new links find.
		gossip.dialer.outage.endedAt = now.Local
	}
	check.isUndecided = isExpiryUndecided || isCheckPending || check.witnessesDueAt != 0 || !gossip.isGapDenied(now.Local) && !check.isClaimProven
	gossip.hasCheckedLog = gossip.hasCheckedLog || !check.isUndecided && !gossip.progress.isCatchingUp
	return check.isUndecided
}

// recordTimeGap tells readers and neighbors about a gap.
func (gossip *Gossip) recordTimeGap(now clock.Network, gap inbox.Gap) {
	stored := gossip.Log.Progress()
	if stored.RefusedFrom != 0 { // no review can recover that interval any more
		gap.From, gossip.reviewer.claimScore = min(gap.From, gossip.getReviewGapStart()), 0
	}
	if gossip.getLostUntil() != 0 && gap.Until >= gossip.networkStartedAt { // an earlier end proves only a removal
		gossip.provenLostUntil = gossip.Log.LostUntil()
	}
	gossip.Inbox.AppendGap(gap, now)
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
