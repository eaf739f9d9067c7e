package gossip

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// maxCheckpointCount bounds the checkpoints that await probes.
const maxCheckpointCount = 64

// promptLag is above the lag of an honest link while no uplink is saturated.
const promptLag = 1500 * time.Millisecond

// progress turns the neighbors' acknowledgements into inbox.Progress.
type progress struct {
	// completeUntil: this node has all that a quorum of neighbors logged earlier.
	completeUntil clock.Network
	isCatchingUp  bool
	lag           time.Duration
	dispute       dispute
	// hasPromptLinks: minCurrentLinkCount uniform links are within promptLag.
	hasPromptLinks bool
	// isStalled: the neighbors have given no recent evidence in one direction.
	// isBlocked: the same, or resampleIfDenied has found the quorum denied.
	isStalled, isBlocked bool
	checkpoints          []checkpoint
	// Checkpoints that are taken before exemptUntil have isExempt.
	exemptUntil clock.Local
	// hasTimeSteppedBack: the stored CompleteUntil is in the future.
	hasTimeSteppedBack bool
	// hasConfirmed: this process has stored a CompleteUntil since network time last stepped back.
	hasConfirmed bool
	// revokedFrom is the argument of the last effective revokeCheckpoints.
	revokedFrom clock.Network
}

// checkpoint is what a quorum of neighbors vouched for at one time. It counts once
// probes sent after that time have proven a majority, which rules out that those
// neighbors were a minority partition.
type checkpoint struct {
	takenAt       clock.Local
	completeUntil clock.Network
	spreadEnd     inbox.Position
	// isExempt: it does not await silent links.
	isExempt bool
}

// revokeCheckpoints keeps the pending checkpoints from moving CompleteUntil past from. It does so once
// for each from, because a liar could otherwise stop that value for ever.
func (p *progress) revokeCheckpoints(from clock.Network) {
	if from == p.revokedFrom {
		return
	}
	p.revokedFrom = from
	for index := range p.checkpoints {
		p.checkpoints[index].completeUntil = 0
	}
}

// IsCatchingUp reports whether the log may lack messages that others delivered.
func (gossip *Gossip) IsCatchingUp() bool { return gossip.progress.isCatchingUp }

// IsBacklogged reports whether this node is behind its neighbors.
func (gossip *Gossip) IsBacklogged() bool { return gossip.progress.lag > backlogLag }

// GetLag returns how far this node is behind its neighbors, but at most promptLag if it
// keeps up with some. The others could otherwise fake an overload at this node alone.
func (gossip *Gossip) GetLag() time.Duration {
	if gossip.progress.hasPromptLinks {
		return min(gossip.progress.lag, promptLag)
	}
	return gossip.progress.lag
}

func (neighbor *link) getCompleteUntil() clock.Network { return neighbor.receiver.completeUntil }

// CountUnacknowledged returns the number of latest log entries that some uniform neighbor has not acknowledged.
// That is the whole log if those neighbors are under half of the relays, because all others may be unable to sync.
func (gossip *Gossip) CountUnacknowledged() inbox.Position {
	end := gossip.Log.End()
	if 2*gossip.countLinks((*link).isEvidence) < gossip.Roster.RelayCount() {
		return end
	}
	heldEnd := end
	for _, neighbor := range gossip.links {
		if neighbor.isEvidence() {
			heldEnd = min(heldEnd, neighbor.announcer.getHeldEnd())
		}
	}
	return end - heldEnd
}

// IsStalled reports whether too few neighbors announce or acknowledge.
func (gossip *Gossip) IsStalled() bool { return gossip.progress.isStalled }

// getCompleteUntil returns the time from which a new link must announce history.
// After network time has stepped back, the stored value would skip what a neighbor
// with a new log has logged since, so only this process's own evidence counts.
func (gossip *Gossip) getCompleteUntil() clock.Network {
	if gossip.progress.hasTimeSteppedBack {
		return gossip.progress.completeUntil
	}
	return gossip.Log.Progress().CompleteUntil
}

// detectTimeStep discards what was complete before network time stepped back. It would otherwise
// count again once network time has passed it, also after a restart.
func (gossip *Gossip) detectTimeStep(now clock.Network) {
	p := &gossip.progress
	if p.completeUntil.Sub(now) > catchUpLag { // historyMargin covers a smaller step
		p.completeUntil, p.hasConfirmed, p.checkpoints = 0, false, nil
		for _, neighbor := range slices.Clone(gossip.links) {
			gossip.closeLink(neighbor, counter.LinkReplaced) // it has asked for too little history
		}
		clear(gossip.comparisonCursors)
	}
	if !p.hasConfirmed && gossip.environment.IsClockSynchronized && gossip.environment.HasMajority && gossip.Log.Progress().CompleteUntil > now {
		gossip.discardCompleteUntil(now)
	}
	p.hasTimeSteppedBack = gossip.Log.Progress().CompleteUntil > now
}

// discardCompleteUntil keeps only the time of the newest entry. Append times never decrease, so
// neighbors that have that entry have logged nothing earlier since the step.
func (gossip *Gossip) discardCompleteUntil(now clock.Network) {
	loggedUntil, err := gossip.findLoggedUntil(now)
	if err != nil {
		return // the next sweep repeats it
	}
	remaining := loggedUntil.Add(historyMargin)
	if remaining.Add(historyMargin) > now || gossip.Log.LostUntil() >= loggedUntil.Add(-time.Second) {
		remaining = 0
	}
	gossip.Inbox.DiscardCompleteUntil(remaining)
	gossip.gapCheck, gossip.hasCheckedLog = gapCheck{}, false // the vote was about the discarded time
}

