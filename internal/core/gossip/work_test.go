package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

func TestFloodOfFramesClosesTheLink(t *testing.T) {
	n := newNetwork(t)
	for name, test := range map[string]struct {
		frame    *wire.Frame
		maxCount int
	}{
		"empty":             {&wire.Frame{}, 2048},
		"status":            {&wire.Frame{Status: &wire.Status{}}, 2048},
		"directory message": {&wire.Frame{DirectoryMessage: []byte{1}}, 2048},
		"bitmap":            {&wire.Frame{Bitmap: []byte{1}}, 256},
		"epoch":             {&wire.Frame{Epoch: n.signer.Epoch.Bytes()}, 32},
	} {
		id, count := n.openScriptedLink(n.peers[0]), 0
		for ; count <= test.maxCount && n.peers[0].findLink(id) != nil; count++ {
			n.peers[0].HandleFrame(n.now, id, test.frame)
		}
		if count > test.maxCount || count < test.maxCount/2 {
			t.Errorf("%s: the link has taken %d frames at once; expected about %d", name, count, test.maxCount)
		}
	}
}

func TestIdleFramesCauseNoFurtherPullUntilTheSweep(t *testing.T) {
	n := newNetwork(t)
	target := n.peers[0]
	id := n.openScriptedLink(target)
	for range maxPullingFrameCount {
		target.HandleFrame(n.now, id, &wire.Frame{})
	}
	target.HandleFrame(n.now, id, &wire.Frame{Offers: []wire.Offer{{Short: 1, Hour: hour}}})
	requests := &target.findLink(id).puller.requests
	immediateCount := len(*requests)
	if n.run(sweepInterval); immediateCount != 0 || len(*requests) != 1 {
		t.Errorf("%d requests are open at once, and %d after a sweep; expected 0 and 1", immediateCount, len(*requests))
	}
}

func TestRequestsForUnknownMessagesAreAnsweredAtALimitedRate(t *testing.T) {
	n := newNetwork(t)
	target := n.peers[0]
	id := n.openScriptedLink(target)
	target.HandleFrame(n.now, id, &wire.Frame{Requests: slices.Repeat([]wire.Request{{Fingerprint: message.Fingerprint{Hour: hour}}}, wire.MaxRequestCount)})
	target.Flush(n.now.Local)
	unanswered := &target.findLink(id).server.requests
	answeredCount := wire.MaxRequestCount - len(*unanswered)
	if n.run(2 * time.Second); answeredCount != maxMissCount || len(*unanswered) != 0 {
		t.Errorf("%d requests are answered at once, and %d remain; expected %d and 0", answeredCount, len(*unanswered), maxMissCount)
	}
}

func TestMemberOpensLinksAtALimitedRate(t *testing.T) {
	n := newNetwork(t)
	countOpened := func() (count int) {
		for range 100 {
			n.nextLinkID++
			if n.peers[0].HandleLinkUp(n.now.Local, n.nextLinkID, scriptedPeer, false); n.peers[0].findLink(n.nextLinkID) != nil {
				count++
			}
		}
		return count
	}
	burstCount := countOpened()
	if n.run(redialDelay); burstCount != maxInboundBurstCount || countOpened() != 1 {
		t.Errorf("%d links are opened at once; expected %d, and one more after %v", burstCount, maxInboundBurstCount, redialDelay)
	}
}

func TestListRepliesKeepTheUploadRate(t *testing.T) {
	const seconds, bytesPerSecond = 4, 250_000
	n := newNetwork(t)
	target := n.peers[0]
	n.release(n.getDirectory(), n.signSingles(1000)...)
	n.run(10 * time.Second)
	target.Uplink = uplink.NewBudget(2)
	id, sentSize := n.openScriptedLink(target), 0
	target.editFrame = func(frame *wire.Frame) {
		if frame.Lists != nil {
			sentSize += frame.Size()
		}
	}
	for range seconds * time.Second / stepDuration {
		if target.findLink(id).lists.unanswered == nil {
			target.HandleFrame(n.now, id, &wire.Frame{ListRequest: &chain.Range{End: chain.MaxPosition}})
		}
		n.run(stepDuration)
	}
	if sentSize < seconds*bytesPerSecond/2 || sentSize > seconds*bytesPerSecond+2*maxReplySize {
		t.Errorf("%d bytes of lists were sent in %d s at 2 Mbit/s", sentSize, seconds)
	}
}
