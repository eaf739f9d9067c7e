package estimator

import (
	"math"

	"treecast/internal/format/wire"
)

// addTreeRate counts the cells of a channel that were first released in the round of sent. A member starts at most
// one burst per tree, and the roster lists each member's trees per round, so several cells rule out most members.
func (a *analysis) addTreeRate(total scores, sent *broadcast) {
	size := 0
	for earlier := sent; earlier != nil && sent.firstRound != 0; earlier = earlier.predecessor {
		if earlier.firstRound == sent.firstRound {
			size += earlier.PayloadSize
		}
	}
	minTreeRate := int(math.Ceil(float64(size) / wire.CellBodySize / float64(a.Roster.Parameters.TreesPerRound)))
	if minTreeRate < 2 {
		return
	}
	for _, peer := range a.suspects {
		likelihood := outlierShare
		if treeRate := a.Roster.GetTreeRate(peer); treeRate >= minTreeRate {
			likelihood = 1 / float64(treeRate)
		}
		total[peer] += float32(math.Log(likelihood))
	}
}