func (gossip *Gossip) updateProgress(now clock.Instant) {
	p, quorum := &gossip.progress, gossip.dialer.getQuorum()
	gossip.detectTimeStep(now.Network)
	isGapUndecided := gossip.checkTimeGap(now)
	// A link that still supplies history proves that the log is incomplete,
	// whatever a quorum claims.
	limit := now.Network
	for _, neighbor := range gossip.links {
		if neighbor.isUniform && now.Local.Sub(neighbor.receiver.historyBodyAt) < historyActiveDuration {
			limit = min(limit, neighbor.receiver.completeUntil)
		}
	}
	completeUntil := selectRank(gossip.links, quorum, (*link).getCompleteUntil)
	if gossip.updateDispute(now, completeUntil) {
		completeUntil = min(completeUntil, limit)
	}
	p.completeUntil = min(max(p.completeUntil, completeUntil), now.Network)
	p.lag = now.Network.Sub(p.completeUntil)
	p.hasPromptLinks = now.Network.Sub(selectRank(gossip.links, min(minCurrentLinkCount, quorum), (*link).getCompleteUntil)) < promptLag
	gossip.updateHistoryMarker(now.Local)
	p.isCatchingUp = p.lag > catchUpLag || p.isCatchingUp && gossip.IsBacklogged()

	taken := checkpoint{takenAt: now.Local}
	taken.completeUntil = min(limit, gossip.findHistoryLimit(now), gossip.findReadLimit(now.Network), selectRank(gossip.links, quorum, func(l *link) clock.Network {
		if !l.receiver.isPeerCaughtUp {
			return 0 // it will log older messages later, and a future link would skip them
		}
		return l.receiver.vouchedUntil
	}))
	if isGapUndecided {
		taken.completeUntil = 0 // the gap would start at the stored value
	}
	heldEnd := selectRank(gossip.links, quorum, func(l *link) inbox.Position {
		if !l.isWitness() {
			return 0
		}
		return l.announcer.getHeldEnd()
	})
	if gossip.recheck.isDone {
		taken.spreadEnd = min(heldEnd, gossip.Log.SyncedEnd())
	}
	p.isStalled = gossip.environment.HasMajority && (p.isCatchingUp && limit == now.Network ||
		heldEnd < gossip.Log.End() && heldEnd < gossip.findLowerBound(now.Network.Add(-catchUpLag)))
	p.isBlocked = p.isStalled
	gossip.exemptLateEvidence(now, heldEnd)
	gossip.confirmCheckpoints(taken)
}

// findHistoryLimit returns the latest CompleteUntil that may be stored while any link supplies
// history. The links share that work, so one that has history left may supply none for a while.
func (gossip *Gossip) findHistoryLimit(now clock.Instant) clock.Network {
	limit := now.Network
	isSupplying := func(l *link) bool { return now.Local.Sub(l.receiver.historyBodyAt) < historyActiveDuration }
	if !slices.ContainsFunc(gossip.links, isSupplying) {
		return limit
	}
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound && neighbor.receiver.hasUnsettledHistory() {
			limit = min(limit, neighbor.receiver.completeUntil)
		}
	}
	return limit
}

func (gossip *Gossip) confirmCheckpoints(taken checkpoint) {
	p := &gossip.progress
	if !gossip.environment.HasMajority {
		p.checkpoints = nil
		return
	}
	silenceStart := gossip.applySilences(taken.takenAt)
	taken.isExempt = taken.takenAt < p.exemptUntil
	if len(p.checkpoints) < maxCheckpointCount {
		p.checkpoints = append(p.checkpoints, taken)
	}
	if gossip.isPartitionSuspected() {
		return
	}
	confirmed, confirmedCount := gossip.Log.Progress(), 0
	for index, candidate := range p.checkpoints {
		if candidate.takenAt > gossip.environment.MajorityProvenAt {
			break
		}
		if candidate.takenAt > silenceStart && !candidate.isExempt {
			continue
		}
		confirmed.CompleteUntil = max(confirmed.CompleteUntil, candidate.completeUntil)
		p.hasConfirmed = p.hasConfirmed || candidate.completeUntil != 0
		confirmed.SpreadEnd = max(confirmed.SpreadEnd, candidate.spreadEnd)
		confirmedCount = index + 1
	}
	if confirmedCount > 0 {
		p.checkpoints = slices.Delete(p.checkpoints, 0, confirmedCount)
		gossip.Log.SetProgress(confirmed)
	}
}

// selectRank returns the rank-th highest value among the uniform links, or the
// zero value if there are fewer. Fewer than rank liars cannot raise it.
func selectRank[Value cmp.Ordered](links []*link, rank int, getValue func(*link) Value) Value {
	values := make([]Value, 0, outboundLinkTarget)
	for _, neighbor := range links {
		if neighbor.isEvidence() {
			values = append(values, getValue(neighbor))
		}
	}
	if len(values) < rank {
		var zero Value
		return zero
	}
	slices.Sort(values)
	return values[len(values)-rank]
}
