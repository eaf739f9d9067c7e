package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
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

// slowLog has a lookup in progress for every key.
type slowLog struct{ inbox.Log }

func (slowLog) Find(message.Key) (inbox.Position, bool, error) {
	return 0, false, errors.New("the read is in progress")
}

func TestPeerThatChangesItsEpochDoesNotTakeNewerHeadsForUseless(t *testing.T) {
	for _, isRequestOpen := range []bool{false, true} {
		n := newNetwork(t)
		changing := n.peers[0]
		n.release(n.getDirectory(), n.signSingles(1)...)
		n.run(2 * time.Second)
		n.cutOff(changing)
		n.run(5 * time.Second)
		n.isChainStopped, changing.isCutOff, changing.heads.currentUntil = true, false, 0
		for isRequestOpen && changing.countLinks(func(l *link) bool { return l.heads.requestedAt != 0 }) == 0 {
			n.run(stepDuration)
		}
		voiding := *n.signer
		changing.Inbox.Log = slowLog{changing.log}
		changing.Inbox.HandleEpoch(n.now, voiding.StartEpoch(0))
		n.run(5 * time.Second)
		if changing.Inbox.Chain.Epoch().Number() != 1 || changing.countLinks((*link).isRegular) < 3 {
			t.Fatalf("the peer has epoch %d and %d links; expected the first epoch and at least 3", changing.Inbox.Chain.Epoch().Number(), changing.countLinks((*link).isRegular))
		}
		distrustedCount := changing.countLinks(func(l *link) bool { return l.heads.distrustedUntil != 0 })
		if changing.IsCurrent(n.now.Local) || distrustedCount > 0 {
			t.Errorf("IsCurrent is %t at height %d of %d, and %d honest links are distrusted; expected false and 0",
				changing.IsCurrent(n.now.Local), changing.Inbox.Chain.Head().Height, n.signer.Next.Height, distrustedCount)
		}
		changing.Inbox.Log, n.signer, n.isChainStopped = changing.log, &voiding, false
		n.getDirectory().Inbox.HandleEpoch(n.now, voiding.Epoch)
		if n.run(3 * time.Second); !changing.IsCurrent(n.now.Local) || changing.Inbox.Chain.Head().Epoch != voiding.Epoch.ID() {
			t.Error("the peer does not follow the new epoch")
		}
	}
}
