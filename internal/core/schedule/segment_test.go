package schedule_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/rostertest"
)

// newMixedNetwork returns a network with the trees of a large one, whose first outboundCount members are outbound relays.
func newMixedNetwork(t *testing.T, memberCount, outboundCount int) rostertest.Network {
	return rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, members []roster.Member) {
		if memberCount < roster.MinAnonymousMemberCount {
			*parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
			parameters.MergeLayer, parameters.ThinningLayer = 0, 0
		}
		rostertest.MakeOutbound(members[:outboundCount])
	})
}

func TestEveryEdgeHasAPublicEndAndAListedParent(t *testing.T) {
	propertytest.Check(t, func(property *rapid.T) {
		memberCount := rapid.IntRange(roster.MinRelayCount, 40).Draw(property, "memberCount")
		members := newMixedNetwork(t, memberCount, rapid.IntRange(0, memberCount-roster.MinRelayCount).Draw(property, "outboundCount")).Roster
		checkEdges(property, schedule.New(members), rapid.Uint64().Draw(property, "round"), 1)
	})
	for _, outboundCount := range []int{1, 1200, 1680, 2900} {
		checkEdges(t, schedule.New(newMixedNetwork(t, 3000, outboundCount).Roster), firstRound, 97)
	}
}

// checkEdges checks the parents of every stride-th member.
func checkEdges(t rapid.TB, duties *schedule.Schedule, round uint64, stride roster.Index) {
	members, parentsByChild := duties.Roster(), map[roster.Index][]roster.Index{}
	var previousPool []roster.Index
	for layer := 1; layer <= members.Parameters.Fanout.LayerCount(); layer++ {
		pool, onDutyCount := listPool(duties, round, layer), 0
		for member := range roster.Index(members.MemberCount()) {
			if duties.IsOnDuty(member, round, layer) {
				onDutyCount++
			}
		}
		for _, child := range pool {
			if onDutyCount != len(pool) || !duties.IsOnDuty(child, round, layer) || members.IsOutboundRelay(child) && !members.Parameters.IsOutboundLayer(layer) {
				t.Fatalf("layer %d has relay %d in a pool of %d, and %d relays are on duty", layer, child, len(pool), onDutyCount)
			}
			for _, parent := range previousPool {
				if child%stride == 0 && duties.HasEdge(round, layer, parent, child) {
					parentsByChild[child] = append(parentsByChild[child], parent)
				}
			}
		}
		previousPool = pool
	}
	for child := roster.Index(0); members.Contains(child); child += stride {
		parents := duties.ListParents(round, child)
		if !slices.Equal(parents, parentsByChild[child]) || members.IsOutboundRelay(child) && slices.ContainsFunc(parents, members.IsOutboundRelay) {
			t.Fatalf("relay %d lists the parents %v; expected %v, and only public ones for an outbound relay", child, parents, parentsByChild[child])
		}
	}
}

func TestRelaysOfOneClassHaveEvenDuties(t *testing.T) {
	for _, outboundCount := range []int{0, 1200, 1680} {
		members := newMixedNetwork(t, 3000, outboundCount).Roster
		duties, dutyCounts := schedule.New(members), make([]int, members.MemberCount())
		for layer := 1; layer <= members.Parameters.Fanout.LayerCount(); layer++ {
			for _, member := range listPool(duties, firstRound, layer) {
				dutyCounts[member]++
			}
		}
		if public := dutyCounts[outboundCount:]; slices.Max(public)-slices.Min(public) > 1 {
			t.Errorf("%d outbound relays: public ones have %d to %d duties", outboundCount, slices.Min(public), slices.Max(public))
		}
		if outbound := dutyCounts[:outboundCount]; outboundCount > 0 && slices.Max(outbound)-slices.Min(outbound) > 1 {
			t.Errorf("%d outbound relays have %d to %d duties", outboundCount, slices.Min(outbound), slices.Max(outbound))
		}
	}
}

func TestPoolsLastForOneEpoch(t *testing.T) {
	const epochStart = 7 * schedule.EpochRoundCount
	duties := schedule.New(newMixedNetwork(t, 1000, 400).Roster)
	for layer := 1; layer <= 2; layer++ {
		pool := listPool(duties, epochStart, layer)
		if !slices.Equal(pool, listPool(duties, epochStart+schedule.EpochRoundCount-1, layer)) || slices.Equal(pool, listPool(duties, epochStart+schedule.EpochRoundCount, layer)) {
			t.Errorf("the pool of layer %d does not change exactly with the epoch", layer)
		}
	}
}

