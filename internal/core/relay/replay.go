package relay

import (
	"encoding/binary"
	"slices"

	"treecast/internal/format/onion"
)

// ReplayHistoryCapacity takes 4 MB, and holds about 4 hours of a relay's cells with the default trees.
const ReplayHistoryCapacity = 1 << 19

// HeaderPrefix is the first 8 bytes of an onion.HeaderID.
type HeaderPrefix uint64

func getHeaderPrefix(id onion.HeaderID) HeaderPrefix {
	return HeaderPrefix(binary.BigEndian.Uint64(id[:]))
}

// RestoreMixedHeaders takes what TakeMixedHeaders has returned in earlier processes, oldest first.
// It must precede the first Tick. Network time may have stepped back since those processes.
func (relay *Relay) RestoreMixedHeaders(prefixes []HeaderPrefix) {
	relay.replays.latest = slices.Clone(prefixes[max(len(prefixes)-ReplayHistoryCapacity, 0):])
	relay.replays.recordBackwardStep()
}

// TakeMixedHeaders returns the cells of the batches that have closed since the last call. They are
// sorted, so that they show neither the order of arrival nor that of departure.
func (relay *Relay) TakeMixedHeaders() []HeaderPrefix {
	prefixes := relay.replays.untaken
	relay.replays.untaken = nil
	slices.Sort(prefixes)
	return prefixes
}

// replayHistory recognizes the cells that this relay accepted before it restarted or returned to earlier rounds.
// A header is valid in one round only, so no other cell needs a lookup.
type replayHistory struct {
	// latest is a ring buffer, whose oldest entry is at nextIndex once it is full.
	latest    []HeaderPrefix
	nextIndex int
	// beforeStep is a sorted copy of latest, from the start or the last return to earlier rounds.
	beforeStep []HeaderPrefix
	// untaken is the next result of TakeMixedHeaders.
	untaken []HeaderPrefix
}

func (history *replayHistory) recordClosedBatch(closed *batch) {
	start := len(history.untaken)
	for id := range closed.indexByHeader {
		history.untaken = append(history.untaken, getHeaderPrefix(id))
	}
	slices.Sort(history.untaken[start:]) // The order decides which of them a full history keeps after a restart.
}

func (history *replayHistory) addHeader(id onion.HeaderID) {
	prefix := getHeaderPrefix(id)
	if len(history.latest) < ReplayHistoryCapacity {
		history.latest = append(history.latest, prefix)
		return
	}
	history.latest[history.nextIndex] = prefix
	history.nextIndex = (history.nextIndex + 1) % ReplayHistoryCapacity
}

func (history *replayHistory) recordBackwardStep() {
	history.beforeStep = slices.Clone(history.latest)
	slices.Sort(history.beforeStep)
}

func (history *replayHistory) isReplay(id onion.HeaderID) bool {
	_, isKnown := slices.BinarySearch(history.beforeStep, getHeaderPrefix(id))
	return isKnown
}
