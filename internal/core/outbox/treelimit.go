package outbox

import "treecast/internal/format/roster"

// Colluders match the trees that their leaves see with the drops of their first hops. So a one-shot broadcast goes on in
// windows once its trees have spent roster.SingleTipLimits. That is when its Record.ArrivalCount is maxUnmergedArrivalCount.
const maxUnmergedArrivalCount = 4

// hasTreeLimit is false without a merge, where nothing could replace the trees.
func (outbox *Outbox) hasTreeLimit(e *entry) bool {
	return outbox.isAnonymous(e) && e.isOneShot() && outbox.Roster.Parameters.MergeLayer != 0
}

// getLimits falls with the absent relays, because a corrupt monitor raises the colluders' share of the pools by leaving out honest ones.
func (outbox *Outbox) getLimits() roster.SingleTipLimits {
	return outbox.Roster.GetSingleTipLimits(outbox.getAbsentShare())
}

// getTreeCharge returns what a tree adds to Record.ArrivalCount if hasTreeLimit.
func (outbox *Outbox) getTreeCharge() float64 {
	return maxUnmergedArrivalCount / float64(outbox.getLimits().MaxTreeCount)
}

func (outbox *Outbox) countRemainingTrees(e *entry) int {
	const roundingTolerance = 1e-9
	return int((maxUnmergedArrivalCount-e.ArrivalCount)/outbox.getTreeCharge() + roundingTolerance)
}

// applyTreeLimit precedes a burst of due. The limit may shorten that, but not to fewer trees than a window has copies.
func (outbox *Outbox) applyTreeLimit(due *entry) {
	if outbox.hasTreeLimit(due) && due.isQueued() && !due.hasOtherEvidence() {
		due.ArrivalCount = max(due.ArrivalCount, float64(outbox.countLinkedTrees())*outbox.getTreeCharge())
	}
	if outbox.hasTreeLimit(due) && outbox.countRemainingTrees(due) < min(outbox.conditions.BurstSize, outbox.Roster.Parameters.GetMaxCopyCount()) {
		due.isAtTreeLimit = true
	}
}
