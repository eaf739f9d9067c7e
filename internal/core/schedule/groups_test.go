package schedule_test

import (
	"math/rand/v2"
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/rostertest"
)

// measureEdgeLoss returns the share of honest cells that exceed the limit of their edge. The
// members in absence emit trees, as excluded ones do, and one in 20 emits a path probe.
func measureEdgeLoss(members *roster.Roster, absence schedule.Absence) float64 {
	type edge struct {
		layer         int
		parent, child roster.Index
	}
	duties, random, cellCount, lostCount := schedule.New(members), rand.New(rand.NewPCG(1, 1)), 0, 0
	for round := uint64(firstRound); cellCount < 100_000; round++ {
		countByEdge := map[edge]int{}
		for sender := range roster.Index(members.MemberCount()) {
			sampler := duties.NewSampler(random, round, sender, absence)
			var emit func(layer int, parent roster.Index, children []roster.Index)
			emit = func(layer int, parent roster.Index, children []roster.Index) {
				twinCount := members.Parameters.CountTwins(layer)
				for index, child := range children {
					cellCount++
					if countByEdge[edge{layer, parent, child}]++; countByEdge[edge{layer, parent, child}] > duties.GetEdgeLimit(layer) {
						lostCount++
					} else if layer < members.Parameters.Fanout.LayerCount() && index%twinCount == 0 && random.Float64() < getForwardedShare(members, layer) {
						emit(layer+1, child, sampler.SampleChildren(layer+1, child))
					}
				}
			}
			if random.IntN(20) == 0 {
				probe := sampler.SampleChildren(1, sender)[:1]
				sampler.AvoidFirstHop(probe[0])
				emit(1, sender, probe)
			}
			for range members.Parameters.TreesPerRound {
				emit(1, sender, sampler.SampleChildren(1, sender))
			}
		}
	}
	return float64(lostCount) / float64(cellCount)
}

// getForwardedShare returns the share of the cells of layer that neither end nor merge there.
func getForwardedShare(members *roster.Roster, layer int) float64 {
	parameters, memberCount := members.Parameters, members.MemberCount()
	growth := parameters.GetMeanWidth(layer+1, memberCount) / parameters.GetMeanWidth(layer, memberCount)
	if parameters.IsPairLayer(layer + 1) {
		return 1 // Every copy reaches the merge. The limit of the leaves cannot be exceeded.
	}
	return growth / float64(parameters.Fanout.ChildCount(layer))
}

func TestHonestCellsRarelyExceedTheLimitOfAnEdge(t *testing.T) {
	for _, test := range []struct {
		memberCount, relayCount int
		treeCount               uint32
		fanout                  shape.Fanout
	}{
		{4, 4, 1, nil}, {16, 16, 8, nil}, {60, 60, 1, nil}, {60, 6, 1, nil},
		{1000, 1000, 1, nil}, {1000, 1000, 8, nil}, {1000, 100, 1, nil}, {5000, 5000, 1, nil},
		{400, 400, 1, shape.Fanout{20, 1}},
	} {
		members := rostertest.NewNetwork(t, test.memberCount, func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = roster.NewDefaultParameters(test.memberCount)
			if parameters.TreesPerRound = test.treeCount; test.fanout != nil {
				*parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount - 1)
				parameters.Fanout, parameters.BatchSize = test.fanout, 64
			}
			for index := range members {
				members[index].IsRelay = index < test.relayCount
			}
		}).Roster
		for _, absentCount := range []int{0, test.relayCount * 3 / 10} {
			absence := newAbsence(roster.Index(test.memberCount), func(member roster.Index) bool { return int(member) < absentCount })
			loss := measureEdgeLoss(members, absence)
			if t.Logf("%+v with %d absent: %.3f%%", test, absentCount, 100*loss); loss > 0.002 {
				t.Error("expected at most 0.2% of the cells to be lost")
			}
		}
	}
}
