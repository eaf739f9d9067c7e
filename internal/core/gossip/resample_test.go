package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// denialMethods are the ways in which a neighbor withholds evidence without a timeout.
var denialMethods = map[string]func(status *wire.Status, onset clock.Network){
	"progress": func(status *wire.Status, onset clock.Network) {
		status.AnnouncedUntil = min(status.AnnouncedUntil, onset)
	},
	"acknowledgements": func(status *wire.Status, _ clock.Network) { clear(status.Settled[:]) },
	"readiness":        func(status *wire.Status, _ clock.Network) { status.IsCaughtUp = false },
}

// newResamplingNetwork runs the few relays of a large roster.
func newResamplingNetwork(t *testing.T) *network {
	const relayCount = 3*outboundLinkTarget + 1
	n := newNetworkOfSize(t, relayCount)
	n.run(2 * redialDelay)
	n.peers[0].Roster = rostertest.NewNetwork(t, roster.MinAnonymousMemberCount, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members {
			members[index].IsRelay = index < relayCount
		}
	}).Roster
	return n
}

// denyEvidence applies method at denyingCount of victim's neighbors, and returns all its regular links.
func (n *network) denyEvidence(victim *peer, denyingCount int, method func(*wire.Status, clock.Network)) []*link {
	for _, other := range n.peers {
		other.editFrame = nil
	}
	onset := n.now.Network
	regularLinks := slices.DeleteFunc(slices.Clone(victim.links), func(l *link) bool { return !l.isRegular() })
	for _, denying := range regularLinks[:denyingCount] {
		n.peers[denying.peer].editFrame = func(frame *wire.Frame) {
			if frame.Status != nil {
				method(frame.Status, onset)
			}
		}
	}
	victim.dialer.rotatedAt = n.now.Local
	return regularLinks
}

func TestNeighborsThatDenyTheQuorumAreReplacedWithAllOthers(t *testing.T) {
	for name, method := range denialMethods {
		expectedCounts := map[int]uint64{3: 0, 4: 1, 5: 1}
		if name == "progress" {
			expectedCounts[outboundLinkTarget] = 0 // this is how the node's own backlog appears
		}
		for denyingCount, expectedCount := range expectedCounts {
			n := newResamplingNetwork(t)
			victim := n.peers[0]
			oldLinks := n.denyEvidence(victim, denyingCount, method)
			n.release(victim, n.signChain(1)...)
			n.run(backlogLag + settleTimeout)
			if count := victim.Counters[counter.QuorumDenied]; count != expectedCount {
				t.Fatalf("%d neighbors withhold %s: drew %d samples; expected %d", denyingCount, name, count, expectedCount)
			}
			if expectedCount > 0 && slices.ContainsFunc(oldLinks, func(old *link) bool { return slices.Contains(victim.links, old) }) {
				t.Errorf("%d neighbors withhold %s: an old link remains", denyingCount, name)
			}
			hasEvidence := victim.hasSpreadAll() && !victim.IsBacklogged() && !victim.IsEvidenceStale()
			if hasEvidence != (denyingCount < outboundLinkTarget) {
				t.Errorf("%d neighbors withhold %s: hasEvidence is %t", denyingCount, name, hasEvidence)
			}
		}
	}
}

func TestNeighborsThatWithholdADoubtedAnnouncementAreReplaced(t *testing.T) {
	for floodEnd, expected := range []inbox.Spread{inbox.SpreadCorroborated, inbox.SpreadQuorum} {
		n := newResamplingNetwork(t)
		victim := n.peers[0]
		for _, denying := range n.denyEvidence(victim, 0, nil)[:4] {
			n.peers[denying.peer].editFrame = func(frame *wire.Frame) { frame.Runs, frame.Answers = nil, nil }
		}
		n.release(victim, n.signChain(1)...)
		stored := victim.log.Progress()
		stored.FloodEnd = inbox.Position(floodEnd)
		victim.log.SetProgress(stored)
		if n.run(backlogLag + time.Second); victim.RateSpread(0) != expected {
			t.Errorf("FloodEnd is %d: the spread is %d; expected %d", floodEnd, victim.RateSpread(0), expected)
		}
	}
}

func TestANewSampleKeepsTheEvidenceOfSpread(t *testing.T) {
	n := newResamplingNetwork(t)
	victim := n.peers[0]
	n.release(victim, n.signChain(1)...)
	n.run(3 * time.Second)
	for _, denying := range n.denyEvidence(victim, 0, nil)[:4] {
		denying.receiver.isPeerCaughtUp = false
	}
	victim.resampleIfDenied(n.now)
	if victim.recheckSpread(n.now); victim.countLinks((*link).isRegular) > 0 || !victim.hasSpreadAll() {
		t.Fatal("expected no regular link, and an unchanged SpreadEnd")
	}
	n.now.Local = n.now.Local.Add(hedgeDelay)
	if victim.recheckSpread(n.now); victim.hasSpreadAll() {
		t.Error("SpreadEnd is unchanged, although no dial has succeeded")
	}
}

func TestOverdueDialsOfANewSampleGetSubstitutes(t *testing.T) {
	n := newResamplingNetwork(t)
	victim := n.peers[0]
	for _, denying := range n.denyEvidence(victim, 0, nil)[:4] {
		denying.receiver.isPeerCaughtUp = false
	}
	victim.resampleIfDenied(n.now)
	victim.dialNeighbors(n.now.Local)
	victim.dialNeighbors(n.now.Local.Add(hedgeDelay))
	dials := victim.Output.Take().Dials
	for _, dialed := range dials {
		n.nextLinkID++
		victim.HandleLinkUp(n.now.Local.Add(hedgeDelay), n.nextLinkID, dialed, true)
	}
	if count := victim.countLinks(func(l *link) bool { return l.isUniform }); len(dials) != 2*outboundLinkTarget || count != outboundLinkTarget {
		t.Errorf("%d dials gave %d uniform links; expected %d and %d", len(dials), count, 2*outboundLinkTarget, outboundLinkTarget)
	}
}

func TestNewSamplesAreRateLimited(t *testing.T) {
	n := newResamplingNetwork(t)
	for range resampleBurstCount + 1 {
		n.denyEvidence(n.peers[0], 4, denialMethods["progress"])
		n.run(backlogLag + time.Second)
	}
	if count := n.peers[0].Counters[counter.QuorumDenied]; count != resampleBurstCount {
		t.Errorf("drew %d samples; expected %d", count, resampleBurstCount)
	}
}

func TestRecheckDoesNotAwaitAnswersThatCannotChangeIt(t *testing.T) {
	for deliveredCount, expected := range map[int]bool{3: false, 4: true} {
		n := newNetwork(t)
		n.run(2 * redialDelay)
		checking := n.peers[0]
		checking.dialer.target = outboundLinkTarget
		sample := &spreadSample{tally: tally{deliveredCount: deliveredCount, unansweredCount: outboundLinkTarget - deliveredCount}}
		checking.recheck = recheck{samples: []*spreadSample{sample}, deadline: n.now.Local.Add(repairTimeout)}
		if checking.recheckSpread(n.now); checking.recheck.isDone != expected {
			t.Errorf("isDone is %t after %d answers; expected %t", !expected, deliveredCount, expected)
		}
	}
}
