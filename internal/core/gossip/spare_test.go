package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// newDialOnlyPeer returns a member of a large network that has no inbound links.
func newDialOnlyPeer(n *network) *peer {
	target := n.peers[0]
	n.closeLinks(target)
	target.Roster = rostertest.NewNetwork(n.t, 1000, nil).Roster
	target.dialer = newDialer(target.Config, n.now.Local)
	return target
}

// runDialer completes every dial of target, whose lag stays constant.
func (n *network) runDialer(target *peer, lag, duration time.Duration) {
	for range duration / sweepInterval {
		n.now.Local, target.isBacklogged = n.now.Local.Add(sweepInterval), lag > backlogLag
		target.dialer.rotatedAt = n.now.Local
		target.dialNeighbors(n.now.Local)
		for _, dialed := range target.Output.Take().Dials {
			n.nextLinkID++
			target.HandleLinkUp(n.now.Local, n.nextLinkID, dialed, true)
		}
	}
}

func (n *network) assertLinkCount(target *peer, expected int) {
	n.t.Helper()
	uniformCount := 0
	for _, neighbor := range target.links {
		if neighbor.isUniform {
			uniformCount++
		}
	}
	if len(target.links) != expected || uniformCount != outboundLinkTarget {
		n.t.Fatalf("%d links are up and %d are uniform; expected %d and %d", len(target.links), uniformCount, expected, outboundLinkTarget)
	}
}

func TestSpareLinksLastWhileBackloggedAndAreNotUniform(t *testing.T) {
	n := newNetwork(t)
	target := newDialOnlyPeer(n)
	n.runDialer(target, 0, time.Second)
	n.runDialer(target, 2*backlogLag, spareDialDelay-time.Second)
	n.assertLinkCount(target, outboundLinkTarget)
	n.runDialer(target, 2*backlogLag, 15*time.Second)
	n.assertLinkCount(target, backloggedLinkTarget)
	n.runDialer(target, 0, spareCloseDelay+backloggedLinkTarget*sweepInterval)
	n.assertLinkCount(target, outboundLinkTarget)
}

// Otherwise a node whose spare links hold all other candidates would dial the same
// withholding neighbor for ever.
func TestRegularLinksAreSampledFromAllCandidates(t *testing.T) {
	n := newNetwork(t)
	target := newDialOnlyPeer(n)
	sampled := map[roster.Index]bool{}
	for range 60 {
		n.runDialer(target, 2*backlogLag, 15*time.Second)
		for _, neighbor := range target.links {
			if neighbor.isUniform {
				sampled[neighbor.peer] = true
				target.removeLink(neighbor)
				break
			}
		}
	}
	if len(sampled) < 2*outboundLinkTarget {
		t.Errorf("60 replacements reached %d of %d candidates", len(sampled), candidateCount)
	}
}

func TestNodeWithAFullDownlinkRarelyTriesSpareLinksAndOpensFewRequests(t *testing.T) {
	n := newNetwork(t)
	target := newDialOnlyPeer(n)
	n.runDialer(target, 0, time.Second)
	const bodyRate = 45
	target.recentBodyCount = bodyRate * requestHorizon.Seconds()
	for _, neighbor := range target.links {
		neighbor.puller.window, neighbor.puller.requests = wire.MaxRequestCount, slices.Repeat([]request{{want: &want{}}}, 8)
	}
	firstID := n.nextLinkID
	n.runDialer(target, 2*backlogLag, sweepInterval)
	if window, _ := target.getRequestWindows(target.links[0]); window > 1 {
		t.Errorf("a link's window is %d with 56 requests open on the others; expected 1", window)
	}
	if n.runDialer(target, 2*backlogLag, 4*time.Minute); n.nextLinkID-firstID > 25 {
		t.Errorf("%d links were opened in 4 minutes; expected at most 25", n.nextLinkID-firstID)
	}
}
