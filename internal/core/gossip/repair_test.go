package gossip

import (
	"math"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/messagetest"
)

// signPair returns two messages of a channel. The second has finalSequence.
func (n *network) signPair(finalSequence uint32) (first, second *message.Message) {
	channel := messagetest.NewChannel(n.members.NetworkID(), "pair")
	first = channel.Sign(hour, "first")
	channel.FinalSequence = finalSequence
	return first, channel.Sign(hour, "second")
}

// addTimeGap gives the peers a time gap up to the present.
func (n *network) addTimeGap(peers []*peer) {
	for _, absent := range peers {
		progress := absent.log.Progress()
		progress.MissedUntil = n.now.Network
		absent.log.SetProgress(progress)
	}
}

// newNetworkWithFewHolders returns 9 peers, of which the first 7 have a time gap and lack first.
// The others have delivered it, and keep it if isRetained.
func newNetworkWithFewHolders(
	t *testing.T, finalSequence uint32, isRetained bool,
) (n *network, first, second *message.Message) {
	n = newNetworkOfSize(t, 9)
	first, second = n.signPair(finalSequence)
	for _, holder := range n.peers[7:] {
		holder.log.AppendMessage(first, n.now.Network.Add(-time.Hour))
		holder.log.Sync()
		progress := holder.log.Progress()
		progress.SpreadEnd = 1
		holder.log.SetProgress(progress)
		if !isRetained {
			holder.log.RetainLast(0)
		}
	}
	n.addTimeGap(n.peers[:7])
	return n, first, second
}

func TestFinalPredecessorInATimeGapIsSkippedWithoutAQuorum(t *testing.T) {
	n, _, second := newNetworkWithFewHolders(t, 1, false)
	n.release(n.peers[8], second)
	n.run(10 * time.Second)
	n.assertLogs(n.peers[:7], nil, second)
}

func TestPredecessorThatMayStillBePendingIsNotSkippedWithoutAQuorum(t *testing.T) {
	n, first, second := newNetworkWithFewHolders(t, 0, false)
	n.release(n.peers[8], second)
	n.run(3 * declineTimeout)
	n.release(n.peers[0], first)
	n.run(10 * time.Second)
	n.assertBlockedChannel(n.peers[:7], second)
	n.assertLogs(n.peers[:7], nil, first, second)
}

func TestFinalPredecessorThatANeighborRetainsIsFetched(t *testing.T) {
	n, first, second := newNetworkWithFewHolders(t, 1, true)
	n.release(n.peers[8], second)
	n.run(10 * time.Second)
	n.assertLogs(n.peers, first, second)
}

func TestForgedFinalPredecessorIsNotSkippedAgainstAQuorum(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	_, forged := n.signPair(1)
	n.addTimeGap(n.peers[:1])
	for _, forger := range n.peers[6:] {
		forger.log.AppendMessage(forged, n.now.Network)
		forger.editFrame = func(frame *wire.Frame) {
			for index := range frame.Answers {
				frame.Answers[index] = wire.Answer{Presence: wire.PresenceRemoved}
			}
		}
	}
	n.run(3 * declineTimeout)
	n.assertLogs(n.peers[:6])
}

func TestForgedChannelThatHalfOfThePeersDeliverBlocksNobody(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	_, forged := n.signPair(1)
	for _, holder := range n.peers[5:] {
		holder.log.AppendMessage(forged, n.now.Network)
	}
	n.run(declineTimeout)
	for _, checked := range n.peers {
		if checked.IsBacklogged() || !checked.hasSpreadAll() {
			t.Errorf("peer %d: backlogged is %t with progress %+v",
				checked.Self, checked.IsBacklogged(), checked.log.Progress())
		}
	}
}

// newDeadlockedNetwork returns 9 peers. The first 5 have just returned with empty disks. The
// next 3 hold the second message of one channel, and the last that of another.
func newDeadlockedNetwork(t *testing.T) *network {
	n := newNetworkOfSize(t, 9)
	for _, erased := range n.peers[:5] {
		n.cutOff(erased)
		erased.log = memorylog.New(erased.log.Salt())
	}
	n.cutOff(n.peers[8])
	n.release(n.peers[5], n.signChain(2)...)
	n.release(n.peers[8], n.signChain(2)...)
	n.run(time.Minute)
	for _, returning := range n.peers {
		returning.log.RetainLast(1)
		n.start(returning.Self)
	}
	return n
}

func TestDeadlockedRepairEndsWithATimeGap(t *testing.T) {
	n := newDeadlockedNetwork(t)
	returnedAt := n.now.Network
	n.run(4 * time.Minute) // 4 claims in 9 replies are near the indifference point of the gap's proof
	for _, erased := range n.peers[:5] {
		isCovered := false
		for position := range erased.log.End() {
			gap, _ := erased.log.ReadGap(position)
			isCovered = isCovered || gap.Until > returnedAt
		}
		if erased.IsCatchingUp() || !isCovered {
			t.Errorf("peer %d: catching up is %t, and a gap covers the orphans: %t",
				erased.Self, erased.IsCatchingUp(), isCovered)
		}
	}
}

func TestForgersCauseNoTimeGapByBlockingHalfOfTheLinks(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	for _, forger := range n.peers[5:] {
		forger.log.AppendMessage(n.signChain(2)[1], n.now.Network)
		forger.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil {
				frame.Range.MissedUntil = math.MaxInt64
			}
		}
	}
	for _, restarted := range n.peers {
		restarted.log.Sync()
		n.start(restarted.Self)
	}
	if n.run(8 * declineTimeout); n.peers[0].IsCatchingUp() || n.countEvents(counter.GapRecorded) > 0 {
		t.Errorf("catching up is %t with %d gaps; expected a complete log without a gap",
			n.peers[0].IsCatchingUp(), n.countEvents(counter.GapRecorded))
	}
}

func TestOrphanThatHalfOfTheNeighborsDeliveredIsDeclinedAfterATimeout(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	_, second := n.signPair(0)
	n.addTimeGap(n.peers[:5])
	for _, holder := range n.peers[5:] {
		holder.log.AppendMessage(second, n.now.Network)
	}
	if n.run(declineTimeout); !n.peers[0].IsCatchingUp() {
		t.Fatal("peer 0 gave up the orphan before declineTimeout")
	}
	if n.run(declineTimeout); n.peers[0].IsCatchingUp() {
		t.Error("the orphan still blocks peer 0")
	}
}

func TestWithheldOfferDoesNotPostponeASkipThatAQuorumSupports(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	first, second := n.signPair(1)
	for _, holder := range n.peers[1:] {
		holder.log.AppendMessage(first, n.now.Network.Add(-time.Hour))
		holder.log.Sync()
	}
	for _, holder := range n.peers[1:8] {
		holder.log.RetainLast(0)
	}
	n.peers[8].editFrame = func(frame *wire.Frame) { frame.Bodies = nil }
	n.addTimeGap(n.peers[:1])
	n.release(n.peers[1], second)
	n.run(repairDelay + repairTimeout + 2*time.Second)
	n.assertLogs(n.peers[:1], nil, second)
}
