package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

// newBusyNetwork returns a striped network whose nodes defer offers and bitmaps, at the moment of a release.
func newBusyNetwork(t *testing.T) *network {
	n := newStripedNetwork(t)
	n.isChainStopped = true
	for range 6 {
		n.releaseRound()
	}
	return n
}

// addBitmap gives holders a bitmap that all peers can verify.
func (n *network) addBitmap(holders []*peer, findings availability.Findings) *availability.Bitmap {
	signer := rostertest.NewNetwork(n.t, len(n.peers), func(parameters *roster.Parameters, members []roster.Member) {
		*parameters, members[0].IsDirectory = n.members.Parameters, true
	})
	for _, member := range n.peers {
		member.Availability.Epoch = chaintest.NewTerm(signer.Operator, nil, 0).Epoch
		member.Availability.SetRoster(signer.Roster)
	}
	findings.Epoch = 1
	bitmap := availability.SignBitmap(signer.Roster, signer.Keys[0].Identity, findings)
	for _, holder := range holders {
		holder.Availability.Add(n.now.Network, bitmap)
	}
	return bitmap
}

func (p *peer) countDeferringLinks() int {
	return p.countLinks(func(l *link) bool { return l.routes.sent.DefersOffers })
}

func TestOffersOfPushedMessagesTakeFramesOnFewLinks(t *testing.T) {
	n, frameCount, offerCount, linkCount := newBusyNetwork(t), 0, 0, 0
	for _, observed := range n.peers {
		linkCount += len(observed.links)
		observed.editFrame = func(frame *wire.Frame) {
			if offerCount += len(frame.Offers); len(frame.Pushes) == 0 {
				frameCount++
			}
		}
	}
	const roundCount = 8
	for range roundCount {
		n.releaseRound()
	}
	// A link without pushes still has a keepalive in every other round.
	if limit := roundCount * linkCount * 3 / 4; frameCount > limit {
		t.Errorf("%d frames had no pushes; expected at most %d", frameCount, limit)
	}
	if expected := (roundCount - 2) * roundMessageCount * linkCount; offerCount < expected {
		t.Errorf("%d messages were offered; expected at least %d", offerCount, expected)
	}
}

func TestNodeWithoutPushesGetsOffersAtTheDeadlineAndThenFromAllLinks(t *testing.T) {
	n := newBusyNetwork(t)
	target := n.peers[dialerIndex]
	if count := target.countDeferringLinks(); count != len(target.links)-promptLinkCount {
		t.Fatalf("%d of %d links defer their offers", count, len(target.links))
	}
	for _, parent := range n.peers {
		parent.editFrame = func(frame *wire.Frame) {
			if slices.ContainsFunc(parent.links, func(l *link) bool { return l.peer == target.Self }) {
				frame.Pushes = nil
			}
		}
	}
	expected := int(target.log.End()) + roundMessageCount
	n.release(n.peers[20], n.signSingles(roundMessageCount)...)
	n.run(target.deadline + 500*time.Millisecond)
	n.assertLogEnds([]*peer{target}, expected)
	if n.runUntilRelease(); target.countDeferringLinks() > 0 {
		t.Errorf("after a round without pushes, %d links defer their offers", target.countDeferringLinks())
	}
}

func TestBusyNodesDeferABitmapOnlyUntilItsFloodTime(t *testing.T) {
	for _, hasPushes := range []bool{true, false} {
		n, frameCount := newBusyNetwork(t), 0
		colluders, honest := n.peers[1:stripedPeerCount/4], n.peers[stripedPeerCount/4:]
		for _, member := range n.peers {
			member.editFrame = func(frame *wire.Frame) {
				if slices.Contains(colluders, member) {
					frame.Bitmap = nil
				} else if frame.Bitmap != nil && frame.Status == nil && len(frame.Pushes) == 0 {
					frameCount++
				}
			}
		}
		bitmap := n.addBitmap(honest[:1], availability.Findings{IssuedAt: n.now.Network})
		if hasPushes {
			n.releaseRound()
		}
		n.run(bitmap.GetActivation().Sub(n.now.Network) - bitmapFloodLead + announceTickInterval + 3*stepDuration)
		for _, checked := range honest {
			if checked.Availability.GetNewest(n.now.Network) == nil {
				t.Fatalf("peer %d lacks the bitmap", checked.Self)
			}
			if slices.ContainsFunc(checked.links, func(l *link) bool { return checked.Availability.FindUnsent(n.now.Network, &l.bitmaps) != nil }) {
				t.Fatalf("peer %d has not sent the bitmap on all links", checked.Self)
			}
		}
		if limit := 3 * bitmapFanout * len(honest); hasPushes && frameCount > limit {
			t.Errorf("%d frames had only the bitmap; expected at most %d", frameCount, limit)
		}
	}
}

func TestPulledMessageIsOfferedOnAllLinksOnlyIfNoPushHasCarriedIt(t *testing.T) {
	n := newBusyNetwork(t)
	target := n.peers[20]
	source := target.findLink(n.openScriptedLink(target))
	for _, isPushed := range []bool{true, false} {
		body, linkCount := n.signSingles(1)[0], 0
		key := target.Inbox.GetKey(body.Fingerprint())
		target.HandleFrame(n.now, source.id, &wire.Frame{Offers: []wire.Offer{{Short: key.Short, Hour: key.Hour, IsPushed: isPushed}}})
		target.HandleFrame(n.now, source.id, &wire.Frame{Bodies: []*message.Message{body}})
		for _, neighbor := range target.links {
			if neighbor.routes.received.DefersOffers && target.getOfferTime(n.now.Local, neighbor) != clock.Never {
				linkCount++
			}
		}
		if target.Inbox.FindPooled(key.Short) == nil || (linkCount == 0) != isPushed {
			t.Errorf("with IsPushed %t, the offer is due on %d links that defer offers", isPushed, linkCount)
		}
	}
}
