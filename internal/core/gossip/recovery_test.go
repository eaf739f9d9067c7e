package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
)

// keepOnlyUnlisted leaves the end of a comparison as the only way in which the peer's messages spread.
func keepOnlyUnlisted(frame *wire.Frame) {
	offered := frame.Ancestors
	withholdLog(frame)
	frame.Ancestors = offered
}

func TestComparisonOffersAllUnlistedMessages(t *testing.T) {
	n := newNetwork(t)
	sender, sent := n.peers[0], n.signChain(6*wire.MaxAncestorCount)
	sender.editFrame = keepOnlyUnlisted
	n.release(sender, sent...)
	n.run(2 * catchUpLag)
	n.closeLinks(sender)
	n.run(5 * rotationInterval)
	n.assertLogs(n.peers, sent...)
}

func TestLargeRecoveryFromOneHolderIsNoFlood(t *testing.T) {
	n := newNetwork(t)
	n.enableTokens()
	target, holder := n.peers[0], n.peers[1]
	var missed []*message.Message
	for range 4000 {
		missed = append(missed, n.signChain(1)...)
	}
	for _, liar := range n.peers[2:] {
		liar.editFrame = withholdLog
	}
	holder.editFrame = skipRuns
	n.release(holder, missed...)
	n.closeLinks(holder)
	if n.run(3 * time.Minute); target.countLogged(missed) < len(missed) || target.floodCooldownAt != 0 {
		t.Errorf("%d of %d messages were recovered, and floodCooldownAt is %d", target.countLogged(missed), len(missed), target.floodCooldownAt)
	}
}

func TestExpiredMessageThatMostCandidatesListGivesAGap(t *testing.T) {
	for holderCount, isGapExpected := range map[int]bool{2: false, 4: true} {
		n := newNetwork(t)
		n.restartAt((hour + 16).Start())
		n.run(time.Minute)
		releasedAt, missed := n.now.Network, n.signChain(1)[0]
		for _, holder := range n.peers[1 : 1+holderCount] {
			holder.editFrame = withholdLog
			holder.log.AppendMessage(missed, releasedAt)
		}
		n.run(2 * time.Minute)
		for _, holder := range n.peers {
			holder.editFrame = nil
		}
		n.restartAt(n.peers[0].Inbox.GetExpiry(hour).Add(time.Minute))
		n.run(time.Minute)
		if n.peers[0].hasGapAt(releasedAt) != isGapExpected {
			t.Errorf("with %d holders, a gap covers the message: %t", holderCount, !isGapExpected)
		}
		n.start(0)
		if n.run(time.Minute); n.peers[0].Counters[counter.GapRecorded] > 0 {
			t.Error("a restart repeated the gap")
		}
	}
}

func TestInventedKeysInListingsDoNotStarveARecovery(t *testing.T) {
	n := newNetwork(t)
	target, holder := n.peers[0], n.peers[1]
	target.Limiter.SetRoster(rostertest.NewRosterWithTokens(t, peerCount, fasttoken.NewKey(0), func(parameters *roster.Parameters) { parameters.MaxBroadcastRate = 20 }))
	for _, liar := range n.peers[2:] {
		liar.editFrame = func(frame *wire.Frame) {
			withholdLog(frame)
			for frame.Listing != nil && len(frame.Listing.Keys) < wire.MaxListingCount {
				frame.Listing.First = 1 << 20
				frame.Listing.Keys = append(frame.Listing.Keys, message.Key{Hour: hour, Short: message.ShortID(liar.Random.Uint64())})
			}
			for _, neighbor := range liar.links {
				neighbor.server.credit[wire.StreamHistory] = wire.MaxListingCount
			}
		}
	}
	n.closeLinks(target)
	n.run(20 * time.Second)
	holder.editFrame = skipRuns
	missed := n.signChain(200)
	n.release(holder, missed...)
	n.closeLinks(holder)
	if n.run(30 * time.Second); target.countLogged(missed) < len(missed) {
		t.Errorf("%d of %d messages were recovered", target.countLogged(missed), len(missed))
	}
}
