package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
)

func TestLinksAreSampledAgainAfterAnOutageOfManyNeighbors(t *testing.T) {
	for absentCount, isReplaced := range map[roster.Index]bool{minOutageLinkCount - 1: false, minOutageLinkCount: true} {
		n := newNetwork(t)
		n.run(2 * redialDelay) // the first dials are refused
		stayed := n.peers[peerCount-1]
		stayed.dialer.rotatedAt = n.now.Local
		for index := range absentCount {
			n.cutOff(n.peers[index])
		}
		kept := stayed.links[slices.IndexFunc(stayed.links, (*link).isRegular)]
		if n.run(30 * time.Second); !slices.Contains(stayed.links, kept) {
			t.Fatalf("a link was replaced while %d neighbors were absent", absentCount)
		}
		for index := range absentCount {
			n.start(index)
		}
		n.run(20 * time.Second)
		if slices.Contains(stayed.links, kept) == isReplaced || stayed.countLinks((*link).isEvidence) != peerCount-1 {
			t.Errorf("%d neighbors returned: expected isReplaced = %t for an older link, and %d uniform links", absentCount, isReplaced, peerCount-1)
		}
	}
}
