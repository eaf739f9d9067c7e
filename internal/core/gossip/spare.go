package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Spare links are further outbound links of a node that stays backlogged. Packet
// loss limits each TCP connection by itself, so a node's download rate is then
// proportional to its number of links. Without spare links, a member that accepts
// no inbound link falls minutes behind while the relays, with twice as many, keep up.
//
// If the downlink is the limit, further connections only add loss until they all time out. So a node
// that is downloading adds them in steps, and undoes a step that does not raise its rate.

const (
	// A step adds half as many links as there are, and must raise the rate by minSpareGain within spareStepDuration.
	spareStepDuration = 3 * time.Second
	minSpareGain      = 1.2
	// spareRetryDelay follows a step that was undone. It doubles with each further one in a row, up to maxSpareRetryDelay.
	spareRetryDelay    = 20 * time.Second
	maxSpareRetryDelay = 4 * spareRetryDelay
)

// spareStep is the latest increase of the number of links.
type spareStep struct {
	// The step began with linkCount links, and with that Gossip.recentBodyCount. linkCount is 0 once it is undone.
	linkCount, maxLinkCount int
	bodyCount               float64
	endsAt                  clock.Local
	// retryDelay followed the last step that was undone, and is 0 after a successful one.
	retryDelay time.Duration
}

// updateLinkLimit returns the number of links up to which a backlogged node has spare ones.
func (gossip *Gossip) updateLinkLimit(now clock.Local) int {
	step := &gossip.dialer.spareStep
	switch {
	case now < step.endsAt:
	case !gossip.isDownloading():
		*step = spareStep{maxLinkCount: backloggedLinkTarget} // the neighbors offer too little
	case step.linkCount > 0 && gossip.recentBodyCount <= minSpareGain*step.bodyCount:
		step.retryDelay = min(max(2*step.retryDelay, spareRetryDelay), maxSpareRetryDelay)
		step.maxLinkCount = min(step.linkCount, backloggedLinkTarget) - 1 // one less corrects for chance gains
		step.linkCount, step.endsAt = 0, now.Add(step.retryDelay)
	default:
		count := len(gossip.links)
		if step.linkCount > 0 {
			step.retryDelay = 0
		}
		*step = spareStep{count, min(count+count/2, backloggedLinkTarget), gossip.recentBodyCount, now.Add(spareStepDuration), step.retryDelay}
	}
	return step.maxLinkCount
}

func (gossip *Gossip) closeSpareLink() {
	if index := slices.IndexFunc(gossip.links, func(l *link) bool { return l.isSpare }); index >= 0 {
		gossip.closeLink(gossip.links[index], counter.LinkReplaced)
	}
}

// adjustSpareLinks dials or closes at most one spare link.
func (gossip *Gossip) adjustSpareLinks(now clock.Local) {
	d := &gossip.dialer
	if !gossip.IsBacklogged() || gossip.Inbox.Budget.IsLimited() || !gossip.environment.HasMajority || gossip.countLinks((*link).isRegular) < d.getQuorum() {
		d.spareDialAt = now.Add(spareDialDelay)
		if now >= d.spareCloseAt {
			gossip.closeSpareLink()
		}
		if now >= d.spareStep.endsAt {
			d.spareStep = spareStep{}
		}
		return
	}
	d.spareCloseAt = now.Add(spareCloseDelay)
	if now < d.spareDialAt {
		return
	}
	maxLinkCount := gossip.updateLinkLimit(now)
	if len(gossip.links) > maxLinkCount && maxLinkCount < backloggedLinkTarget-1 {
		gossip.closeSpareLink()
	}
	if len(gossip.links)+d.countDialsInProgress(true) < maxLinkCount {
		gossip.dialSpareLink(now)
	}
}

// dialSpareLink dials a random candidate that has no link with this node.
func (gossip *Gossip) dialSpareLink(now clock.Local) {
	candidates := slices.DeleteFunc(ListCandidates(gossip.Roster, gossip.Self), func(peer roster.Index) bool {
		return gossip.dialer.hasDialed(peer) || slices.ContainsFunc(gossip.links, func(l *link) bool { return l.peer == peer })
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
