package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
)

// Acknowledgements cannot be verified, so all outbound neighbors together can fake the spread of a message.
// A member may have no honest inbound neighbor either. So each keeps one more link, which
// it replaces at a fixed rate, whatever it sends (journal/bug-all-neighbors-collude.md).

// temporaryLinkInterval gives 6 further relays within historyMargin, each of which is offered the message.
const temporaryLinkInterval = 5 * time.Second

func (gossip *Gossip) replaceTemporaryLink(now clock.Local) {
	d := &gossip.dialer
	if now < d.temporaryDialAt || !gossip.environment.HasMajority || gossip.countLinks((*link).isRegular) < d.getQuorum() {
		return
	}
	d.temporaryDialAt = now.Add(temporaryLinkInterval)
	if index := slices.IndexFunc(gossip.links, func(l *link) bool { return l.isTemporary }); index >= 0 {
		gossip.closeLink(gossip.links[index], counter.LinkReplaced)
	}
	// A node that catches up accepts nothing, and each new link would announce its whole history.
	if !gossip.progress.isCatchingUp {
		gossip.dialUnlinkedCandidate(dial{startedAt: now, isSpare: true, isTemporary: true})
	}
}
