package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
)

// A peer is away while a message is replicated, and until an epoch has voided its listing and all other peers have restarted.
func TestAbsentPeerGetsAVoidMessageOrAGap(t *testing.T) {
	const relisted, belowFloor, rejected = "listed again", "below the floor", "rejected"
	for _, outcome := range []string{relisted, belowFloor, rejected} {
		t.Run(outcome, func(t *testing.T) {
			n := newNetwork(t)
			absent, directory, void := n.peers[0], n.getDirectory().Inbox, n.signChain(1)
			n.cutOff(absent)
			keptCount, releasedAt := len(n.signer.Checkpoints), n.now.Network
			n.release(n.getDirectory(), void...)
			if n.run(2 * time.Second); outcome == belowFloor {
				n.signer.RaiseFloor(len(n.signer.Checkpoints))
			}
			n.run(10 * time.Second)
			n.isChainStopped = true
			directory.HandleEpoch(n.now, n.signer.StartEpoch(keptCount))
			if n.run(time.Second); outcome == rejected {
				if err := directory.HandleCheckpoint(n.now, n.signer.Reject(n.now.Network, void[0], chain.ReasonHour)); err != nil {
					t.Fatal(err)
				}
			}
			n.isChainStopped = false
			n.run(10 * time.Second)
			for _, restarted := range n.peers {
				n.start(restarted.Self)
			}
			n.run(10 * time.Second)
			if n.assertLogs(n.peers[1:], void...); outcome == relisted {
				n.assertLogs(n.peers[:1], void...)
				return
			}
			n.start(absent.Self)
			n.run(20 * time.Second)
			n.assertLogs(n.peers[:1], nil)
			if gap, _ := absent.log.ReadGap(0); gap.From == 0 || gap.From > releasedAt || gap.Until < releasedAt.Add(time.Second) {
				t.Errorf("the gap is %+v; expected one around %d", gap, releasedAt)
			}
		})
	}
}
