package outbox

import (
	"math"

	"treecast/internal/format/roster"
)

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

// getTaperedBurstSize shrinks a first burst in proportion to the trees that the desk's recent tips have left
// of the limit. More tips then fit into it, and even a lone tree is usually faster than a window.
func (outbox *Outbox) getTaperedBurstSize(e *entry) int {
	size := outbox.conditions.BurstSize
	if !e.isQueued() || !e.Renewal.IsUnsent || outbox.areBurstsRaised() {
		return size
	}
	return max(int(math.Round(float64(size)*(1-e.ArrivalCount/maxUnmergedArrivalCount))), 1)
}

// applyTreeLimit precedes a burst of due. The limit may shorten that, but not to fewer trees than a window has copies.
func (outbox *Outbox) applyTreeLimit(due *entry) {
	if outbox.hasTreeLimit(due) && due.isQueued() && !due.hasOtherEvidence() {
		due.ArrivalCount = max(due.ArrivalCount, float64(outbox.countLinkedTrees())*outbox.getTreeCharge())
	}
	if outbox.hasTreeLimit(due) && outbox.countRemainingTrees(due) < min(outbox.getTaperedBurstSize(due), outbox.Roster.Parameters.GetMaxCopyCount()) {
		due.isAtTreeLimit = true
	}
}
