package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

func failAlways() bool { return true }

func TestFailedReadIsNoEvidenceOfSpread(t *testing.T) {
	n := newNetwork(t)
	holder, sent := n.peers[0], n.signChain(1)
	n.cutOff(holder)
	n.release(holder, sent...)
	n.run(2 * time.Minute)
	n.start(0)
	holder.log.SetReadFault(failAlways)
	n.run(5 * time.Second)
	if holder.hasSpreadAll() {
		t.Fatal("SpreadEnd passed an entry that was never announced")
	}
	holder.log.SetReadFault(nil)
	n.run(5 * time.Second)
	n.assertLogs(n.peers, sent...)
	if !holder.hasSpreadAll() {
		t.Fatal("SpreadEnd did not pass the entry after the reads had recovered")
	}
}

func TestFailedLookupsNeitherLoseNorRepeatMessages(t *testing.T) {
	n := newNetwork(t)
	random, sent := rand.New(rand.NewPCG(1, 2)), n.signChain(20)
	for _, faulty := range n.peers {
		faulty.log.SetReadFault(func() bool { return random.IntN(2) == 0 })
	}
	for index, released := range sent {
		n.release(n.peers[index%peerCount], released)
		n.run(200 * time.Millisecond)
	}
	n.run(20 * time.Second)
	n.assertLogs(n.peers, sent...)
	n.start(1) // it is announced what it has already
	n.run(20 * time.Second)
	n.assertLogs(n.peers, sent...)
	if count := n.countEvents(counter.LinkClosedProtocolError); count > 0 || n.peers[1].bodyCount > 0 {
		t.Errorf("%d protocol errors, and the restarted peer downloaded %d bodies", count, n.peers[1].bodyCount)
	}
}

func TestReleaseSurvivesAFailedLookup(t *testing.T) {
	n := newNetwork(t)
	sent := n.signChain(1)
	n.peers[0].log.SetReadFault(failAlways)
	n.release(n.peers[0], sent...)
	n.run(time.Second)
	n.peers[0].log.SetReadFault(nil)
	n.run(2 * time.Second)
	n.assertLogs(n.peers, sent...)
}

func TestQueryIsAnsweredOnlyAfterTheLookupSucceeds(t *testing.T) {
	n := newNetwork(t)
	server, sent := n.peers[0], n.signChain(1)
	n.release(server, sent...)
	n.run(2 * time.Second)
	var answers []wire.Answer
	server.editFrame = func(frame *wire.Frame) { answers, frame.Answers = append(answers, frame.Answers...), nil }
	server.log.SetReadFault(failAlways)
	server.HandleFrame(n.now, server.links[0].id, &wire.Frame{Queries: []message.Fingerprint{sent[0].Fingerprint()}})
	n.run(time.Second)
	server.log.SetReadFault(nil)
	n.run(time.Second)
	if len(answers) != 1 || answers[0].Presence != wire.PresenceLogged {
		t.Errorf("the answers are %v; expected one with PresenceLogged", answers)
	}
}
