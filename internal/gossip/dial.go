package gossip

import (
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/roster"
)

// dialer keeps the outbound links at their target, for ever.
type dialer struct {
	target    int
	dials     []dial // in progress, or too recent to repeat
	rotatedAt clock.Local
}

type dial struct {
	peer         roster.Index
	startedAt    clock.Local
	isInProgress bool
	hadMajority  bool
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

// finishDial ends a dial and reports whether it began with a majority.
func (d *dialer) finishDial(peer roster.Index) bool {
	index := slices.IndexFunc(d.dials, func(started dial) bool { return started.peer == peer })
	if index < 0 {
		return false
	}
	d.dials[index].isInProgress = false
	return d.dials[index].hadMajority
}

// HandleDialFailure ends a dial that gave no link.
func (gossip *Gossip) HandleDialFailure(peer roster.Index) { gossip.dialer.finishDial(peer) }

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
	outboundCount, _ := gossip.CountLinks()
	missingCount := d.target - outboundCount
	for _, started := range d.dials {
		if started.isInProgress {
			missingCount--
		}
	}
	if missingCount <= 0 {
		return
	}
	candidates := listCandidates(gossip.Roster, gossip.Self)
	gossip.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, peer := range candidates {
		if missingCount == 0 || slices.ContainsFunc(d.dials, func(started dial) bool { return started.peer == peer }) ||
			slices.ContainsFunc(gossip.links, func(l *link) bool { return l.isOutbound && l.peer == peer }) {
			continue
		}
		d.dials = append(d.dials, dial{peer, now, true, environment.HasMajority})
		gossip.Output.Dials = append(gossip.Output.Dials, peer)
		missingCount--
	}
}

func (gossip *Gossip) rotateLink(now clock.Local) {
	d, interval := &gossip.dialer, rotationInterval
	if gossip.progress.isStalled {
		interval = stalledRotationInterval
	}
	if outboundCount, _ := gossip.CountLinks(); now.Sub(d.rotatedAt) < interval || outboundCount < d.target {
		return
	}
	oldest := gossip.links[slices.IndexFunc(gossip.links, func(l *link) bool { return l.isOutbound })]
	if now.Sub(oldest.openedAt) > stallTimeout {
		d.rotatedAt = now
		gossip.closeLink(oldest, counter.LinkReplaced)
	}
}
