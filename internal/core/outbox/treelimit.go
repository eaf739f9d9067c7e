package outbox

// Colluders match the trees that their leaves see with the drops of their first hops. So a one-shot broadcast
// goes on in windows once about maxUnmergedArrivalCount of its trees have arrived. They can bias that estimate, so each
// tree counts for so much that there are at most roster.SingleTipLimits.MaxTreeCount (journal/tree-limit-and-window-bursts.md).
const maxUnmergedArrivalCount = 4

// hasTreeLimit is false without a merge, where nothing could replace the trees.
func (outbox *Outbox) hasTreeLimit(e *entry) bool {
	return outbox.isAnonymous(e) && e.isOneShot() && outbox.Roster.Parameters.MergeLayer != 0
}

// getMinTreeCharge returns the least that a tree adds to Record.ArrivalCount if hasTreeLimit.
func (outbox *Outbox) getMinTreeCharge() float64 {
	return maxUnmergedArrivalCount / float64(outbox.limits.MaxTreeCount)
}

func (outbox *Outbox) countRemainingTrees(e *entry) int {
	const roundingTolerance = 1e-9
	return int((maxUnmergedArrivalCount-e.ArrivalCount)/outbox.getMinTreeCharge() + roundingTolerance)
}

// applyTreeLimit precedes a burst of due. The limit may shorten that, but not to fewer trees than a window has copies.
func (outbox *Outbox) applyTreeLimit(due *entry) {
	if outbox.hasTreeLimit(due) && outbox.countRemainingTrees(due) < min(outbox.conditions.BurstSize, outbox.Roster.Parameters.GetMaxCopyCount()) {
		due.isAtTreeLimit = true
	}
}
