package gossip

import (
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Each colluder withdraws its offer just before the timeout, and the next one announces the message at once.
func TestSuccessiveWithdrawalsDelayAMessageOnlyOnce(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	target, sent := n.peers[0], n.signChain(1)
	target.replyLatency = maxRequestTimeout
	for turn := range 3 {
		id := wire.LinkID(1_000_000 + turn)
		target.HandleFrame(n.now, id-1, &wire.Frame{Bodies: []*message.Message{nil}})
		target.HandleLinkUp(n.now.Local, id, roster.Index(20+turn), false)
		target.findLink(id).puller.hasSupplied = true
		for _, frame := range []wire.Frame{greeting, announce(0, target.Inbox.GetKey(sent[0].Fingerprint()).Short)} {
			target.HandleFrame(n.now, id, &frame)
		}
		n.release(n.peers[1], sent...)
		n.run(maxRequestTimeout - 2*sweepInterval)
	}
	n.assertLogs(n.peers, sent...)
}

func TestRepeatedRefusalsDoNotHoldAMessageInStrictMode(t *testing.T) {
	n := newNetworkOfSize(t, 24)
	target, sent := n.peers[0], attachToken(n.signChain(1)[0], n.requireTokens()[0])
	const id = wire.LinkID(1_000_000)
	short := target.Inbox.GetKey(sent.Fingerprint()).Short
	target.HandleLinkUp(n.now.Local, id, 20, false)
	for _, frame := range []wire.Frame{greeting, announce(0, short, short)} {
		target.HandleFrame(n.now, id, &frame)
	}
	n.release(n.peers[1], sent)
	for turn := range uint64(8) {
		n.run(sweepInterval)
		frame := announce(turn+2, short)
		frame.Bodies = make([]*message.Message, len(target.findLink(id).puller.requests))
		target.HandleFrame(n.now, id, &frame)
	}
	n.assertLogs(n.peers, sent)
}
