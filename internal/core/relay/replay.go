package relay

import (
	"encoding/binary"
	"slices"

	"treecast/internal/format/onion"
)

// replayHistoryCapacity takes 4 MB, and holds about 10 hours of a relay's cells with the default trees.
const replayHistoryCapacity = 1 << 19

// replayHistory recognizes the cells that this process accepted before it returned to earlier rounds.
// A header is valid in one round only, so no other cell needs a lookup.
type replayHistory struct {
	// latest is a ring buffer, whose oldest entry is at nextIndex once it is full.
	latest    []uint64
	nextIndex int
	// beforeStep is a sorted copy of latest, from the last return to earlier rounds.
	beforeStep []uint64
}

func (history *replayHistory) addHeader(id onion.HeaderID) {
	prefix := binary.BigEndian.Uint64(id[:])
	if len(history.latest) < replayHistoryCapacity {
		history.latest = append(history.latest, prefix)
		return
	}
	history.latest[history.nextIndex] = prefix
	history.nextIndex = (history.nextIndex + 1) % replayHistoryCapacity
}

func (history *replayHistory) recordBackwardStep() {
	history.beforeStep = slices.Clone(history.latest)
	slices.Sort(history.beforeStep)
}

func (history *replayHistory) isReplay(id onion.HeaderID) bool {
	_, isKnown := slices.BinarySearch(history.beforeStep, binary.BigEndian.Uint64(id[:]))
	return isKnown
}
