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
	spareStep                 spareStep
}

type dial struct {
	peer         roster.Index
	startedAt    clock.Local
	isInProgress bool
	hadMajority  bool
	isSpare      bool
}

func newDialer(config Config, now clock.Local) dialer {
	// A random first interval keeps nodes that start together from rotating together.
	offset := time.Duration(config.Random.Int64N(int64(rotationInterval)))
	return dialer{target: getOutboundTarget(config.Roster, config.Self), rotatedAt: now.Add(-offset)}
}

func getOutboundTarget(members *roster.Roster, self roster.Index) int {
	return min(outboundLinkTarget, len(ListCandidates(members, self)))
}

// getQuorum returns the number of links that is more than half of the target.
func (d *dialer) getQuorum() int { return d.target/2 + 1 }

// finishDial ends a dial and returns it. An unknown one has no flags of its start.
func (d *dialer) finishDial(peer roster.Index) dial {
	started := d.findDial(peer)
	if started == nil {
		return dial{}
	}
	started.isInProgress = false
	return *started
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
		if started.isInProgress && started.isSpare == isSpare {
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
func (gossip *Gossip) HandleDialFailure(peer roster.Index) { gossip.dialer.finishDial(peer) }

// dialNeighbors rotates one link if that is due, and dials random candidates
// for the missing ones.
func (gossip *Gossip) dialNeighbors(now clock.Local) {
	d, environment := &gossip.dialer, gossip.environment
	if !environment.CanLink || !environment.HasMajority && now.Sub(gossip.startedAt) < minorityDialDelay {
		return
	}
	gossip.rotateLink(now)
	d.dials = slices.DeleteFunc(d.dials, func(started dial) bool {
		return !started.isInProgress && now.Sub(started.startedAt) >= redialDelay
	})
	gossip.adjustSpareLinks(now)
	gossip.dialDirectoryPeers(now)
	missingCount := gossip.getLinkTarget() - gossip.countLinks((*link).isRegular) - d.countDialsInProgress(false)
	if missingCount <= 0 {
		return
	}
	candidates := ListCandidates(gossip.Roster, gossip.Self)
	gossip.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, peer := range candidates {
		if missingCount > 0 && !d.hasDialed(peer) && !gossip.hasRegularLink(peer) {
			gossip.dialRegular(now, peer)
			missingCount--
		}
	}
}

func (gossip *Gossip) hasRegularLink(peer roster.Index) bool {
	return slices.ContainsFunc(gossip.links, func(l *link) bool { return l.isRegular() && l.peer == peer })
}

// dialRegular replaces a spare link to peer. Skipping such peers would bias the sample toward those that withhold.
func (gossip *Gossip) dialRegular(now clock.Local, peer roster.Index) {
	if index := slices.IndexFunc(gossip.links, func(l *link) bool { return l.isSpare && l.peer == peer }); index >= 0 {
		gossip.closeLink(gossip.links[index], counter.LinkReplaced)
	}
	gossip.startDial(dial{peer: peer, startedAt: now, hadMajority: gossip.environment.HasMajority})
}

// rotateLink closes the oldest regular link when that is due. Fast rotation ends an eclipse by colluders, and
// joins the overlays after a partition that only TCP had.
func (gossip *Gossip) rotateLink(now clock.Local) {
	d, interval := &gossip.dialer, rotationInterval
	if !gossip.Inbox.Chain.IsFresh(now) || !gossip.IsCurrent(now) || gossip.isBacklogged && !gossip.isDownloading() && gossip.Inbox.Budget.AllowsUnlisted(0) {
		interval = min(stalledRotationInterval+time.Duration(gossip.Inbox.CountPooled())*rotationDelayPerEntry, rotationInterval)
	}
	if now.Sub(d.rotatedAt) < interval || gossip.countLinks((*link).isRegular) < d.target {
		return
	}
	index := slices.IndexFunc(gossip.links, func(l *link) bool { return l.isRegular() && !gossip.isDirectoryPeer(l.peer) })
	if index >= 0 && now.Sub(gossip.links[index].openedAt) > stallTimeout {
		d.rotatedAt = now
		gossip.closeLink(gossip.links[index], counter.LinkReplaced)
	}
}
