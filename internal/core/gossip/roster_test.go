package gossip

import (
	"errors"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestSlowNeighborLosesTheRosterDownload(t *testing.T) {
	n, large := newNetwork(t), rostertest.NewNetwork(t, 100, nil)
	target, next := n.peers[0], rostertest.SignUpdate(t, large.Operator, large.Roster, nil)
	target.Rosters = roster.NewHistory(large.Roster, 0)
	for _, neighbor := range target.links {
		neighbor.roster.offer = next.Certificate()
	}
	n.run(sweepInterval)
	slow := target.download.source
	for first := range roster.Index(4) {
		n.run(rosterChunkTimeout - time.Second)
		if target.download.source != slow {
			return
		}
		target.HandleFrame(n.now, slow.id, &wire.Frame{RosterChunk: &wire.RosterChunk{
			Serial: next.Serial, Chunk: roster.Chunk{First: first, End: first + 1, Records: make([]byte, roster.MaxChunkSize)},
		}})
		target.HandleRosterChunkStored(n.now.Local, target.TakeRosterChunk() != nil)
	}
	t.Error("a neighbor that sends a chunk every 2 s still has the download")
}

func TestRosterThatOneLinkOffersAndNeverSuppliesIsNotInForce(t *testing.T) {
	for _, isOutbound := range []bool{false, true} {
		n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
		target, next := n.peers[0], rostertest.SignUpdate(t, other.Operator, other.Roster, nil)
		n.run(2 * redialDelay)
		target.Rosters = roster.NewHistory(other.Roster, 0)
		withholder := target.links[slices.IndexFunc(target.links, func(l *link) bool { return l.isOutbound == isOutbound })]
		withholder.roster.offer = next.Certificate()
		if n.run(time.Second); isOutbound && !target.Rosters.IsStale(next.GetActivation()) {
			t.Error("the node is not stale during its first download from an outbound neighbor")
		}
		n.run(rosterChunkTimeout)
		for range 3 * rosterRetryDelay / sweepInterval {
			if n.run(sweepInterval); target.Rosters.IsStale(next.GetActivation()) {
				t.Fatalf("the node is stale after a failed download, and isOutbound is %t", isOutbound)
			}
		}
	}
}

func TestShorterRosterOfMostNeighborsMakesTheNodeStale(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	target := n.peers[0]
	shorter := signShorterRoster(t, other)
	n.run(2 * redialDelay)
	target.Rosters = roster.NewHistory(other.Roster, 0)
	outboundCount := 0
	for _, neighbor := range slices.Clone(target.links) {
		if neighbor.roster.offer = shorter.Certificate(); neighbor.isOutbound {
			outboundCount++
		}
		n.run(sweepInterval)
		expected, isStale := outboundCount >= target.dialer.getQuorum(), target.Rosters.IsStale(shorter.GetActivation())
		if refusal := target.Rosters.GetRefusal(); isStale != expected || (refusal != nil) != expected {
			t.Errorf("with %d outbound offers, IsStale is %t and the refusal is %v", outboundCount, isStale, refusal)
		}
	}
	if !target.Rosters.IsStale(shorter.GetActivation()) {
		t.Error("the node is not stale, although all neighbors offer the roster")
	}
}

// newConflictingNetwork returns a network in which all neighbors of peer 0 offer it a shorter roster.
func newConflictingNetwork(t *testing.T) *network {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	n.run(2 * redialDelay)
	n.setRosterOffers(n.peers[0], signShorterRoster(t, other).Certificate())
	return n
}

func signShorterRoster(t *testing.T, signer rostertest.Network) *roster.Roster {
	return rostertest.SignUpdate(t, signer.Operator, signer.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		return members[:peerCount-1]
	})
}

func (n *network) setRosterOffers(target *peer, offer *roster.Certificate) {
	for _, neighbor := range target.links {
		neighbor.roster.offer = offer
	}
	n.run(time.Second)
}

func TestNodeServesNoMessageWhileAConflictingRosterIsInForce(t *testing.T) {
	n := newConflictingNetwork(t)
	chain := n.signChain(1)
	n.release(n.peers[0], chain...)
	n.run(time.Second)
	n.assertLogs(n.peers[1:])
	n.setRosterOffers(n.peers[0], nil)
	n.assertLogs(n.peers, chain...)
}

func TestRestartedNodeServesNoMessageWhileAConflictingRosterIsInForce(t *testing.T) {
	n := newConflictingNetwork(t)
	n.release(n.peers[0], n.signChain(1)...)
	n.peers[0].tcpSide, n.peers[1].tcpSide = 1, 1
	stored := n.peers[0].Rosters.GetConflicting()
	n.start(0)
	n.peers[0].Rosters.SetConflicting(stored)
	if n.run(2 * redialDelay); n.peers[1].log.End() > 0 {
		t.Error("peer 1 got the message before a quorum had offered the roster again")
	}
}

