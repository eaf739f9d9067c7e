package gossip

import (
	"net/netip"
	"slices"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// dialFrom opens an inbound link from each of peers, and returns the inbound links that are then up.
func (n *network) dialFrom(target *peer, peers ...roster.Index) int {
	for _, dialing := range peers {
		n.nextLinkID++
		target.HandleLinkUp(n.now.Local, n.nextLinkID, dialing, false)
	}
	_, inboundCount := target.CountLinks()
	return inboundCount
}

func TestInboundLinksAreBoundedInTotalAndPerPeer(t *testing.T) {
	n := newNetwork(t)
	if count := n.dialFrom(n.peers[0], slices.Repeat([]roster.Index{scriptedPeer}, 100)...); count != peerCount {
		t.Errorf("one more peer opened 100 links, and %d are up; expected %d", count, peerCount)
	}
	var others []roster.Index
	for index := range roster.Index(1000) {
		others = append(others, scriptedPeer+index)
	}
	if count := n.dialFrom(n.peers[0], others...); count != maxInboundLinkCount {
		t.Errorf("%d inbound links are up; expected %d", count, maxInboundLinkCount)
	}
}

func TestColludersCannotFillTheInboundLinks(t *testing.T) {
	n := newNetwork(t)
	target := n.peers[0]
	n.closeLinks(target)
	target.Roster = rostertest.NewNetwork(t, 1000, nil).Roster
	var colluders, entitled []roster.Index
	for member := roster.Index(1); member < 1000; member++ {
		candidates := ListCandidates(target.Roster, member)
		if len(slices.Compact(slices.Sorted(slices.Values(candidates)))) != candidateCount || slices.Contains(candidates, member) {
			t.Fatalf("member %d has the candidates %v", member, candidates)
		}
		if member%5 == 0 {
			colluders = append(colluders, member)
		} else if slices.Contains(candidates, target.Self) {
			entitled = append(entitled, member)
		}
	}
	colluderLinkCount := n.dialFrom(target, colluders...)
	if colluderLinkCount > candidateCount/2 {
		t.Errorf("%d colluders hold %d links", len(colluders), colluderLinkCount)
	}
	if count := n.dialFrom(target, entitled...); len(entitled) == 0 || count != colluderLinkCount+len(entitled) {
		t.Errorf("%d of %d honest members got a link", count-colluderLinkCount, len(entitled))
	}
}

func TestFewRelaysAcceptALinkFromEveryMember(t *testing.T) {
	n := newNetwork(t)
	target := n.peers[0]
	n.closeLinks(target)
	target.SetRoster(rostertest.NewNetwork(t, 80, func(_ *roster.Parameters, members []roster.Member) {
		for index := 4; index < len(members); index++ {
			members[index].IsRelay, members[index].Address = false, netip.AddrPort{}
		}
	}).Roster)
	var others []roster.Index
	for index := range roster.Index(79) {
		others = append(others, index+1)
	}
	if count := n.dialFrom(target, others...); count != len(others) || target.Roster.RelayCount() != 4 {
		t.Errorf("one of %d relays has %d inbound links; expected %d", target.Roster.RelayCount(), count, len(others))
	}
}
