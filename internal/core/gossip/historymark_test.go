package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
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
