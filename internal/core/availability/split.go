package availability

import (
	"math/bits"
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// A corrupt directory can release a bitmap so that only some nodes have it when a round
// starts, and a route then shows on which side of that split its sender was. No rule for
// late bitmaps prevents this, because the directory can aim at the rule's own deadline.
// But it cannot hide a split: the bitmap reaches every node within maxSpreadDuration of
// the first, so each one gets it around the start of that round (journal/bitmap-timing.md).
const (
	// Every node has a bitmap maxSpreadDuration after this one, and some node lacks it
	// until minSpreadDuration after.
	minSpreadDuration = 500 * time.Millisecond
	maxSpreadDuration = 1500 * time.Millisecond
	// ReviewDelay is the time after the start of a round at which ListSplits is complete.
	ReviewDelay = 2 * maxSpreadDuration
	// historyDuration keeps what ListSplits needs, with a second to spare.
	historyDuration = ReviewDelay + time.Second
	// minLateCount of the last 16 bitmaps are more than a start or an outage explains.
	minLateCount = 6
)

// Split says that, with some probability, some nodes used Bitmap in a round and others
// Common, which is nil if they had none.
type Split struct {
	Common, Bitmap *Bitmap
	Probability    float64
}

// ListSplits returns the splits of the round that began at start. isComplete is false if
// this node has discarded bitmaps since shortly before, because they conflicted or were too many.
func (tracker *Tracker) ListSplits(start clock.Network) (splits []Split, isComplete bool) {
	var common *Bitmap
	commonIndex := tracker.findCommon(start)
	if commonIndex >= 0 && isAlive(start, tracker.held[commonIndex].Serial()) {
		common = tracker.held[commonIndex].Bitmap
	}
	for _, held := range tracker.held[commonIndex+1:] {
		if held.GetActivation() <= start && isAlive(start, held.Serial()) {
			splits = append(splits, Split{common, held.Bitmap, held.getSplitProbability(start)})
		}
	}
	return splits, tracker.incompleteUntil == 0 || start.Sub(tracker.incompleteUntil) >= maxSpreadDuration
}

// findCommon returns the index of the newest bitmap that was in effect at every node at a time, or -1.
func (tracker *Tracker) findCommon(at clock.Network) int {
	for index, held := range slices.Backward(tracker.held) {
		if held.GetActivation() <= at && held.getSplitProbability(at) == 0 {
			return index
		}
	}
	return -1
}

// getSplitProbability rises gradually, so that a neighbor that is a little faster than the
// others changes little in what this node does.
func (held heldBitmap) getSplitProbability(at clock.Network) float64 {
	if held.isBaseline || held.wasQueued && held.arrivedAt <= at {
		return 0
	}
	return min(max(float64(maxSpreadDuration-at.Sub(held.arrivedAt))/float64(maxSpreadDuration-minSpreadDuration), 0), 1)
}

func (tracker *Tracker) wasPaused(now clock.Network) bool {
	return tracker.runningAt != 0 && now.Sub(tracker.runningAt) > maxSpreadDuration
}

func (tracker *Tracker) recordArrival(added heldBitmap) {
	// A former monitor's bitmaps must not count against its successor.
	signer := tracker.held[len(tracker.held)-1].Signer()
	if added.Signer() != signer {
		return
	}
	if signer != tracker.arrivalSigner {
		tracker.arrivalSigner, tracker.lateArrivals = signer, 0
	}
	if tracker.lateArrivals <<= 1; added.getSplitProbability(added.GetActivation()) > 0 {
		tracker.lateArrivals |= 1
	}
	if tracker.IsOftenLate() {
		tracker.lateMonitor = &signer
	}
}

// IsOftenLate reports whether many recent bitmaps arrived too late to rule out a split.
func (tracker *Tracker) IsOftenLate() bool {
	return bits.OnesCount16(tracker.lateArrivals) >= minLateCount
}
