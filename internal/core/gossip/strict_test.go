package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/token"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/rostertest"
)

// newStrictNetwork returns peers that are always strict, and tokens.
func newStrictNetwork(t *testing.T) (*network, []token.Unspent) {
	n := newNetwork(t)
	return n, n.requireTokens()
}

// requireTokens makes the running processes strict, and returns tokens.
func (n *network) requireTokens() []token.Unspent {
	members := rostertest.NewRosterWithTokens(n.t, len(n.peers), fasttoken.NewKey(0), func(parameters *roster.Parameters) { parameters.TokenThresholdPercent = 0 })
	for _, strict := range n.peers {
		strict.Limiter.SetRoster(members)
		strict.Verifier.Roster = members
	}
	return fasttoken.NewStock(&members.TokenKey, [32]byte{}, 1)
}

func attachToken(plain *message.Message, unspent token.Unspent) *message.Message {
	return plain.WithToken(fasttoken.Scheme{}.Spend(unspent, plain.ID()))
}

func TestStrictPeersTakeAMessageWithoutATokenOnlyIfItIsCorroborated(t *testing.T) {
	n, _ := newStrictNetwork(t)
	plain := n.signChain(1)[0]
	for holderCount := 1; holderCount < corroborationCount; holderCount++ {
		n.release(n.peers[holderCount-1], plain)
		n.run(3 * time.Second)
		n.assertLogs(n.peers[holderCount:])
		if first := n.peers[0]; !first.hasSpreadAll() || first.log.Progress().FloodEnd != 1 || first.RateSpread(0) != inbox.SpreadFew {
			t.Fatalf("progress is %+v with spread %d; expected acknowledgements that are marked as doubtful", first.log.Progress(), first.RateSpread(0))
		}
	}
	n.release(n.peers[corroborationCount-1], plain)
	n.run(3 * time.Second)
	n.assertLogs(n.peers, plain)
	if spread := n.peers[0].RateSpread(0); spread != inbox.SpreadQuorum {
		t.Errorf("the spread is %d; expected a quorum", spread)
	}
	n.run(2 * historyMargin)
	n.start(0)
	if n.run(5 * time.Second); n.peers[0].RateSpread(0) != inbox.SpreadQuorum {
		t.Error("a restart has erased the evidence for good")
	}
}

func TestRefusalIsDoubtfulBeforeThisPeerKnowsOfTheFlood(t *testing.T) {
	n, _ := newStrictNetwork(t)
	n.start(0) // with the limiter of a network without tokens
	n.run(3 * time.Second)
	n.release(n.peers[0], n.signChain(1)...)
	n.run(3 * time.Second)
	if n.assertLogs(n.peers[1:]); n.peers[0].log.Progress().FloodEnd != 1 {
		t.Errorf("progress is %+v; expected acknowledgements that are marked as doubtful", n.peers[0].log.Progress())
	}
}

func TestTokenCarriesOneMessageThroughStrictPeers(t *testing.T) {
	n, stock := newStrictNetwork(t)
	first, second := attachToken(n.signChain(1)[0], stock[0]), attachToken(n.signChain(1)[0], stock[0])
	n.release(n.peers[0], first)
	n.run(time.Second)
	n.release(n.peers[0], second)
	n.run(3 * time.Second)
	n.assertLogs(n.peers[1:], first)
	if n.countEvents(counter.TokenInvalid) == 0 || len(n.peers[1].ScreenReleases(n.now.Local, []*message.Message{second, first.WithoutToken()})) > 0 {
		t.Error("the spent token was not counted, or a leaf would release without a valid token")
	}
}

func TestSuccessorOfARefusedMessageDoesNotStallTheLink(t *testing.T) {
	n, stock := newStrictNetwork(t)
	chain := n.signChain(2)
	n.release(n.peers[0], chain[0], attachToken(chain[1], stock[0]))
	n.run(stallTimeout + 2*time.Second)
	n.assertLogs(n.peers[1:])
	if count := n.countEvents(counter.LinkClosedUnresponsive); count > 0 || !n.peers[0].hasSpreadAll() {
		t.Errorf("%d links were closed, and the log is acknowledged up to %d", count, n.peers[0].log.Progress().SpreadEnd)
	}
}

func TestHoldersOutlastTheOnsetOfAFlood(t *testing.T) {
	n := newNetwork(t)
	n.run(3 * time.Second)
	n.release(n.peers[0], n.signChain(1)...)
	n.run(3 * time.Second)
	for range 8 {
		n.release(n.peers[1], n.signChain(500)...)
		n.run(time.Second)
	}
	if n.run(5 * time.Second); n.peers[0].log.End() != 4001 || n.peers[0].RateSpread(0) != inbox.SpreadQuorum {
		t.Errorf("with %d log entries, the spread of the first is %d; expected 4001 and a quorum", n.peers[0].log.End(), n.peers[0].RateSpread(0))
	}
}
