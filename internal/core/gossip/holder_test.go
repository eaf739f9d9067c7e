package gossip

import (
	"testing"

	"treecast/internal/core/inbox"
)

func TestHoldersOfSuccessiveLinksDoNotAddUpToAQuorum(t *testing.T) {
	gossip := &Gossip{dialer: dialer{target: outboundLinkTarget}}
	for range outboundLinkTarget {
		gossip.links = append(gossip.links, &link{isUniform: true, holderBit: gossip.assignHolderBit()})
	}
	const rarePosition, spreadPosition = 0, 1
	gossip.holders.add(spreadPosition, ^holderSet(0))
	for _, replaced := range gossip.links {
		gossip.holders.add(rarePosition, replaced.holderBit)
		replaced.isUniform = false
		*replaced = link{isUniform: true, holderBit: gossip.assignHolderBit()}
	}
	if rare, spread := gossip.RateSpread(rarePosition), gossip.RateSpread(spreadPosition); rare != inbox.SpreadFew || spread != inbox.SpreadQuorum {
		t.Errorf("RateSpread is %v with one holder at a time, and %v with 8 at once; expected SpreadFew and SpreadQuorum", rare, spread)
	}
}
