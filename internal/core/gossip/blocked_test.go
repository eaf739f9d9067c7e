package gossip

import (
	"testing"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

// assertBlockedChannel requires the first entry of each peer's log to be a gap that names the channel of
// blocked, and rules out none of its messages.
func (n *network) assertBlockedChannel(peers []*peer, blocked *message.Message) {
	n.t.Helper()
	for _, checked := range peers {
		if gap, _ := checked.log.ReadGap(0); gap.Tag != blocked.Tag() || gap.IsChannelGap() {
			n.t.Fatalf("the first entry of peer %d is the gap %+v; expected one for the blocked channel", checked.Self, gap)
		}
	}
}

func TestDeclinedOrphanThatTwoNeighborsHaveDeliveredGivesAGap(t *testing.T) {
	n, _, second := newNetworkWithFewHolders(t, 0, false)
	n.run(time.Minute)
	releasedAt := n.now.Network
	n.release(n.peers[8], second)
	if n.run(2 * declineTimeout); !n.peers[0].hasGapAt(releasedAt) {
		t.Fatal("the log has neither the message nor a gap")
	}
	n.assertBlockedChannel(n.peers[:7], second)
}

func TestBlockedOrphanIsDeliveredBeforeItExpires(t *testing.T) {
	n, _, second := newNetworkWithFewHolders(t, 0, false)
	n.release(n.peers[8], second)
	n.run(2 * declineTimeout)
	n.restartAt(n.peers[0].Inbox.GetExpiry(hour).Add(-finalityMargin - time.Minute))
	for _, expectedCount := range []int{0, 1} {
		n.run(50 * time.Second)
		for _, checked := range n.peers[:7] {
			if count := checked.countLogged([]*message.Message{second}); count != expectedCount {
				t.Fatalf("peer %d has delivered %d messages; expected %d", checked.Self, count, expectedCount)
			}
		}
	}
}

func TestOrphanWithoutRoomInTheInboxGivesAGap(t *testing.T) {
	n, _, second := newNetworkWithFewHolders(t, 0, false)
	target := n.peers[0]
	target.editFrame = skipRuns
	n.release(n.peers[8], second)
	// These orphans stay too young to be evicted, and too young for a repair.
	future := n.now
	future.Local = future.Local.Add(time.Hour)
	for _, forged := range n.signChain(2*streamWindow + 1)[1:] {
		target.Inbox.Add(future, forged)
	}
	n.run(2 * deferralDelay)
	n.assertBlockedChannel(n.peers[:1], second)
}

// runPastExpiry restarts the peers just before the messages of hour count as final, and again after they have expired.
func (n *network) runPastExpiry() {
	expiry := n.peers[0].Inbox.GetExpiry(hour)
	for _, startAt := range []clock.Network{expiry.Add(-finalityMargin), expiry.Add(time.Minute)} {
		n.restartAt(startAt)
		n.run(time.Minute)
	}
}

// newBlockedRenewableChannel returns a network of which only the last two peers have delivered the second message.
func newBlockedRenewableChannel(t *testing.T) (n *network, originals, renewed []*message.Message) {
	n = newNetworkOfSize(t, 9)
	originals, renewed = messagetest.NewChannel(n.members.NetworkID(), "a").SignVersions(hour, hour+25, 2)
	n.addTimeGap(n.peers[:7])
	for _, holder := range n.peers[7:] {
		holder.log.AppendMessage(originals[1], n.now.Network)
	}
	return n, originals, renewed
}

// The two holders lie, and the sender has deferred the first message.
func TestTwoNeighborsCannotRuleOutAPredecessorThatIsRenewedLater(t *testing.T) {
	n, _, renewed := newBlockedRenewableChannel(t)
	n.runPastExpiry()
	n.release(n.peers[0], renewed...)
	if n.run(5 * time.Second); n.peers[1].countLogged(renewed) < len(renewed) {
		t.Error("the renewed messages were not delivered")
	}
}

// runPastRenewals advances network time, without a restart, until every version of the messages of hour has expired.
func (n *network) runPastRenewals() {
	n.now.Network = n.peers[0].Inbox.GetExpiry(hour + n.peers[0].Inbox.GetRenewalSpan())
	n.run(time.Minute)
}
