package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/memorylog"
)

// rateLimitedLog finishes one lookup of a logged key per sweep.
type rateLimitedLog struct {
	inbox.Log
	now          *clock.Local
	nextLookupAt clock.Local
}

func (log *rateLimitedLog) Find(key message.Key) (inbox.Position, bool, error) {
	position, isLogged, err := log.Log.Find(key)
	if isLogged {
		if *log.now < log.nextLookupAt {
			return 0, false, memorylog.ErrInjected
		}
		log.nextLookupAt = log.now.Add(sweepInterval)
	}
	return position, isLogged, err
}

func TestCatchUpDoesNotWaitForEachLookup(t *testing.T) {
	n := newNetwork(t)
	slow := n.peers[0]
	n.release(slow, n.signChain(2*streamWindow)...)
	n.run(20 * time.Second)
	n.start(0)
	slow.Log = &rateLimitedLog{Log: slow.log, now: &n.now.Local}
	startedAt := n.now.Network
	if n.run(10 * time.Second); slow.log.Progress().CompleteUntil <= startedAt {
		t.Errorf("CompleteUntil has not advanced since the restart, and %d lookups are pending", len(slow.readRetries.uncheckedWants))
	}
}
