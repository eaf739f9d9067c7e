package gossip

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/knownbug"
)

type markedLog struct {
	inbox.Log
	catchUpStarts map[message.Fingerprint]inbox.Position
}

func (log markedLog) MarkHistory(fingerprint message.Fingerprint, catchUpStart inbox.Position) {
	log.catchUpStarts[fingerprint] = catchUpStart
}

func TestCatchUpMarksItsHistoryAndNoRecentMessage(t *testing.T) {
	n, history, _ := newLongAbsence(t)
	n.run(historyMargin)
	recent := n.signChain(3)
	n.release(n.peers[1], recent...)
	n.run(historyMargin / 2)
	n.start(0)
	returned := n.peers[0]
	log, catchUpStart := markedLog{returned.log, map[message.Fingerprint]inbox.Position{}}, returned.log.End()
	returned.Log = log
	n.run(3 * time.Second)
	n.assertLoggedBeforeHistory(recent, history)
	if start, isMarked := log.catchUpStarts[history[0].Fingerprint()]; !isMarked || start != catchUpStart {
		t.Errorf("the oldest message is marked: %t, from position %d; expected position %d", isMarked, start, catchUpStart)
	}
	returned.markHistory(recent[2], false)
	for _, delivered := range recent {
		if _, isMarked := log.catchUpStarts[delivered.Fingerprint()]; isMarked {
			t.Errorf("the recent message %d is marked as history", delivered.Sequence())
		}
	}
}

func TestOutageDuringACatchUpStartsAnother(t *testing.T) {
	for name, interrupt := range map[string]func(*network){
		"suspension": func(n *network) {
			n.now = clock.Instant{Local: n.now.Local.Add(time.Minute), Network: n.now.Network.Add(time.Minute)}
		},
		"partition": func(n *network) { n.cutOff(n.peers[0]) },
	} {
		n, _, _ := newLongAbsence(t)
		n.run(historyMargin)
		n.start(0)
		n.run(3 * time.Second)
		returned, end := n.peers[0], n.peers[0].log.End()
		if start := returned.historyMarker.catchUpStart; start >= end {
			t.Fatalf("the catch-up starts at %d; expected a position before %d", start, end)
		}
		interrupt(n)
		n.run(time.Second)
		if start := returned.historyMarker.catchUpStart; start < end {
			t.Errorf("after a %s, the catch-up starts at %d; expected at least %d", name, start, end)
		}
	}
}

func TestBodyFromBeforeASuspensionIsMarkedAsHistory(t *testing.T) {
	n := newNetwork(t)
	resumed, buffered := n.peers[0], n.signChain(1)[0]
	log := markedLog{resumed.log, map[message.Fingerprint]inbox.Position{}}
	resumed.Log = log
	resumed.updateProgress(clock.Instant{Local: n.now.Local.Add(time.Minute), Network: n.now.Network.Add(time.Minute)})
	resumed.markHistory(buffered, true)
	if _, isMarked := log.catchUpStarts[buffered.Fingerprint()]; !isMarked {
		t.Error("a body on a link from before the suspension counts as newer than the history")
	}
}

// liveOfferOrigin is the state of a link that offers a message in its live stream.
type liveOfferOrigin int

const (
	originCaughtUp liveOfferOrigin = iota
	originCatchingUp
	originJustCaughtUp
	originBeforeOutage
)

// isMarkedAfterOffers reports whether a catch-up marks a message that has the live offers beforeBody and afterBody.
func isMarkedAfterOffers(t *testing.T, beforeBody, afterBody []liveOfferOrigin) bool {
	n := newNetwork(t)
	n.start(0) // The neighbors were catching up when the first links were opened.
	n.run(time.Second)
	desk, offered := n.peers[0], n.signChain(1)[0]
	log, key := markedLog{desk.log, map[message.Fingerprint]inbox.Position{}}, desk.Inbox.GetKey(offered.Fingerprint())
	desk.Log, desk.progress.isCatchingUp, desk.historyMarker.startedAt = log, true, 1
	addOffers := func(origins []liveOfferOrigin) {
		for _, origin := range origins {
			neighbor := desk.links[origin]
			if origin == originBeforeOutage {
				neighbor.openedAt = 0
			}
			neighbor.receiver.addMark(0, origin != originJustCaughtUp)
			neighbor.receiver.addMark(0, origin != originCatchingUp)
			run := wire.Run{Stream: wire.StreamLive, First: neighbor.receiver.queues[wire.StreamLive].next, Hour: key.Hour, ShortIDs: []message.ShortID{key.Short}}
			if err := desk.handleRuns(n.now, neighbor, []wire.Run{run}); err != nil {
				t.Fatal(err)
			}
		}
	}
	addOffers(beforeBody)
	if result := desk.receive(n.now, offered, true); result != inbox.ResultDelivered {
		t.Fatalf("the result is %v; expected a delivery", result)
	}
	addOffers(afterBody)
	_, isMarked := log.catchUpStarts[offered.Fingerprint()]
	return isMarked
}

func TestOnlyANewLinkToACaughtUpNeighborPreventsAHistoryMark(t *testing.T) {
	for _, origin := range []liveOfferOrigin{originCatchingUp, originJustCaughtUp, originBeforeOutage} {
		for _, origins := range [][]liveOfferOrigin{{origin}, {origin, originCaughtUp}, {originCaughtUp, origin}} {
			if isMarked, expected := isMarkedAfterOffers(t, origins, nil), len(origins) == 1; isMarked != expected {
				t.Errorf("after offers of the origins %v, the message is marked: %t; expected %t", origins, isMarked, expected)
			}
		}
	}
}

func TestRecentMessageFromANeighborThatCatchesUpIsNoHistory(t *testing.T) {
	var violation error
	if isMarkedAfterOffers(t, []liveOfferOrigin{originCatchingUp}, []liveOfferOrigin{originCaughtUp}) {
		violation = errors.New("a message stays marked as history after a caught-up neighbor has offered it as live")
	}
	knownbug.ExpectFailure(t, "site-outage-buries-newest-tip", violation)
}
