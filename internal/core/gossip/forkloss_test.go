package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

// forkChain has lost replicated, and then rolls back all peers but the first, which is away. It returns the time of the release.
func (n *network) forkChain(lost *message.Message) (releasedAt clock.Network) {
	common := n.signChain(1)
	n.release(n.getDirectory(), common...)
	n.run(5 * time.Second)
	commonCheckpoints, commonNext := n.signer.Checkpoints, n.signer.Next
	releasedAt = n.now.Network
	n.release(n.getDirectory(), lost)
	n.run(5 * time.Second)
	n.assertLogs(n.peers, common[0], lost)
	n.cutOff(n.peers[0])

	n.signer = chaintest.NewSigner(n.members.NetworkID(), rostertest.NewNetwork(n.t, peerCount, nil).Operator)
	n.signer.List(0, common...)
	n.signer.Checkpoints, n.signer.Next = commonCheckpoints, commonNext
	for _, restored := range n.peers[1:] {
		restored.log = memorylog.New(1)
		n.start(restored.Self)
		restored.Inbox.HandleEpoch(n.now, n.signer.Epoch)
		n.release(restored, common...)
		for _, checkpoint := range commonCheckpoints {
			_ = restored.Inbox.HandleCheckpoint(n.now, checkpoint)
		}
	}
	return releasedAt
}

func (p *peer) hasMessage(expected *message.Message) bool {
	for position := p.log.Start(); position < p.log.End(); position++ {
		if p.log.GetMessage(position) == expected {
			return true
		}
	}
	return false
}

func (p *peer) hasGapAt(moment clock.Network) bool {
	for position := p.log.Start(); position < p.log.End(); position++ {
		if gap, _ := p.log.ReadGap(position); gap.From <= moment && moment <= gap.Until {
			return true
		}
	}
	return false
}

func TestTipOfAnAbandonedBranchIsListedAgainOrCausesAGap(t *testing.T) {
	for name, test := range map[string]struct {
		newCount                                  int
		isHourClosed, isBelowFloor, isReappointed bool
	}{
		"shorter branch":                      {},
		"longer branch":                       {newCount: 3},
		"closed hour, shorter branch":         {isHourClosed: true},
		"closed hour, branch of equal length": {newCount: 1, isHourClosed: true},
		"closed hour, longer branch":          {newCount: 3, isHourClosed: true},
		"new epoch, closed hour":              {newCount: 3, isHourClosed: true, isReappointed: true},
		"new epoch below the floor":           {newCount: 3, isBelowFloor: true, isReappointed: true},
		"below the floor":                     {newCount: 3, isBelowFloor: true},
		"closed hour below the floor":         {newCount: 3, isHourClosed: true, isBelowFloor: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			lost := n.signChain(1)[0]
			releasedAt := n.forkChain(lost)
			for _, released := range n.signSingles(test.newCount) {
				n.release(n.getDirectory(), released)
				n.run(2 * time.Second)
			}
			if n.run(20 * time.Second); test.isHourClosed {
				n.signer.Next.FirstOpenHour = hour + 1
			}
			if test.isReappointed {
				firstOpenHour := n.signer.Next.FirstOpenHour
				n.getDirectory().Inbox.HandleEpoch(n.now, n.signer.StartEpoch(len(n.signer.Checkpoints)))
				n.signer.Next.FirstOpenHour = firstOpenHour
			}
			if test.isBelowFloor {
				n.signer.RaiseFloor(len(n.signer.Checkpoints))
			}
			n.run(5 * time.Second)
			n.start(0)
			n.run(30 * time.Second)
			isGapExpected := test.isHourClosed || test.isBelowFloor
			for _, checked := range n.peers[1:] {
				if hasTip, hasGap := checked.hasMessage(lost), checked.hasGapAt(releasedAt); hasTip == test.isHourClosed || hasGap != isGapExpected {
					t.Errorf("peer %d has the tip: %t, and a gap: %t; expected %t and %t", checked.Self, hasTip, hasGap, !test.isHourClosed, isGapExpected)
				}
			}
		})
	}
}

func TestPeerThatIsAwayDuringTheReportOfAForkGetsOneGap(t *testing.T) {
	n := newNetwork(t)
	releasedAt, absent := n.forkChain(n.signChain(1)[0]), n.peers[1]
	n.signer.Next.FirstOpenHour = hour + 1
	n.run(20 * time.Second)
	n.cutOff(absent)
	n.start(0)
	n.run(30 * time.Second)
	for range 2 {
		for _, restarted := range n.peers {
			n.start(restarted.Self)
		}
		n.run(30 * time.Second)
	}
	if !absent.hasGapAt(releasedAt) || absent.log.End() != 2 {
		t.Errorf("the log has %d entries; expected the common tip, and a gap at %d", absent.log.End(), releasedAt)
	}
}

// returnAfterStalls has a holder return below the floor, after a fork that stalled the chain for over forkDuration, and
// stallCount later stalls of 8 s. It returns an error if its tip is lost without a gap.
func returnAfterStalls(t *testing.T, forkDuration time.Duration, stallCount int) error {
	n := newNetwork(t)
	lost := n.signChain(1)[0]
	releasedAt := n.forkChain(lost)
	n.isChainStopped = true
	n.run(forkDuration)
	n.isChainStopped = false
	n.release(n.getDirectory(), n.signSingles(3)...)
	for range stallCount {
		n.run(5 * time.Second)
		n.isChainStopped = true
		n.run(8 * time.Second)
		n.isChainStopped = false
	}
	n.signer.RaiseFloor(len(n.signer.Checkpoints))
	n.run(5 * time.Second)
	n.start(0)
	n.run(30 * time.Second)
	if checked := n.peers[1]; !checked.hasMessage(lost) && !checked.hasGapAt(releasedAt) {
		return errors.New("peer 1 has neither the tip nor a gap")
	}
	return nil
}

func TestShorterStallsDoNotDisplaceTheProofOfAFork(t *testing.T) {
	if err := returnAfterStalls(t, 30*time.Second, 200); err != nil {
		t.Error(err)
	}
}

func TestHolderThatReturnsBelowTheFloorAfter128LongerStallsCausesAGap(t *testing.T) {
	if err := returnAfterStalls(t, 0, 120); err != nil {
		t.Errorf("after 120 stalls: %v", err)
	}
	knownbug.ExpectFailure(t, "fork-loses-tip-without-a-gap", returnAfterStalls(t, 0, 130))
}
