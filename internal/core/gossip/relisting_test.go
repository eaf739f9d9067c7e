package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/lab/memorylog"
)

// The only holder of a void message returns while tokens are enforced, so that all neighbors refuse its offer.
func TestVoidMessageIsListedAgainAfterTheRationing(t *testing.T) {
	n := newEditedNetwork(t, peerCount, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
	n.members.TokenKey = fasttoken.NewKey(1)
	holder, keptCount := n.peers[0], len(n.signer.Checkpoints)
	n.release(n.getDirectory(), n.signChain(1)...)
	n.run(3 * time.Second)
	n.cutOff(holder)
	for _, erased := range n.peers[1:] {
		erased.log = memorylog.New(1)
		n.start(erased.Self)
	}
	n.getDirectory().Inbox.HandleEpoch(n.now, n.signer.StartEpoch(keptCount))
	n.signer.Next.TokenMode = chain.TokensEnforced
	n.run(5 * time.Second)
	holder.isCutOff = false
	if n.run(20 * time.Second); holder.Inbox.CountPooled() != 1 || len(n.signer.Listed) != 0 {
		t.Fatalf("the holder pools %d messages, and %d are listed; expected 1 and 0", holder.Inbox.CountPooled(), len(n.signer.Listed))
	}
	n.signer.Next.TokenMode = chain.TokensOff
	n.run(15 * time.Second)
	n.assertConverged(1)
}
