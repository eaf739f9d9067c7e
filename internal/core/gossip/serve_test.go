package gossip

import (
	"math"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// newHistoryRequests returns a peer with 2 Mbit/s, and a link on which a full window of requests for its history waits.
func newHistoryRequests(t *testing.T) (n *network, target *peer, id wire.LinkID) {
	n = newNetwork(t)
	target, history := n.peers[0], n.signLargest(wire.MaxRequestCount)
	n.release(target, history...)
	n.run(3 * time.Second)
	target.Uplink, id = uplink.NewBudget(2), n.openScriptedLink(target)
	frame := &wire.Frame{}
	for _, listed := range history {
		frame.Requests = append(frame.Requests, wire.Request{Fingerprint: listed.Fingerprint(), IsHistory: true})
	}
	target.HandleFrame(n.now, id, frame)
	return n, target, id
}

func TestNewMessagePassesTheHistoryOfItsLinkAndAllKeepTheUploadRate(t *testing.T) {
	n, target, id := newHistoryRequests(t)
	added, historyCount, passedCount := n.signLargest(1)[0], 0, 0
	target.editFrame = func(frame *wire.Frame) {
		if frame.IsHistory {
			historyCount += len(frame.Bodies)
		} else if slices.Contains(frame.Bodies, added) {
			passedCount = wire.MaxRequestCount - historyCount
		}
	}
	n.run(stepDuration)
	target.Inbox.Add(n.now, added)
	target.log.Sync()
	target.HandleFrame(n.now, id, &wire.Frame{Requests: []wire.Request{{Fingerprint: added.Fingerprint()}}})
	if n.run(2 * stepDuration); passedCount < wire.MaxRequestCount-4 {
		t.Errorf("the new message has passed %d of %d older requests within %v", passedCount, wire.MaxRequestCount, 2*stepDuration)
	}
	if n.run(400 * time.Millisecond); historyCount*message.MaxPayloadSize > 125_000 {
		t.Errorf("%d bodies of history were sent within 0.5 s at 2 Mbit/s", historyCount)
	}
	if n.run(time.Second); historyCount != wire.MaxRequestCount {
		t.Errorf("%d of %d bodies of history were sent", historyCount, wire.MaxRequestCount)
	}
}

func TestBlockedLinkGetsNoBodiesUntilItHasCaughtUp(t *testing.T) {
	n, target, id := newHistoryRequests(t)
	target.HandleLinkBlocked(n.now.Local, id, true)
	n.run(2 * time.Second)
	waitingCount := len(target.findLink(id).server.history)
	target.HandleLinkBlocked(n.now.Local, id, false)
	if n.run(2 * time.Second); waitingCount != wire.MaxRequestCount || len(target.findLink(id).server.history) > 0 {
		t.Errorf("%d requests waited, and %d remain; expected %d and 0", waitingCount, len(target.findLink(id).server.history), wire.MaxRequestCount)
	}
}

func TestOffersOfALoadedUplinkAreLeftToOtherLinks(t *testing.T) {
	n := newNetwork(t)
	loaded, servedCount := n.peers[0], 0
	loaded.editFrame = func(frame *wire.Frame) {
		if servedCount += len(frame.Bodies); frame.Status != nil {
			frame.Status.UplinkLoad = math.MaxUint8
		}
	}
	n.isChainStopped = true
	n.release(n.peers[1], n.signSingles(1)...)
	n.run(2 * time.Second)
	messages := n.signSingles(20)
	n.release(loaded, messages...)
	n.run(200 * time.Millisecond)
	n.release(n.peers[1], messages...)
	if n.run(2 * time.Second); servedCount > 0 {
		t.Errorf("the loaded peer has served %d bodies that another had 200 ms later", servedCount)
	}
	n.release(loaded, n.signSingles(1)...)
	n.run(2 * time.Second)
	n.assertLogEnds(n.peers, 22)
}

func TestNodeOffersNothingWhileRequestsWaitForItsUplink(t *testing.T) {
	n := newNetwork(t)
	thin, offerCount := n.peers[0], 0
	thin.Uplink = uplink.NewBudget(2)
	n.release(thin, n.signLargest(40)...)
	n.run(announceInterval / 2)
	thin.editFrame = func(frame *wire.Frame) { offerCount += len(frame.Offers) }
	n.release(thin, n.signSingles(1)...)
	if n.run(announceInterval + announceTickInterval); offerCount > 0 {
		t.Errorf("%d offers have passed the waiting requests", offerCount)
	}
	n.run(5 * time.Second)
	n.assertLogEnds(n.peers, 41)
}
