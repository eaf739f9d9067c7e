package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/uplink"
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
	n.isolateWithNeighbors(sender)
	n.release(sender, n.signChain(1)...)
	var violation error
	if n.run(silenceNoticeDelay); sender.hasSpreadAll() {
		violation = errors.New("a message that only 9 of 30 relays can get counts as spread")
	}
	knownbug.ExpectFailure(t, "tcp-drop-minority-loses-tips", violation)
}

// The two holders are honest, and have removed the first message.
func TestBlockedRenewableMessageIsDeliveredDespiteARestartAfterItsExpiry(t *testing.T) {
	n, originals, _ := newBlockedRenewableChannel(t)
	n.runPastExpiry()
	var violation error
	if n.runPastRenewals(); n.peers[1].countLogged(originals) == 0 {
		n.assertBlockedChannel(n.peers[:7], originals[1])
		violation = errors.New("a message that two neighbors retain has expired undelivered")
	}
	knownbug.ExpectFailure(t, "blocked-tip-never-arrives", violation)
}

func TestChannelBeyondTheSearchDepthPrecedesOtherHistory(t *testing.T) {
	n, history, _ := newLongAbsence(t)
	channel := n.signChain(maxSearchDepth + 2*maxAncestorDepth)
	for _, holder := range n.peers[1:] {
		n.release(holder, channel[:len(channel)-1]...)
		holder.Uplink = uplink.NewBudget(0.04)
	}
	n.run(3 * historyMargin)
	n.start(0)
	n.run(time.Second)
	n.release(n.peers[1], channel[len(channel)-1])
	var violation error
	if n.run(time.Minute); n.peers[0].countLogged(channel) < n.peers[0].countLogged(history) {
		violation = errors.New("a minute after a new message, the node has mostly fetched the history of another channel")
	}
	knownbug.ExpectFailure(t, "new-tips-wait-for-catch-up", violation)
}

func TestFewLostLogsAmongTheNeighborsDoNotExtendTheGapOfARemoval(t *testing.T) {
	n := newNetworkOfSize(t, 14)
	n.missRemovedMessage(1)
	removedUntil, claimCount := n.peers[1].log.RemovedUntil(), 0
	n.run(sweepInterval)
	for _, neighbor := range n.peers[0].links {
		if neighbor.isUniform && claimCount < 4 {
			n.peers[neighbor.peer].provenLostUntil = n.now.Network
			n.peers[neighbor.peer].sendRanges()
			claimCount++
		}
	}
	var violation error
	if n.run(time.Minute); n.peers[0].log.Progress().MissedUntil > removedUntil.Add(time.Second) {
		violation = errors.New("the claims of 4 of 14 relays have extended a gap to the present")
	}
	knownbug.ExpectFailure(t, "mixed-claims-extend-gap", violation)
}
