package estimator

import (
	"math"
	"slices"

	"treecast/internal/format/roster"
)

// Colluding parents can omit one twin of an honest pair of leaves. If only the other twin then releases the tip, colluders
// had every copy that arrived, so few did. That favors the senders whose root cells were dropped.

// falseMarkShare is the weight of a cell without a mark in explaining a marked release, as when the other twin's release was lost.
const falseMarkShare = 0.02

// isReleaseMarked reports whether one leaf of evidence has released the message, and its running twin has not.
func (g *flowGraph) isReleaseMarked(evidence *leafEvidence) bool {
	releasers := slices.DeleteFunc(slices.Clone(evidence.announcers), func(leaf roster.Index) bool { return evidence.getBin(leaf) > 0 })
	if len(releasers) != 1 || g.mergeLayer != g.fanout.LayerCount() {
		return false
	}
	position, _ := g.getLeafLayer().findPosition(releasers[0])
	return !slices.ContainsFunc(g.getLeafLayer().listTwins(position), func(twin roster.Index) bool { return g.getKind(twin) != positionRunning })
}

// listMarkShares returns, by the number of copies that arrive, the probability that all of their parents collude.
func (g *flowGraph) listMarkShares() (shares countTable) {
	for count := 1; count <= maxCopyCount; count++ {
		shares[count] = float32(math.Pow(g.layers[g.mergeLayer-1].colluderShare, float64(count)))
	}
	return shares
}

func (a *analysis) addTwinMarks(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		if traced.isMarked {
			a.addLikelihoods(total, traced.round, a.outcomesByRound[traced.round].marks, 0)
		}
	}
}
