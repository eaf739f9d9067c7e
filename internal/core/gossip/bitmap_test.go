package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

func TestNeighborsThatWithholdBitmapsDoNotDelayThem(t *testing.T) {
	n := newNetwork(t)
	signer := rostertest.NewNetwork(t, peerCount, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
	term := chaintest.NewTerm(signer.Operator, nil, 0)
	for _, member := range n.peers {
		member.Availability.Epoch = term.Epoch
		member.Availability.SetRoster(signer.Roster)
	}
	directory, victim := n.peers[0], n.peers[1]
	for _, colluder := range n.peers[2:] {
		colluder.editFrame = func(frame *wire.Frame) { frame.Bitmap = nil }
	}
	n.run(5 * time.Second)
	for range 10 {
		bitmap := availability.SignBitmap(signer.Roster, signer.Keys[0].Identity, availability.Findings{Epoch: 1, IssuedAt: n.now.Network})
		directory.Availability.Add(n.now.Network, bitmap)
		n.run(sweepInterval + 3*stepDuration)
		if newest := victim.Availability.GetNewest(n.now.Network); newest == nil || newest.Serial() != bitmap.Serial() {
			t.Fatalf("the node lacks the bitmap %d", bitmap.Serial())
		}
		n.run(2 * time.Second)
	}
}
