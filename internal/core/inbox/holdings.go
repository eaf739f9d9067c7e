package inbox

import (
	"slices"

	"treecast/internal/format/chain"
)

// maxHeldRangeCount bounds Holdings.Held, so that it fits into an answer to the operator.
const maxHeldRangeCount = 1024

// Holdings tells the operator what a new epoch can keep. A node that has a position's checkpoint
// and message on its disk has that position in Held or in Undecided.
type Holdings struct {
	// Held has the positions whose messages the node can supply.
	Held chain.RangeSet
	// Undecided has the positions that it may yet find on its disk. It ends at chain.MaxPosition while a later head may be there too.
	Undecided chain.Range
}

// GetHoldings returns a result that the caller owns.
func (inbox *Inbox) GetHoldings() Holdings {
	kept := inbox.getKeptRange()
	holdings := Holdings{Held: slices.Clone(inbox.done), Undecided: chain.Range{First: inbox.findUnmatched(), End: kept.End}}
	holdings.Held.Remove(chain.Range{End: kept.First})
	holdings.Held.Remove(chain.Range{First: kept.End, End: chain.MaxPosition})
	if len(holdings.Held) > maxHeldRangeCount {
		holdings.Undecided.First = min(holdings.Undecided.First, holdings.Held[maxHeldRangeCount].First)
		holdings.Held = holdings.Held[:maxHeldRangeCount]
	}
	if inbox.IsRestoring() || inbox.change.epoch != nil {
		holdings.Undecided = allPositions
	}
	return holdings
}

// findUnmatched returns the first position whose stored checkpoint has not been compared with the log, or the head's end.
func (inbox *Inbox) findUnmatched() chain.Position {
	head := inbox.Chain.Head()
	first := inbox.done.FindMissing(max(inbox.slots.historyCursor, head.Floor)).First
	if unstored := inbox.Chain.FindUnstored(first); unstored.Contains(first) {
		first = unstored.End
	}
	for _, s := range inbox.slots.waiting {
		if s.state == slotUnchecked {
			first = min(first, s.position)
		}
	}
	return min(first, head.Listed.End)
}
