package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
)

// newPushNetwork returns a network that is large enough for pushes, whose links have an allowance.
func newPushNetwork(t *testing.T) *network {
	n := newNetworkOfSize(t, 160)
	n.members.Parameters.Fanout = shape.Fanout{1}
	*n.members = *n.members.SimulateAsLarge(roster.MinAnonymousMemberCount)
	n.run(2 * time.Second)
	return n
}

func (n *network) countHolders() (count int) {
	for _, counted := range n.peers {
		count += min(int(counted.log.End()), 1)
	}
	return count
}

func TestReleaseIsPushedToItsShareOfTheMembers(t *testing.T) {
	n := newPushNetwork(t)
	messages, expectedCount := n.signSingles(1), len(n.peers)/pushShareDivisor
	n.release(n.peers[10], messages...)
	n.run(3 * stepDuration) // The first pull takes four steps.
	if count := n.countHolders(); count < expectedCount*3/4 {
		t.Errorf("%d peers have the message after two hops; expected about %d", count, expectedCount)
	}
	n.run(2 * time.Second)
	n.assertLogs(n.peers, messages...)
	if count := n.countEvents(counter.MessagePushed); count != uint64(expectedCount) || n.countEvents(counter.LinkClosedProtocolError) > 0 {
		t.Errorf("%d pushes and %d protocol errors; expected %d and 0", count, n.countEvents(counter.LinkClosedProtocolError), expectedCount)
	}
	if slices.ContainsFunc(n.peers, func(checked *peer) bool { return len(checked.wants) > 0 }) {
		t.Error("a want remains")
	}
}

func TestNeighborCausesBoundedPushes(t *testing.T) {
	n := newPushNetwork(t)
	target, pushedCount := n.peers[10], 0
	id := n.openScriptedLink(target)
	liar := target.findLink(id)
	push := func(body *message.Message) {
		target.HandleFrame(n.now, id, &wire.Frame{Pushes: []wire.Push{{Body: body, ForwardCount: roster.MaxMemberCount}}})
	}
	const secondCount = 6
	for range secondCount {
		for n.run(time.Second); liar.pushes.receivedCount < liar.announcer.lastStatus.PushLimit; pushedCount++ {
			push(n.signSingles(1)[0])
		}
	}
	// A limit that the neighbor has been sent stays valid, so the allowance can be overdrawn by that.
	causedCount, maxCount := pushedCount+int(target.Counters[counter.MessagePushed]), secondCount*pushAllowanceRate+wire.MaxPushCount
	if pushedCount == 0 || causedCount == pushedCount || causedCount > maxCount {
		t.Errorf("the neighbor sent %d pushes and caused %d; expected some forwarding and at most %d", pushedCount, causedCount, maxCount)
	}
	if push(n.signSingles(1)[0]); target.findLink(id) != nil {
		t.Error("a push beyond the limit left the link up")
	}
}

func TestNodeThatChoosesItsDownloadsGrantsNoPushes(t *testing.T) {
	for name, restrict := range map[string]func(*peer){
		"unrestricted":    func(*peer) {},
		"download budget": func(target *peer) { target.Inbox.Budget.Rate = 1 << 20 },
		"backlog":         func(target *peer) { target.isBacklogged = true },
	} {
		n := newNetwork(t)
		target := n.peers[0]
		neighbor := target.findLink(n.openScriptedLink(target))
		restrict(target)
		target.renewAllowances(n.now.Local)
		target.announce(n.now.Local, neighbor)
		if limit := neighbor.pending.Status.PushLimit; (limit > 0) != (name == "unrestricted") {
			t.Errorf("%s: PushLimit is %d", name, limit)
		}
	}
}

func TestPushesYieldToCells(t *testing.T) {
	n := newPushNetwork(t)
	leaf, messages := n.peers[10], n.signSingles(1)
	leaf.Uplink.Spend(n.now.Local, uplink.ClassControl, 4<<20)
	n.release(leaf, messages...)
	n.run(2 * time.Second)
	n.assertLogs(n.peers, messages...)
	if count := n.countEvents(counter.MessagePushed); count > 0 {
		t.Errorf("%d pushes while cells needed the uplink", count)
	}
}
