package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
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

// pendingLookupLog counts the lookups, and finishes none.
type pendingLookupLog struct {
	inbox.Log
	lookupCount int
}

func (log *pendingLookupLog) Find(message.Key) (inbox.Position, bool, error) {
	log.lookupCount++
	return 0, false, memorylog.ErrInjected
}

func TestUnrequestedAncestorsStartFewReadsPerSweep(t *testing.T) {
	n := newNetwork(t)
	slow := n.peers[0]
	log := &pendingLookupLog{Log: slow.log}
	slow.Log = log
	for sweepCount := 1; sweepCount <= 2; sweepCount++ {
		for range 10 {
			slow.HandleFrame(n.now, slow.links[0].id, &wire.Frame{Ancestors: make([]wire.LogEntry, wire.MaxAncestorCount)})
		}
		if n.run(sweepInterval); log.lookupCount != 16*sweepCount {
			t.Fatalf("one link has started %d reads in %d sweeps; expected 16 in each", log.lookupCount, sweepCount)
		}
	}
}
