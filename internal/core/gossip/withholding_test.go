package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// withdrawBodies makes each of suppliers answer every request without a body. The result grows by the supplier of each such answer.
func withdrawBodies(suppliers ...*peer) *[]roster.Index {
	var withdrawals []roster.Index
	for _, supplier := range suppliers {
		supplier.editFrame = func(frame *wire.Frame) {
			clear(frame.Bodies)
			withdrawals = append(withdrawals, slices.Repeat([]roster.Index{supplier.Self}, len(frame.Bodies))...)
		}
	}
	return &withdrawals
}

func TestNeighborThatHasWithheldIsNotAskedFirstForLaterMessages(t *testing.T) {
	n := newNetwork(t)
	colluder, messages := n.peers[1], n.signSingles(40)
	withdrawals := withdrawBodies(colluder)
	for _, released := range messages {
		n.release(colluder, released)
		n.run(announceInterval)
		n.release(n.peers[2], released)
		n.run(announceInterval)
	}
	n.run(time.Second)
	n.assertLogs(n.peers, messages...)
	// Each of the colluder's links gets one request after each penalty, of 2, 4, 8 and 16 s.
	if maxCount := 5 * len(colluder.links); len(*withdrawals) > maxCount {
		t.Errorf("the colluder got %d requests; expected at most %d", len(*withdrawals), maxCount)
	}
}

func TestNeighborsThatHaveFailedAreAskedAgainInTurn(t *testing.T) {
	n := newNetwork(t)
	receiver, suppliers, messages := n.peers[0], n.peers[1:], n.signSingles(1)
	withdrawals := withdrawBodies(suppliers...)
	for _, supplier := range suppliers {
		n.release(supplier, messages...)
	}
	n.run(30 * time.Second)
	if len(*withdrawals) < 3*len(suppliers) {
		t.Fatalf("the receiver asked only %v", *withdrawals)
	}
	for index := len(suppliers); index < len(*withdrawals); index++ {
		if (*withdrawals)[index] != (*withdrawals)[index-len(suppliers)] {
			t.Fatalf("the receiver asked %v; expected each of %d suppliers in turn", *withdrawals, len(suppliers))
		}
	}
	suppliers[0].editFrame = nil
	n.run(time.Duration(len(suppliers)) * (2*minRequestTimeout + 2*sweepInterval))
	n.assertLogs([]*peer{receiver}, messages...)
}

func TestColludersThatStretchTheTimeoutCannotHoldAMessageInTurns(t *testing.T) {
	for honestIndex := 1; honestIndex < peerCount; honestIndex++ {
		n := newNetwork(t)
		receiver, honest, messages := n.peers[0], n.peers[honestIndex], n.signSingles(1)
		n.isChainStopped, receiver.replyLatency = true, maxRequestTimeout
		for _, colluder := range n.peers[1:] {
			if colluder != honest {
				colluder.editFrame = func(frame *wire.Frame) { frame.Bodies = nil }
				n.release(colluder, messages...)
			}
		}
		n.run(announceInterval)
		n.release(honest, messages...)
		n.run(maxRequestTimeout + (peerCount-1)*(minRequestTimeout+sweepInterval))
		n.assertLogs([]*peer{receiver}, messages...)
	}
}

// Honest neighbors repeat the offer of a message that gets no verdict, such as one with a reused token, which the receiver refuses each time.
func TestRepeatedOffersOfAFailingMessageDoNotQueueUp(t *testing.T) {
	n := newNetworkOfSize(t, outboundLinkTarget+2)
	receiver, holders, successor := n.peers[0], n.peers[1:len(n.peers)-1], n.signChain(2)[1]
	withdrawBodies(holders...)
	for _, holder := range holders {
		n.release(holder, successor)
	}
	n.run(time.Minute)
	if len(holders[0].Inbox.ListStalled()) == 0 {
		t.Fatal("the holders repeat no offer")
	}
	for _, neighbor := range receiver.links {
		if age := neighbor.getOfferAge(n.now.Local); age > repeatInterval+announceInterval {
			t.Errorf("the link to peer %d has %d offers, and the oldest has waited for %s", neighbor.peer, len(neighbor.receiver.offers), age)
		}
	}
}

// A sender that lacks its own message at the retry deadline sends it again, which names it to those that have delayed it.
func TestColludersCannotProlongTheRepairOfAPush(t *testing.T) {
	n := newStripedNetwork(t)
	receiver, withheld := n.peers[dialerIndex], n.signSingles(1)[0]
	n.isChainStopped, receiver.replyLatency = true, maxRequestTimeout
	honest := slices.IndexFunc(receiver.links, func(l *link) bool { return l != receiver.stripes[receiver.getStripeIndex(withheld)].parent })
	for index, neighbor := range receiver.links {
		if colluder := n.peers[neighbor.peer]; index != honest {
			colluder.editFrame, colluder.deadline = func(frame *wire.Frame) { frame.Pushes, frame.Bodies = nil, nil }, 0
			n.release(colluder, withheld)
		}
	}
	supplier := n.peers[receiver.links[honest].peer]
	n.release(supplier, withheld)
	n.run(supplier.deadline + 2*sweepInterval)
	n.assertLogs([]*peer{receiver}, withheld)
}
