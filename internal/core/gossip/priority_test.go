package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// newLongAbsence returns a network whose peer 0 has missed history, one long channel that takes
// over 15 s to download. The channel's last 10 messages have not been released.
func newLongAbsence(t *testing.T) (n *network, history, unreleased []*message.Message) {
	n = newNetwork(t)
	chain := n.signChain(3 * catchUpWindow)
	history, unreleased = chain[:len(chain)-10], chain[len(chain)-10:]
	n.cutOff(n.peers[0])
	n.release(n.peers[1], history...)
	n.run(5 * time.Second)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.2)
	}
	return n, history, unreleased
}

func (p *peer) countLogged(messages []*message.Message) (count int) {
	for _, expected := range messages {
		if _, isLogged := p.log.GetPosition(p.Inbox.GetKey(expected.Fingerprint())); isLogged {
			count++
		}
	}
	return count
}

// assertLoggedBeforeHistory requires peer 0 to have all of expected, and not yet all of history.
func (n *network) assertLoggedBeforeHistory(expected, history []*message.Message) {
	n.t.Helper()
	count, historyCount := n.peers[0].countLogged(expected), n.peers[0].countLogged(history)
	if count < len(expected) || historyCount == len(history) {
		n.t.Fatalf("the log has %d of %d new messages and %d of %d of the history",
			count, len(expected), historyCount, len(history))
	}
}

func TestRecentMessagesDoNotWaitForTheHistory(t *testing.T) {
	n, history, _ := newLongAbsence(t)
	n.run(historyMargin)
	recent := n.signChain(3)
	n.release(n.peers[1], recent...)
	n.run(historyMargin / 2)
	n.start(0)
	n.run(3 * time.Second)
	n.assertLoggedBeforeHistory(recent, history)
}

// Otherwise a quorum of neighbors that claim to have nothing would end the catch-up, and
// later links would skip the history.
func TestHistoryThatWaitsForRecentMessagesHoldsBackTheStoredProgress(t *testing.T) {
	n, history, _ := newLongAbsence(t)
	n.run(2 * historyMargin)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(100)
	}
	for range catchUpWindow {
		n.release(n.peers[1], n.signChain(1)...)
	}
	n.run(5 * time.Second)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.2)
	}
	n.start(0)
	returned := n.peers[0]
	for stepCount := 0; returned.log.End() == 0 && stepCount < 100; stepCount++ {
		n.run(50 * time.Millisecond)
	}
	lag := n.now.Network.Sub(returned.findHistoryLimit(n.now))
	if count := returned.countLogged(history); count > 0 || lag < 2*historyMargin {
		t.Errorf("after the first bodies, %d are of the history and the limit is %v ago; expected 0, and a limit before the history",
			count, lag)
	}
}

func TestNewMessageOfAChannelDoesNotWaitForTheHistory(t *testing.T) {
	n, history, _ := newLongAbsence(t)
	channel := n.signChain(32)
	n.release(n.peers[1], channel[:31]...)
	n.run(2 * historyMargin)
	n.start(0)
	n.run(time.Second)
	n.release(n.peers[1], channel[31])
	n.run(4 * time.Second)
	n.assertLoggedBeforeHistory(channel, history)
}

func TestChannelThatNeedsTheWholeHistoryDelaysNoOther(t *testing.T) {
	n, history, unreleased := newLongAbsence(t)
	n.run(2 * historyMargin)
	n.start(0)
	n.run(time.Second)
	other := n.signChain(streamWindow + 100)
	n.release(n.peers[1], unreleased...)
	n.release(n.peers[1], other...)
	n.run(repairTimeout + 3*time.Second)
	n.assertLoggedBeforeHistory(other, history)

	n.run(time.Minute)
	returned := n.peers[0]
	if returned.log.End() != n.peers[1].log.End() || returned.IsCatchingUp() ||
		n.countEvents(counter.LinkClosedProtocolError) > 0 {
		t.Errorf("the log has %d of %d entries, catching up is %t, and %d links had a protocol error",
			returned.log.End(), n.peers[1].log.End(), returned.IsCatchingUp(),
			n.countEvents(counter.LinkClosedProtocolError))
	}
}

// The scripted neighbor announces an orphan live, and ends the history without its predecessor.
func TestPostponedOrphanIsNoProgress(t *testing.T) {
	n := newNetwork(t)
	target, orphan := n.peers[0], n.signChain(2)[1]
	n.release(target, orphan)
	opening := wire.Frame{Hello: &wire.Hello{}, Range: &wire.Range{First: [wire.StreamCount]uint64{wire.StreamLive: 1}}}
	n.sendScripted(opening, announce(1, target.Inbox.GetKey(orphan.Fingerprint()).Short))
	n.run(repairTimeout + 2*sweepInterval)
	target.HandleFrame(n.now, scriptedLink, &wire.Frame{
		Runs: []wire.Run{{Stream: wire.StreamHistory, First: 1}}, Status: &wire.Status{AnnouncedUntil: n.now.Network},
	})
	n.run(sweepInterval)
	r := &target.findLink(scriptedLink).receiver
	if r.queues[wire.StreamLive].getSettled() != 2 || !r.hasUnsettledHistory() || r.completeUntil != 0 {
		t.Errorf("live is settled to %d, historyEnd is %d, and completeUntil is %d; expected 2, 2 and 0",
			r.queues[wire.StreamLive].getSettled(), r.historyEnd, r.completeUntil)
	}
}

func TestLiveAcknowledgementIsNoEvidenceBeforeTheExtendedHistory(t *testing.T) {
	n := newNetwork(t)
	target := n.peers[0]
	n.sendScripted(greeting)
	n.release(target, n.signChain(3)...)
	n.run(time.Second)
	status := &wire.Status{Settled: [wire.StreamCount]uint64{wire.StreamLive: 3}}
	target.HandleFrame(n.now, scriptedLink, &wire.Frame{HistoryEnd: 2, Status: status})
	if heldEnd := target.findLink(scriptedLink).announcer.getHeldEnd(); heldEnd != 0 {
		t.Errorf("the neighbor counts as holding %d entries; expected 0", heldEnd)
	}
}

// While one message cannot be read, the rest of its channel become orphans, more than the inbox holds.
func TestDelayedMessageDoesNotStopTheHistoryOfALongChannel(t *testing.T) {
	n, history, _ := newLongAbsence(t)
	n.run(2 * historyMargin)
	isDelayed := true
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.3)
		server.editFrame = func(frame *wire.Frame) {
			if index := slices.Index(frame.Bodies, history[0]); index >= 0 && isDelayed {
				frame.Bodies[index] = nil
			}
		}
	}
	n.start(0)
	n.run(8 * time.Second)
	isDelayed = false
	n.run(40 * time.Second)
	returned := n.peers[0]
	if count := returned.countLogged(history); count < len(history) || returned.bodyCount > len(history)*11/10 {
		t.Errorf("the log has %d of %d messages after %d bodies", count, len(history), returned.bodyCount)
	}
}
