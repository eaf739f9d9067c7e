package gossip

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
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
			if outcome == belowFloor {
				n.assertLogs(n.peers[:1], void[0], nil)
			} else {
				n.assertLogs(n.peers[:1], nil)
			}
			if gap, _ := absent.log.ReadGap(absent.log.End() - 1); gap.From == 0 || gap.From > releasedAt || gap.Until < releasedAt.Add(time.Second) {
				t.Errorf("the gap is %+v; expected one around %d", gap, releasedAt)
			}
		})
	}
}

// assertConverged requires each peer to follow the signer's branch, and that branch to list count messages, which each peer has once.
func (n *network) assertConverged(count int) {
	n.t.Helper()
	for _, checked := range n.peers {
		messageCount, followed := 0, checked.Inbox.Chain
		for position := range checked.log.End() {
			if checked.log.GetMessage(position) != nil {
				messageCount++
			}
		}
		if messageCount != count || len(n.signer.Listed) != count || checked.Inbox.CountPooled() > 0 {
			n.t.Fatalf("peer %d has %d messages and pools %d, and %d are listed; expected %d", checked.Self, messageCount, checked.Inbox.CountPooled(), len(n.signer.Listed), count)
		}
		if _, isAccepted := followed.FindAcceptance(chain.Position(count - 1)); !isAccepted || !followed.IsFresh(n.now.Local) || !checked.IsCurrent(n.now.Local) {
			n.t.Fatalf("peer %d stands at height %d; expected it to follow to %d", checked.Self, followed.Head().Height, n.signer.Next.Height)
		}
	}
}

func TestLateEpochListsALongChannelAgain(t *testing.T) {
	const count = 10_000 // More than enter the pool at once.
	for _, isBelowFloor := range []bool{false, true} {
		n := newNetwork(t)
		n.cutOff(n.peers[0])
		keptCount := len(n.signer.Checkpoints)
		for batch := range slices.Chunk(n.signChain(count), 500) {
			n.release(n.getDirectory(), batch...)
			n.run(checkpointInterval)
		}
		if n.run(5 * time.Second); isBelowFloor {
			n.signer.RaiseFloor(keptCount + 10)
		}
		n.run(time.Second)
		n.getDirectory().Inbox.HandleEpoch(n.now, n.signer.StartEpoch(keptCount))
		n.start(0)
		n.run(40 * time.Second)
		n.assertConverged(count)
	}
}

// All peers but one are rolled back to before the fork, and sign another branch while that one is away.
func TestPeerOnAnotherBranchJoinsTheMajority(t *testing.T) {
	for _, hasEpochs := range []bool{false, true} {
		for _, abandonedDuration := range []time.Duration{2 * time.Second, 2 * time.Minute} {
			for _, majorityCount := range []int{1, 9} {
				t.Run(fmt.Sprint(hasEpochs, abandonedDuration, majorityCount), func(t *testing.T) {
					n := newNetwork(t)
					signBranch := func(id chain.EpochID, count int, duration time.Duration) {
						if n.signer.MinEpochID = id; hasEpochs {
							n.signer.StartEpoch(len(n.signer.Checkpoints))
						}
						n.getDirectory().Inbox.HandleEpoch(n.now, n.signer.Epoch)
						for _, released := range n.signChain(count) {
							n.release(n.getDirectory(), released)
							n.run(checkpointInterval)
						}
						n.run(duration)
					}
					signBranch(10, 5, abandonedDuration)
					n.cutOff(n.peers[0])
					for _, restored := range n.peers[1:] {
						restored.log = memorylog.New(1)
						n.start(restored.Self)
					}
					n.signer = chaintest.NewSigner(n.members.NetworkID(), rostertest.NewNetwork(t, peerCount, nil).Operator)
					signBranch(20, majorityCount, 10*time.Second)
					n.start(0)
					n.run(20 * time.Second)
					n.assertConverged(5 + majorityCount)
				})
			}
		}
	}
}