func TestNodeServesNoMessageWhileItLacksTheRosterInForce(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	target, next := n.peers[0], rostertest.SignUpdate(t, other.Operator, other.Roster, nil)
	n.now.Network = max(n.now.Network, next.GetActivation())
	n.run(2 * redialDelay)
	n.setRosterOffers(target, next.Certificate())
	released := n.signChain(1)
	n.release(target, released...)
	n.run(time.Second)
	n.assertLogs(n.peers[1:])
	n.setRosterOffers(target, nil)
	n.assertLogs(n.peers, released...)
}

func TestNodeThatRestartsDuringTheDownloadOfARosterServesNoMessage(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	relay, revoked, next := n.peers[0], n.peers[1], rostertest.SignUpdate(t, other.Operator, other.Roster, nil)
	n.now.Network = max(n.now.Network, next.GetActivation())
	n.run(2 * redialDelay)
	n.setRosterOffers(relay, next.Certificate())
	n.release(relay, n.signChain(1)...)
	n.run(time.Second)
	relay.tcpSide, revoked.tcpSide = 1, 1
	n.start(relay.Self)
	n.start(revoked.Self)
	n.run(20 * time.Second)
	n.assertLogs(n.peers[1:2])
}

// The relay has used a roster that it could not store. After its restart, it first reaches only a desk which that roster revokes.
func TestRestartedNodeServesNoMessageBeforeItHasItsEarlierRoster(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	relay, revoked := n.peers[0], n.peers[1]
	n.cutOff(revoked)
	relay.Inbox.SetRoster(rostertest.SignUpdate(t, other.Operator, other.Roster, nil))
	released := n.signChain(1)
	n.release(relay, released...)
	n.run(10 * time.Second)
	relay.tcpSide, revoked.tcpSide = 1, 1
	for range 2 {
		n.start(relay.Self)
		n.start(revoked.Self)
		n.run(20 * time.Second)
		n.assertLogs(n.peers[1:2])
	}
	relay.tcpSide = 0 // No other node has that roster.
	n.run(10 * time.Second)
	if relay.isRosterOutdated {
		t.Error("the relay serves nothing, although a quorum of its neighbors has its roster")
	}
}

func TestNeighborThatClosesEachLinkKeepsNoWithheldRosterInForce(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	target, next := n.peers[0], rostertest.SignUpdate(t, other.Operator, other.Roster, nil)
	for round := range 4 {
		n.run(2 * redialDelay)
		withholder := target.links[slices.IndexFunc(target.links, func(l *link) bool { return l.isOutbound && l.peer == 1 })]
		withholder.roster.offer = next.Certificate()
		if n.run(time.Second); target.Rosters.IsStale(next.GetActivation()) != (round == 0) {
			t.Fatalf("IsStale is %t during download %d from the same neighbor", round != 0, round)
		}
		n.closeLink(withholder.id)
	}
}

func TestOutdatedRosterWithAHigherSerialGetsNoMessagesAndBecomesStale(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	revoking := rostertest.SignUpdate(t, other.Operator, other.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Revocations = roster.RevocationLog{IsPresent: true}.AddRevocation([]keys.IdentityPublic{{1}})
		return members
	})
	outdated := rostertest.SignUpdate(t, other.Operator, rostertest.SignUpdate(t, other.Operator, other.Roster, nil),
		func(header *roster.Header, members []roster.Member) []roster.Member {
			header.Revocations.IsPresent = true
			return members
		})
	n.run(2 * redialDelay)
	for index, holder := range n.peers {
		held := map[bool]*roster.Roster{true: outdated, false: revoking}[index == 0]
		holder.Roster, holder.Rosters = held, roster.NewHistory(held, roster.Index(index))
	}
	n.run(2 * redialDelay)
	chain := n.signChain(1)
	n.release(n.peers[1], chain...)
	n.run(5 * time.Second)
	n.assertLogs(n.peers[1:], chain...)
	if target := n.peers[0]; target.log.End() > 0 || !errors.Is(target.Rosters.GetRefusal(), roster.ErrRevocationUndone) {
		t.Errorf("peer 0 has %d messages, and its refusal is %v", target.log.End(), target.Rosters.GetRefusal())
	}
}

func TestNodeServesMessagesWhileItLacksARosterThatRevokesNobody(t *testing.T) {
	n, other := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil)
	next := rostertest.SignUpdate(t, other.Operator, other.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Revocations.IsPresent = true
		return members
	})
	n.now.Network = max(n.now.Network, next.GetActivation())
	n.run(2 * redialDelay)
	n.setRosterOffers(n.peers[0], next.Certificate())
	released := n.signChain(1)
	n.release(n.peers[0], released...)
	n.run(time.Second)
	n.assertLogs(n.peers, released...)
}