func TestColludersThatAreTheOnlyOutboundRelaysFillNoGroup(t *testing.T) {
	members := newMixedNetwork(t, 3000, 600).Roster
	duties := schedule.New(members)
	for layer := 2; layer <= members.Parameters.Fanout.LayerCount(); layer++ {
		group, _ := duties.GetChildGroup(firstRound, layer, duties.GetPoolMember(firstRound, layer-1, 0))
		outboundCount := 0
		for index := range group.Size {
			if members.IsOutboundRelay(duties.GetPoolMember(firstRound, layer, group.GetOffset(index))) {
				outboundCount++
			}
		}
		expected := members.GetRelayMix().ComputeSegmentShare(members.Parameters.IsOutboundLayer(layer), roster.RelayMix{Outbound: 600}) * float64(group.Size)
		if math.Abs(float64(outboundCount)-expected) > 1 {
			t.Errorf("a group of %d in layer %d has %d outbound relays; expected %.1f", group.Size, layer, outboundCount, expected)
		}
	}
}

func TestSendersSkipColludersThatAreAllInOneClass(t *testing.T) {
	members := newMixedNetwork(t, 3000, 1200).Roster
	duties := schedule.New(members)
	absence := newAbsence(3000, func(member roster.Index) bool { return member >= 2400 || member%8 == 0 })
	for layer := 1; layer <= 2; layer++ {
		pool := listPool(duties, firstRound, layer)
		expected := float64(len(slices.DeleteFunc(slices.Clone(pool), absence.Contains))) / float64(len(pool))
		if share := duties.GetEligibleShare(firstRound, layer, schedule.Group{Size: len(pool)}, absence); math.Abs(share-expected) > 1e-9 {
			t.Errorf("layer %d has the eligible share %.3f; expected %.3f", layer, share, expected)
		}
	}
}

func TestMostGatewaysSurviveAnUpdate(t *testing.T) {
	network := newMixedNetwork(t, 400, 200)
	next := rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[200].IsRevoked = true
		added := members[201]
		added.Keys.Identity[0]++
		return append(members, added)
	})
	keptCount, countByGateway := 0, map[roster.Index]int{}
	for relay := range roster.Index(200) {
		gateways := schedule.ListGateways(next, relay)
		if len(slices.Compact(slices.Sorted(slices.Values(gateways)))) != schedule.GatewayCount {
			t.Fatalf("relay %d has the gateways %v", relay, gateways)
		}
		for _, gateway := range gateways {
			if countByGateway[gateway]++; !next.IsPublicRelay(gateway) || countByGateway[gateway] > 15 {
				t.Fatalf("member %d is not public, or is the gateway of too many relays", gateway)
			}
			if slices.Contains(schedule.ListGateways(network.Roster, relay), gateway) {
				keptCount++
			}
		}
	}
	if keptCount < 970 {
		t.Errorf("%d of 1,000 gateways have stayed; expected about 990", keptCount)
	}
}

// countCellPeers returns the members to which member may send cells, and the relays that may send it any, in the rounds from first to last.
func countCellPeers(duties *schedule.Schedule, member roster.Index, first, last uint64) int {
	peers := map[roster.Index]bool{}
	for round := first; round <= last; round++ {
		if round != first && duties.GetFirstHopPeriod(round) == duties.GetFirstHopPeriod(round-1) {
			continue
		}
		for _, parent := range duties.ListParents(round, member) {
			peers[parent] = true
		}
		for layer := 1; layer <= duties.Roster().Parameters.Fanout.LayerCount(); layer++ {
			group, maySend := duties.GetChildGroup(round, layer, member)
			for index := 0; maySend && index < group.Size; index++ {
				peers[duties.GetPoolMember(round, layer, group.GetOffset(index))] = true
			}
		}
	}
	return len(peers)
}

func TestOutboundRelayFitsIntoASmallNATTable(t *testing.T) {
	const memberCount, epochStart = 10_000, 7 * schedule.EpochRoundCount
	for _, outboundCount := range []int{4000, 5600} {
		duties := schedule.New(newMixedNetwork(t, memberCount, outboundCount).Roster)
		// The flows last for 180 s, and open 20 s early. The window includes a change of the epoch.
		roundCount := uint64(200 * time.Second / duties.RoundDuration())
		var counts []int
		for member := range roster.Index(500) {
			counts = append(counts, countCellPeers(duties, member, epochStart-roundCount+1, epochStart))
		}
		if slices.Sort(counts); counts[len(counts)-1] > 600 {
			t.Errorf("with %d outbound relays, one has %d peers for cells; expected at most 600", outboundCount, counts[len(counts)-1])
		}
		t.Logf("%d outbound relays: a median of %d peers, and up to %d", outboundCount, counts[len(counts)/2], counts[len(counts)-1])
	}
}
