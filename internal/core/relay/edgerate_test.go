package relay_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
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

// Colluders can empty the buckets of an honest relay's edges with few cells in each round. The auditor would take that relay for a dropper.
func TestAuditorGetsTheDigestOfACellThatABucketHasRefused(t *testing.T) {
	const layer, auditor = 3, 2
	f := newFixture(t)
	f.network = rostertest.NewNetwork(t, 400, func(_ *roster.Parameters, members []roster.Member) { members[auditor].IsDirectory = true })
	f.restart()
	parents, buildCell := f.startDuty(layer)
	f.Availability.Epoch = chaintest.NewTerm(f.network.Operator, nil, auditor).Epoch
	parent := parents[slices.IndexFunc(parents, func(member roster.Index) bool { return member != auditor })]
	dutyRound, edgeLimit := buildCell(layer+1).Round, f.Schedule.GetEdgeLimit(layer)
	for range 6 {
		f.runUntil(f.Schedule.GetSlot(dutyRound, layer).Start)
		for range edgeLimit {
			f.handle(parent, &wire.Cell{Round: dutyRound, Layer: layer})
		}
		dutyRound++
	}
	f.runUntil(f.Schedule.GetSlot(dutyRound, layer).Start)
	f.HandlePathOrder(f.getInstant().Network, auditor, &wire.PathOrder{Round: dutyRound})
	codec, acceptedCount := onion.NewCodec(f.Roster, f.HeaderCipher), 0
	builder, sampler := onion.Builder{Codec: codec, Random: f.random, Depth: layer + 1}, f.Schedule.NewSampler(rand.New(f.random), dutyRound, 1, nil)
	var expected, reported []wire.KeyDigest
	for range edgeLimit + 1 {
		cell := builder.BuildSubtree(onion.Duty{Relay: 0, Round: dutyRound, Layer: layer}, nil, sampler.SampleChildren).Packet.Cell
		copied := *cell
		peeled, err := codec.Peel(&copied)
		if err != nil {
			t.Fatal(err)
		}
		if expected = append(expected, peeled.ComputeKeyDigest(0)); f.handle(parent, cell) == counter.CellAccepted {
			acceptedCount++
		}
	}
	forwardedCount, isReported := 0, false
	for ; f.now <= clock.Local(f.Schedule.GetSlot(dutyRound, layer+1).End); f.now = f.NextTick(f.getInstant()) {
		f.Tick(f.getInstant(), true)
		for _, sent := range f.Output.Take().Packets {
			if heartbeat := sent.Packet.Heartbeat; heartbeat != nil && sent.To == auditor && heartbeat.Reports[0].Layer == layer {
				reported, isReported = heartbeat.Reports[0].Digests, true
			} else if cell := sent.Packet.Cell; cell != nil && cell.Layer == layer+1 {
				forwardedCount++
			}
		}
	}
	if !isReported {
		t.Fatal("the auditor got no report")
	}
	if acceptedCount >= edgeLimit || forwardedCount != acceptedCount {
		t.Errorf("%d cells were accepted and %d forwarded; expected as many, and fewer than %d", acceptedCount, forwardedCount, edgeLimit)
	}
	if expected = slices.Sorted(slices.Values(expected[:edgeLimit])); !slices.Equal(reported, expected) {
		t.Errorf("the auditor got the digests %v; expected %v", reported, expected)
	}
}
