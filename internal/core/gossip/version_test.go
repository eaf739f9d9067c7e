package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/messagetest"
)

func (n *network) assertLoggedIDs(expected ...*message.Message) {
	n.t.Helper()
	for _, checked := range n.peers {
		if int(checked.log.End()) != len(expected) || !checked.hasSpreadAll() {
			n.t.Fatalf("peer %d has %d entries, and hasSpreadAll is %t; expected %d", checked.Self, checked.log.End(), checked.hasSpreadAll(), len(expected))
		}
		for position, version := range expected {
			if logged := checked.log.GetMessage(inbox.Position(position)); logged == nil || logged.ID() != version.ID() {
				n.t.Fatalf("peer %d has another entry at position %d", checked.Self, position)
			}
		}
	}
}

func TestKeptVersionsThatAreReleasedWithTheRenewedOnesAreDeliveredOnce(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	originals, renewed := messagetest.NewChannel(n.members.NetworkID(), "a").SignVersions(hour-8, hour, 3)
	for _, leaf := range n.peers[:4] {
		n.release(leaf, originals[:2]...)
	}
	for _, leaf := range n.peers[5:] {
		n.release(leaf, renewed[:2]...)
	}
	n.run(5 * time.Second)
	n.release(n.peers[0], renewed[2])
	n.run(5 * time.Second)
	n.release(n.peers[8], originals...)
	n.run(5 * time.Second)
	n.assertLoggedIDs(originals...)
}

func TestRepairFetchesAPredecessorOfWhichNeighborsHaveAnotherVersion(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	channel := messagetest.NewChannel(n.members.NetworkID(), "a")
	channel.FinalSequence = 1
	originals, renewed := channel.SignVersions(hour-8, hour, 2)
	for _, holder := range n.peers[1:] {
		holder.log.AppendMessage(originals[0], n.now.Network.Add(-time.Hour))
		holder.log.Sync()
		progress := holder.log.Progress()
		progress.SpreadEnd = 1
		holder.log.SetProgress(progress)
		// No stream or comparison offers the entry, so only a query finds it.
		holder.editFrame = func(frame *wire.Frame) {
			if frame.Ancestors = nil; frame.Listing != nil {
				clear(frame.Listing.Keys)
			}
			for index, run := range frame.Runs {
				if run.Hour == originals[0].Hour() {
					frame.Runs[index].First, frame.Runs[index].ShortIDs = run.First+uint64(len(run.ShortIDs)), nil
				}
			}
		}
	}
	n.run(10 * time.Second)
	n.assertLogs(n.peers[:1])
	linkID := n.nextLinkID
	n.release(n.peers[8], renewed[1])
	n.run(10 * time.Second)
	if n.assertLoggedIDs(originals...); n.nextLinkID != linkID {
		t.Errorf("%d links were replaced", n.nextLinkID-linkID)
	}
}

func TestPredecessorOfWhichNeighborsHaveOnlyAnExpiredVersionIsSkipped(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	channel := messagetest.NewChannel(n.members.NetworkID(), "a")
	channel.FinalSequence = 1
	originals, renewed := channel.SignVersions(hour-26, hour-18, 2)
	for _, holder := range n.peers[1:] {
		holder.log.AppendMessage(originals[0], n.now.Network.Add(-18*time.Hour))
	}
	n.run(5 * time.Second)
	n.release(n.peers[8], renewed[1])
	n.run(15 * time.Second)
	n.assertLogs(n.peers[:1], nil, nil, renewed[1]) // a gap for the expiry, and one for the channel
}

func TestExpiredVersionOfADeliveredMessageGivesNoGap(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	originals, renewed := messagetest.NewChannel(n.members.NetworkID(), "a").SignVersions(hour-8, hour, 1)
	n.run(time.Minute)
	n.release(n.peers[0], renewed...)
	for _, leaf := range n.peers[1:] {
		n.release(leaf, originals...)
	}
	n.run(5 * time.Second)
	n.restartAt((hour + 18).Start())
	n.run(time.Minute)
	n.assertLogs(n.peers[:1], renewed...)
}
