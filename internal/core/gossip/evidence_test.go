package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// damagedLog has no readable record.
type damagedLog struct{ inbox.Log }

func (damagedLog) ReadMessage(inbox.Position) (*message.Message, error) { return nil, nil }

func TestAcknowledgementOfAnUnreadableEntryIsNoEvidence(t *testing.T) {
	n := newNetwork(t)
	sender := n.peers[0]
	sender.Log = damagedLog{sender.log}
	n.release(sender, n.signChain(3)...)
	n.run(5 * time.Second)
	if progress := sender.log.Progress(); progress.SpreadEnd > progress.FloodEnd {
		t.Errorf("progress is %+v; expected FloodEnd to cover the entries that no neighbor has", progress)
	}
}

// The neighbors become ready while their streams still have offers that this node cannot fetch.
func TestProgressOfANeighborThatWasCatchingUpIsNotStored(t *testing.T) {
	n := newNetwork(t)
	target, isCaughtUp := n.peers[0], false
	for _, neighbor := range n.peers[1:] {
		neighbor.editFrame = func(frame *wire.Frame) {
			if frame.Bodies = nil; frame.Status != nil {
				frame.Status.IsCaughtUp = isCaughtUp
			}
		}
	}
	n.run(time.Minute)
	expected := target.log.Progress().CompleteUntil
	missing := n.signChain(1)
	for _, neighbor := range n.peers[1:] {
		n.release(neighbor, missing...)
	}
	n.run(time.Second)
	isCaughtUp = true
	if n.run(3 * time.Second); target.log.Progress().CompleteUntil != expected {
		t.Errorf("CompleteUntil advanced by %v; expected 0", target.log.Progress().CompleteUntil.Sub(expected))
	}
}

func TestLiarsDoNotAdvanceTheProgressWhileLookupsFail(t *testing.T) {
	n := newNetwork(t)
	target, releasedAt := n.peers[0], n.now.Network
	for _, liar := range n.peers[1:4] {
		liar.editFrame = withholdLog
	}
	target.log.SetReadFault(failAlways)
	n.release(n.peers[5], n.signChain(1)...)
	if n.run(2 * historyMargin); target.log.Progress().CompleteUntil.Sub(releasedAt) > historyMargin {
		t.Errorf("CompleteUntil is %v after the missing message", target.log.Progress().CompleteUntil.Sub(releasedAt))
	}
}
