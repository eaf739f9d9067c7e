package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestEightColludingNeighborsAreNoEvidenceOfSpread(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	sender := n.peers[0]
	// Without inbound links, and with neighbors that take nothing, no announcement has an effect.
	sender.editFrame = withholdLog
	n.release(sender, n.signChain(1)...)
	var violation error
	if n.run(10 * time.Second); sender.hasSpreadAll() && n.peers[1].log.End() == 0 {
		violation = errors.New("a message that no other node has counts as spread")
	}
	knownbug.ExpectFailure(t, "all-neighbors-collude", violation)
}
