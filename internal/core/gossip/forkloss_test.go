package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/format/message"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// All peers but the holder are rolled back, and sign another branch of the same epoch. That closes the tip's hour before the holder returns.
func TestTipOfAnAbandonedBranchIsListedAgainOrCausesAGap(t *testing.T) {
	n := newNetwork(t)
	lost := n.signChain(1)
	n.release(n.getDirectory(), lost...)
	n.run(5 * time.Second)
	n.assertLogs(n.peers, lost...)
	n.cutOff(n.peers[0])
	for _, restored := range n.peers[1:] {
		restored.log = memorylog.New(1)
		n.start(restored.Self)
	}
	n.signer = chaintest.NewSigner(n.members.NetworkID(), rostertest.NewNetwork(t, peerCount, nil).Operator)
	n.signer.Next.FirstOpenHour = message.GetHour(n.now.Network) + 1
	n.getDirectory().Inbox.HandleEpoch(n.now, n.signer.Epoch)
	n.run(20 * time.Second)
	n.start(0)
	n.run(30 * time.Second)
	if holder := n.peers[0].Inbox.Chain; holder.Head().Listed.End > 1 || !holder.IsFresh(n.now.Local) || holder.HasConflict() {
		t.Fatalf("the holder has the head %+v; expected that of the other branch", holder.Head())
	}
	var violation error
	if n.peers[1].log.End() == 0 {
		violation = errors.New("a peer has neither the replicated tip nor a gap")
	}
	knownbug.ExpectFailure(t, "fork-loses-tip-without-a-gap", violation)
}
