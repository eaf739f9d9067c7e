package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/wire"
)

func TestNewMessageOfADeepChannelDoesNotWaitForTheHistory(t *testing.T) {
	n, _, _ := newLongAbsence(t)
	channel := n.signChain(301)
	n.release(n.peers[1], channel[:300]...)
	n.run(2 * historyMargin)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.05)
	}
	n.start(0)
	n.run(time.Second)
	n.release(n.peers[1], channel[300])
	if n.run(30 * time.Second); n.peers[0].countLogged(channel) < len(channel) {
		t.Error("a message with 300 missing predecessors waits for the history of another channel")
	}
}

func TestDeepChannelsFollowLiveTrafficAndShorterChannels(t *testing.T) {
	n, history, unreleased := newLongAbsence(t)
	channel := n.signChain(1010)
	n.release(n.peers[1], channel[:1000]...)
	n.run(2 * historyMargin)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.08)
	}
	for _, liar := range n.peers[4:] {
		liar.editFrame = func(frame *wire.Frame) { frame.ChannelPage, frame.Ancestors = nil, nil }
	}
	n.start(0)
	n.run(time.Second)
	n.release(n.peers[1], unreleased...)
	for _, next := range channel[1000:] {
		live := n.signChain(1)
		n.release(n.peers[1], next, live[0])
		n.run(3 * time.Second)
		n.assertLoggedBeforeHistory(live, history)
	}
	if n.assertLoggedBeforeHistory(channel, history); n.countEvents(counter.LinkClosedProtocolError) > 0 {
		t.Error("a link had a protocol error")
	}
}
