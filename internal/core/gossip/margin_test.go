package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/wire"
)

func TestHistoryIncludesWhatWasStillSpreadingAtTheStartOfTheAbsence(t *testing.T) {
	n := newNetwork(t)
	returned, early, chain := n.peers[0], n.peers[1], n.signChain(1)
	n.run(time.Minute)
	n.cutOff(early)
	n.release(early, chain...)
	n.run(10 * time.Second)
	n.cutOff(returned)
	early.isCutOff = false
	n.run(2 * time.Minute)
	// Only the neighbor that logged the message before the absence remains.
	for _, late := range n.peers[2:] {
		n.cutOff(late)
	}
	n.start(0)
	n.run(5 * time.Second)
	n.assertLogs(n.peers, chain...)
}

// Neighbors that were absent as well learn of the gap later than the probes prove it.
func TestTimeGapIsRecordedAlthoughTheNeighborsClaimItLate(t *testing.T) {
	n := newNetwork(t)
	returned := n.peers[0]
	n.cutOff(returned)
	n.run(time.Minute)
	n.release(n.peers[1], n.signChain(1)...)
	n.run(time.Minute)
	isClaimWithheld := true
	for _, neighbor := range n.peers[1:] {
		neighbor.log.RetainLast(0)
		neighbor.editFrame = func(frame *wire.Frame) {
			if frame.Range != nil && isClaimWithheld {
				frame.Range.MissedUntil = 0
			}
		}
	}
	n.start(0)
	for range 20 {
		n.probeAll(returned)
	}
	n.run(5 * time.Second)
	isClaimWithheld = false
	n.closeLinks(returned) // each new link begins with the neighbor's claim
	n.run(30 * time.Second)
	if gap, isGap := returned.log.ReadGap(0); !isGap || gap.Until < n.peers[1].log.RemovedUntil() {
		t.Errorf("%d gaps were recorded, first %+v; expected one that covers the removed message",
			returned.Counters[counter.GapRecorded], gap)
	}
}
