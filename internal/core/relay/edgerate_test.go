package relay_test

import (
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func TestEdgeCarriesLittleMoreThanAnHonestRate(t *testing.T) {
	const roundCount = 45
	for layer, rateFactor := range map[int]float64{1: 1.3, 3: 1.5} {
		f, _ := newProbingFixture(t, layer, func(roster.Index) time.Duration { return 0 })
		first := f.Schedule.GetRound(f.getInstant().Network) + 1
		var parents []roster.Index
		for member := roster.Index(1); f.Roster.Contains(member); member++ {
			if f.Schedule.HasEdge(first, layer, member, 0) {
				parents = append(parents, member)
			}
		}
		// offerCells returns how many of count cells pass the limits, and then fail to open.
		offerCells := func(round uint64, parent roster.Index, count int) (passedCount int) {
			for range count {
				if f.handle(parent, &wire.Cell{Round: round, Layer: uint8(layer)}) == counter.CellDroppedInvalid {
					passedCount++
				}
			}
			return passedCount
		}
		flooder, honest := parents[0], parents[1]
		rate, floodCount, honestCount := f.Schedule.EstimateEdgeRate(first, layer, honest, nil, 0), 0, 0
		for index := range roundCount {
			round := first + uint64(index)
			f.runUntil(f.Schedule.GetRoundStart(round))
			floodCount += offerCells(round, flooder, 10)
			honestCount += offerCells(round, honest, int(float64(index+1)*rate)-int(float64(index)*rate))
		}
		if expected := int(roundCount * rate); honestCount != expected {
			t.Errorf("layer %d: %d cells of an honest parent have passed; expected all %d", layer, honestCount, expected)
		}
		if limit := 6 + rateFactor*roundCount*f.Schedule.EstimateEdgeRate(first, layer, flooder, nil, 0); float64(floodCount) > limit || float64(floodCount) < limit-3 {
			t.Errorf("layer %d: %d cells of a flood have passed; expected nearly %.1f", layer, floodCount, limit)
		}
	}
}
