package gossip

import (
	"slices"

	"treecast/internal/format/clock"
)

// GetHeadConfirmedAt returns the latest time since which most outbound neighbors have been heard without a newer head than this node's, or 0.
func (gossip *Gossip) GetHeadConfirmedAt() clock.Local {
	epoch, height := gossip.Inbox.Chain.Epoch().ID(), gossip.Inbox.Chain.Head().Height
	heardTimes := make([]clock.Local, 0, 2*outboundLinkTarget)
	for _, l := range gossip.links {
		if l.isRegular() && l.hasStatus && (l.status.Epoch < epoch || l.status.Epoch == epoch && l.status.Height <= height) {
			heardTimes = append(heardTimes, l.heardAt)
		}
	}
	index := len(heardTimes) - gossip.dialer.getQuorum()
	if index < 0 {
		return 0
	}
	slices.Sort(heardTimes)
	return heardTimes[index]
}
