package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// dialer keeps the outbound links at their target, for ever.
type dialer struct {
	target    int
	dials     []dial // in progress, or too recent to repeat
	rotatedAt clock.Local
	// spareDialAt and spareCloseAt are the earliest times to dial and to close a spare link.
	spareDialAt, spareCloseAt clock.Local
	// resampleAt is the earliest time for resampleIfDenied. resampledAt is when it last closed the links.
	resampleAt, resampledAt clock.Local
	outage                  outage
	// Until sampleUntil, a repair or reportExpiries needs spare links as a larger sample.
	sampleUntil     clock.Local
	spareStep       spareStep
	temporaryDialAt clock.Local
}

type dial struct {
	peer         roster.Index
	startedAt    clock.Local
	isInProgress bool
	hadMajority  bool
	isSpare      bool
	isQuiet      bool
	isTemporary  bool
	// isSample: only the outcome matters, for a dialTest.
	isSample  bool
	hasFailed bool
}

func newDialer(config Config, now clock.Local) dialer {
	// A random first interval keeps nodes that start together from rotating together.
	offset := time.Duration(config.Random.Int64N(int64(rotationInterval)))
	return dialer{target: getOutboundTarget(config.Roster, config.Self), rotatedAt: now.Add(-offset)}
}

func getOutboundTarget(members *roster.Roster, self roster.Index) int {
	return min(outboundLinkTarget, len(listCandidates(members, self)))
}

// getQuorum returns the number of uniform links that count as evidence: more than
// half of the target.
func (d *dialer) getQuorum() int { return d.target/2 + 1 }

// getWitnessCount returns the number of uniform links whose claims of a loss count together.
func (d *dialer) getWitnessCount() int { return max(d.getQuorum()-1, 1) }

// finishDial ends a dial and returns it. An unknown one has no flags of its start.
func (gossip *Gossip) finishDial(peer roster.Index, hasFailed bool) dial {
	finished, d := dial{peer: peer, hasFailed: hasFailed}, &gossip.dialer
	if started := d.findDial(peer); started != nil {
		started.isInProgress, started.hasFailed = false, hasFailed
		finished = *started
	}
	if finished.isSample || finished.isTemporary { // it must not delay a regular dial
		d.dials = slices.DeleteFunc(d.dials, func(started dial) bool { return started.peer == peer })
	}
	gossip.recordDialOutcome(finished)
	return finished
}

func (d *dialer) findDial(peer roster.Index) *dial {
	if index := slices.IndexFunc(d.dials, func(started dial) bool { return started.peer == peer }); index >= 0 {
		return &d.dials[index]
	}
	return nil
}

func (d *dialer) hasDialed(peer roster.Index) bool { return d.findDial(peer) != nil }

func (d *dialer) countDialsInProgress(isSpare bool) (count int) {
	for _, started := range d.dials {
		if started.isInProgress && !started.isSample && started.isSpare == isSpare {
			count++
		}
	}
	return count
}

func (gossip *Gossip) startDial(started dial) {
	started.isInProgress = true
	gossip.dialer.dials = append(gossip.dialer.dials, started)
	gossip.Output.Dials = append(gossip.Output.Dials, started.peer)
}

// HandleDialFailure ends a dial that gave no link.
func (gossip *Gossip) HandleDialFailure(peer roster.Index) { gossip.finishDial(peer, true) }

// dialNeighbors rotates one link if that is due, and dials random candidates
// for the missing ones.
func (gossip *Gossip) dialNeighbors(now clock.Local) {
	d, environment := &gossip.dialer, gossip.environment
	if !environment.IsClockSynchronized || !environment.HasMajority && now.Sub(gossip.startedAt) < minorityDialDelay {
		return
	}
	gossip.rotateLink(now)
	d.dials = slices.DeleteFunc(d.dials, func(started dial) bool {
		return !started.isInProgress && now.Sub(started.startedAt) >= redialDelay
	})
	gossip.adjustSpareLinks(now)
	gossip.replaceTemporaryLink(now)
	gossip.pollAbsentPeers(now)
	missingCount := d.target - gossip.countLinks((*link).isRegular) - d.countDialsInProgress(false) + d.countOverdueDials(now)
	if missingCount <= 0 {
		return
	}
	for _, peer := range gossip.shuffleCandidates() {
		if missingCount == 0 || d.hasDialed(peer) || slices.ContainsFunc(gossip.links, func(l *link) bool { return l.isRegular() && l.peer == peer }) {
			continue
		}
		// Skipping the peers of spare links would bias the sample toward those that withhold.
		if index := slices.IndexFunc(gossip.links, func(l *link) bool { return l.isSpare && l.peer == peer }); index >= 0 {
			gossip.closeLink(gossip.links[index], counter.LinkReplaced)
		}
		gossip.startDial(dial{peer: peer, startedAt: now, hadMajority: environment.HasMajority})
		missingCount--
	}
}

func (gossip *Gossip) shuffleCandidates() []roster.Index {
	candidates := listCandidates(gossip.Roster, gossip.Self)
	gossip.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates
}

func (gossip *Gossip) rotateLink(now clock.Local) {
	d, interval := &gossip.dialer, rotationInterval
	if gossip.progress.isBlocked {
		interval = stalledRotationInterval
	}
	if gossip.countLinks((*link).isRegular) < d.target || d.target == 0 {
		return
	}
	// Closing a link confirms a claim that is being checked, so that link gets the usual lifetime.
	index := slices.IndexFunc(gossip.links, func(l *link) bool {
		return l.isRegular() && (now >= l.claimCheck.deadline || now.Sub(l.openedAt) > outboundLinkTarget*rotationInterval)
	})
	if index < 0 {
		return
	}
	oldest := gossip.links[index]
	// After an outage, each replacement waits until the last one has answered.
	isBiased := oldest.openedAt < d.outage.endedAt && gossip.countLinks((*link).isEvidence) == d.target
	if isBiased || now.Sub(d.rotatedAt) >= interval && now.Sub(oldest.openedAt) > stallTimeout {
		d.rotatedAt = now
		gossip.closeLink(oldest, counter.LinkReplaced)
	}
}
