package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/format/wire"
	"treecast/internal/testutil/knownbug"
)

func TestLiarCannotConfirmAProvenRemoval(t *testing.T) {
	n := newNetwork(t)
	n.peers[1].editFrame = func(frame *wire.Frame) {
		if frame.Listing != nil {
			frame.Listing.Removal = nil
		}
	}
	var violation error
	if chain := missRemovedMessages(n, 2); n.peers[0].countLogged(chain) == len(chain) && n.peers[0].log.Progress().MissedUntil != 0 {
		violation = errors.New("the log has every message, and a time gap")
	}
	knownbug.ExpectFailure(t, "complete-log-gets-gap-and-loses-channel", violation)
}

func TestMinorityWithAllLinksOnItsSideHasNoEvidence(t *testing.T) {
	n := newNetworkOfSize(t, 30)
	n.run(5 * time.Second)
	sender := n.peers[0]
	sender.tcpSide = 1
	for _, neighbor := range sender.links {
		if neighbor.isUniform {
			n.peers[neighbor.peer].tcpSide = 1
		}
	}
	n.release(sender, n.signChain(1)...)
	var violation error
	if n.run(silenceNoticeDelay); sender.hasSpreadAll() {
		violation = errors.New("a message that only 9 of 30 relays can get counts as spread")
	}
	knownbug.ExpectFailure(t, "tcp-drop-minority-loses-tips", violation)
}
