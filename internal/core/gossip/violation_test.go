package gossip

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/propertytest"
)

// scriptedPeer is a neighbor whose frames the test writes.
const scriptedPeer = roster.Index(peerCount)

func (n *network) openScriptedLink(target *peer) wire.LinkID {
	n.nextLinkID++
	target.inboundRefilledAt.Set(scriptedPeer, 0)
	target.HandleLinkUp(n.now.Local, n.nextLinkID, scriptedPeer, false)
	target.HandleFrame(n.now, n.nextLinkID, &wire.Frame{Hello: &wire.Hello{}, Status: &wire.Status{Epoch: 1}})
	return n.nextLinkID
}

func TestProtocolViolationClosesTheLinkAndLeavesNoState(t *testing.T) {
	n := newNetwork(t)
	target, offers, other := n.peers[0], []wire.Offer{{Short: 1, Hour: hour}}, n.signChain(1)
	requests := slices.Repeat([]wire.Request{{Fingerprint: message.Fingerprint{Hour: hour}}}, wire.MaxRequestCount)
	for name, frames := range map[string][]*wire.Frame{
		"second hello":       {{Hello: &wire.Hello{}}},
		"unrequested body":   {{Bodies: other}},
		"push on a new link": {{Pushes: []wire.Push{{Body: other[0]}}}},
		"wrong body":         {{Offers: offers}, {Bodies: other}},
		"too many offers":    {{Offers: offers}, {Offers: slices.Repeat(offers, wire.OfferWindow)}},
		"too many requests":  {{Requests: requests}, {Requests: requests}},
		"unknown offer":      {{Requests: []wire.Request{{OfferNumber: 7}}}},
		"settled too far":    {{Status: &wire.Status{SettledCount: 1}}},
		"unrequested heads":  {{Heads: &wire.CheckpointReply{}}},
		"unrequested lists":  {{Lists: &wire.CheckpointReply{}}},
		"unsigned epoch":     {{Epoch: []byte{1}}},
	} {
		id := n.openScriptedLink(target)
		for _, frame := range frames {
			target.HandleFrame(n.now, id, frame)
		}
		if target.findLink(id) != nil {
			t.Errorf("%s: the link is still up", name)
		}
	}
	if n.run(wantLifetime + time.Second); len(target.wants) > 0 {
		t.Errorf("%d wants remain", len(target.wants))
	}
}

func TestSilentLinksAreClosed(t *testing.T) {
	n := newNetwork(t)
	id := n.openScriptedLink(n.peers[0])
	if n.run(silenceTimeout + time.Second); n.peers[0].findLink(id) != nil || n.countEvents(counter.LinkClosedUnresponsive) != 1 {
		t.Error("the silent link was not the only one to be closed")
	}
}

func TestNeighborThatOnlyDownloadsGetsBoundedCopies(t *testing.T) {
	n := newNetwork(t)
	target, messages := n.peers[0], n.signSingles(1000)
	n.release(target, messages[0])
	n.run(2 * time.Second)
	target.Uplink = uplink.NewBudget(math.Inf(1)) // No time passes.
	id, bodyCount, checkpointCount := n.openScriptedLink(target), 0, 0
	request := func(frame *wire.Frame) {
		target.HandleFrame(n.now, id, frame)
		target.Flush(n.now.Local)
		for _, sent := range target.Output.Take().Frames {
			if bodyCount += len(slices.DeleteFunc(sent.Frame.Bodies, func(body *message.Message) bool { return body == nil })); sent.Frame.Heads != nil {
				checkpointCount += len(sent.Frame.Heads.Checkpoints)
			}
		}
	}
	for range 1000 {
		request(&wire.Frame{Requests: []wire.Request{{Fingerprint: messages[0].Fingerprint()}}, HeadRequest: new(chain.Height)})
	}
	if bodyCount == 0 || bodyCount > 1+wire.MaxRequestCount || checkpointCount == 0 || checkpointCount > len(n.signer.Checkpoints) {
		t.Errorf("%d copies of one body and %d checkpoints were served", bodyCount, checkpointCount)
	}
	n.release(target, messages...)
	id, bodyCount = n.openScriptedLink(target), 0
	for number := range uint64(len(messages) - 1) {
		request(&wire.Frame{Requests: []wire.Request{{OfferNumber: number}}})
	}
	if bodyCount < len(messages)/2 || bodyCount > len(messages)*6/10 {
		t.Errorf("one of %d neighbors got %d of %d offered bodies at once", peerCount-1, bodyCount, len(messages))
	}
}

func TestArbitraryFramesFromOneNeighborLoseNothing(t *testing.T) {
	n, releasedCount := newNetwork(t), 0
	propertytest.Check(t, func(t *rapid.T) {
		target, messages := n.peers[0], n.signChain(2)
		var offers []wire.Offer
		for _, offered := range messages {
			short := target.Inbox.GetKey(offered.Fingerprint()).Short
			offers = append(offers, wire.Offer{Short: short, Hour: hour}, wire.Offer{Short: short, Hour: hour + 1, HasToken: true})
		}
		everything := chain.Range{End: chain.MaxPosition}
		frames := rapid.SampledFrom([]*wire.Frame{
			{Offers: offers}, {Offers: offers[1:2]}, {Bodies: []*message.Message{nil}}, {Bodies: messages[1:]}, {Requests: []wire.Request{{}}},
			{Status: &wire.Status{Epoch: 1, Height: chain.MaxPosition, Held: [...]chain.Range{everything, everything}}}, {Status: &wire.Status{Epoch: 9}},
			{Heads: &wire.CheckpointReply{Checkpoints: n.signer.Checkpoints[:1]}}, {Lists: &wire.CheckpointReply{}}, {ListRequest: &everything},
			{Heads: &wire.CheckpointReply{Checkpoints: []*chain.Checkpoint{chain.NewCheckpoint(chain.Header{Epoch: 1, Height: 1 << 30}, nil, nil)}}},
			{Epoch: n.signer.Epoch.Bytes()}, {Pushes: []wire.Push{{Body: messages[1], Round: math.MaxInt64}}},
		})
		var id wire.LinkID
		for index, frame := range rapid.SliceOfN(frames, 6, 30).Draw(t, "frames") {
			if target.findLink(id) == nil {
				id = n.openScriptedLink(target)
			}
			if target.HandleFrame(n.now, id, frame); index == 5 {
				n.release(n.peers[1], messages...)
			}
			n.run(2 * stepDuration)
		}
		n.run(2 * time.Second)
		releasedCount += len(messages)
		n.assertLogEnds(n.peers, releasedCount)
	})
}
