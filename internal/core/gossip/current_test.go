package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/wire"
)

// A node that is not current answers busy, and defers its pending tips.
func TestFalseHeightsOfMostNeighborsLeaveANodeCurrent(t *testing.T) {
	for _, test := range []struct {
		name           string
		heads          *wire.CheckpointReply
		isChainStopped bool
	}{{"silence", nil, false}, {"empty reply", &wire.CheckpointReply{}, false}, {"empty reply without checkpoints", &wire.CheckpointReply{}, true}} {
		n := newNetwork(t)
		n.isChainStopped = test.isChainStopped
		for _, liar := range n.peers[1:4] {
			liar.editFrame = func(frame *wire.Frame) {
				if frame.Status != nil {
					frame.Status.Height = chain.MaxPosition
				}
				if frame.Heads != nil {
					frame.Heads = test.heads
				}
			}
		}
		n.start(0)
		n.run(5 * time.Second)
		for second := range 40 {
			if n.run(time.Second); !n.peers[0].IsCurrent(n.now.Local) {
				t.Errorf("%s: the peer is not current after %d s", test.name, second)
				break
			}
		}
	}
}

func TestRecentHeadFromBeforeALinkProvesNothing(t *testing.T) {
	n := newNetwork(t)
	n.cutOff(n.peers[0])
	n.run(time.Second)
	for _, neighbor := range n.peers[1:] {
		neighbor.editFrame = func(frame *wire.Frame) { frame.Heads = nil }
	}
	n.peers[0].isCutOff, n.peers[0].heads.currentUntil = false, 0
	if n.run(4 * time.Second); n.peers[0].countLinks((*link).isRegular) < 3 || n.peers[0].IsCurrent(n.now.Local) {
		t.Errorf("the peer has %d links, and IsCurrent is %t; expected at least 3, and false", n.peers[0].countLinks((*link).isRegular), n.peers[0].IsCurrent(n.now.Local))
	}
}
