package gossip

import (
	"slices"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Spare links are further outbound links of a node that stays backlogged. Packet
// loss limits each TCP connection by itself, so a node's download rate is then
// proportional to its number of links. Without spare links, a member that accepts
// no inbound link falls minutes behind while the relays, with twice as many, keep
// up and accept. They supply messages, and are never evidence.

// adjustSpareLinks dials or closes at most one spare link.
func (gossip *Gossip) adjustSpareLinks(now clock.Local) {
	d := &gossip.dialer
	if !gossip.IsBacklogged() || !gossip.environment.HasMajority || gossip.countLinks((*link).isRegular) < d.getQuorum() {
		d.spareDialAt = now.Add(spareDialDelay)
		if index := slices.IndexFunc(gossip.links, func(l *link) bool { return l.isSpare && !l.isQuiet }); index >= 0 && now >= d.spareCloseAt {
			d.spareCloseAt = now.Add(spareCloseInterval)
			gossip.closeLink(gossip.links[index], counter.LinkReplaced)
		}
		return
	}
	d.spareCloseAt = now.Add(spareCloseDelay)
	if now < d.spareDialAt || len(gossip.links)+d.countDialsInProgress(true) >= backloggedLinkTarget {
		return
	}
	candidates := slices.DeleteFunc(listCandidates(gossip.Roster, gossip.Self), func(peer roster.Index) bool {
		return d.hasDialed(peer) || slices.ContainsFunc(gossip.links, func(l *link) bool { return l.peer == peer })
	})
	if len(candidates) > 0 {
		gossip.startDial(dial{peer: candidates[gossip.Random.IntN(len(candidates))], startedAt: now, isSpare: true})
	}
}

func (gossip *Gossip) countLinks(isCounted func(*link) bool) (count int) {
	for _, neighbor := range gossip.links {
		if isCounted(neighbor) {
			count++
		}
	}
	return count
}

func (neighbor *link) isRegular() bool { return neighbor.isOutbound && !neighbor.isSpare }
