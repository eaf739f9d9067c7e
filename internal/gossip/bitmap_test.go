package gossip

import (
	"testing"
	"time"

	"treecast/internal/availability"
	"treecast/internal/roster"
	"treecast/internal/roster/rostertest"
	"treecast/internal/wire"
)

func TestNeighborsThatWithholdBitmapsDoNotKeepANodeOnAnOldOne(t *testing.T) {
	n := newNetwork(t)
	signer := rostertest.NewNetwork(t, peerCount, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
	for _, member := range n.peers {
		member.Availability.SetRoster(signer.Roster)
	}
	directory, victim := n.peers[0], n.peers[1]
	// The colluders offer the next second's bitmap in every step, ahead of the directory.
	runWithOffers := func(duration time.Duration) {
		for range duration / stepDuration {
			for _, neighbor := range victim.links {
				if neighbor.peer > victim.Self {
					victim.exchangeBitmap(n.now, neighbor, &wire.Frame{Status: &wire.Status{BitmapSerial: uint64(n.now.Network)/uint64(time.Second) + 1}})
				}
			}
			n.run(stepDuration)
		}
	}
	for _, colluder := range n.peers[2:] {
		colluder.editFrame = func(frame *wire.Frame) { frame.Bitmap = nil }
	}
	runWithOffers(5 * time.Second)
	for range 10 {
		bitmap := availability.SignBitmap(signer.Roster, signer.Keys[0].Identity, availability.Findings{IssuedAt: n.now.Network})
		directory.Availability.Add(n.now.Network, bitmap)
		if runWithOffers(2500 * time.Millisecond); victim.Availability.GetSerial(n.now.Network) != bitmap.Serial() {
			t.Fatalf("the node has the bitmap %d; expected %d before it takes effect", victim.Availability.GetSerial(n.now.Network), bitmap.Serial())
		}
	}
}
