package schedule_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/propertytest"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

const firstRound = 1_900_000_000

var fanout = shape.Fanout{2, 1, 2}

// newSchedule returns a schedule in which the first relayCount members are relays,
// with 4 members per failure domain.
func newSchedule(t *testing.T, memberCount, relayCount int, batchSize, minPoolSize uint32) *schedule.Schedule {
	return schedule.New(rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.Fanout, parameters.TreesPerRound, parameters.BatchSize, parameters.MinPoolSize = fanout, 1, batchSize, minPoolSize
		for index := range members {
			members[index].IsRelay, members[index].Domain = index < relayCount, roster.Domain(index/4)
		}
	}).Roster)
}

func listPool(duties *schedule.Schedule, round uint64, layer int) []roster.Index {
	var pool []roster.Index
	for offset := range duties.GetPoolSize(layer) {
		pool = append(pool, duties.GetPoolMember(round, layer, offset))
	}
	return pool
}

func sampleChildren(duties *schedule.Schedule, random *rand.Rand, round uint64, layer int, sender, parent roster.Index) []roster.Index {
	return duties.NewSampler(random, round, sender, nil).SampleChildren(layer, parent)
}

func TestPoolsAndSamplesAreConsistentInSmallNetworks(t *testing.T) {
	propertytest.Check(t, func(property *rapid.T) {
		memberCount := rapid.IntRange(roster.MinRelayCount, 24).Draw(property, "memberCount")
		relayCount := rapid.IntRange(roster.MinRelayCount, memberCount).Draw(property, "relayCount")
		minPoolSize := rapid.Uint32Range(2, 30).Draw(property, "minPoolSize")
		duties := newSchedule(t, memberCount, relayCount, rapid.Uint32Range(1, 64).Draw(property, "batchSize"), minPoolSize)
		round, random := rapid.Uint64().Draw(property, "round"), rand.New(rand.NewPCG(1, 1))
		for layer := 1; layer <= fanout.LayerCount(); layer++ {
			pool := listPool(duties, round, layer)
			var onDuty []roster.Index
			for member := range roster.Index(memberCount + 1) {
				if duties.IsOnDuty(member, round, layer) {
					onDuty = append(onDuty, member)
				}
				if _, maySend := duties.GetChildGroup(round, 1, member); maySend != (int(member) < memberCount) {
					property.Fatalf("the senders are not the members at index %d", member)
				}
			}
			if slices.Sort(pool); !slices.Equal(pool, onDuty) || int(slices.Max(pool)) >= relayCount || len(pool) < min(int(minPoolSize), relayCount) {
				property.Fatalf("layer %d has the pool %v, and %v are on duty", layer, pool, onDuty)
			}
			children := sampleChildren(duties, random, round, layer, pool[0], pool[1])
			if len(children) != fanout.ChildCount(layer-1) || slices.ContainsFunc(children, func(child roster.Index) bool { return !slices.Contains(pool[1:], child) }) {
				property.Fatalf("sender %d drew %v from the pool %v", pool[0], children, pool)
			}
		}
	})
}

func TestLargeNetworkHasDisjointPoolsOfTheBatchSize(t *testing.T) {
	duties := newSchedule(t, 640, 600, 32, 2)
	isOnDuty := map[roster.Index]bool{}
	for layer, expectedSize := range map[int]int{1: 40, 2: 40, 3: 80} {
		if duties.GetPoolSize(layer) != expectedSize || duties.GetMeanBatchSize(layer) != 32 {
			t.Errorf("layer %d has %d relays with %v cells each", layer, duties.GetPoolSize(layer), duties.GetMeanBatchSize(layer))
		}
		for _, member := range listPool(duties, firstRound, layer) {
			isOnDuty[member] = true
		}
	}
	if len(isOnDuty) != 160 {
		t.Errorf("%d relays are on duty; expected 160", len(isOnDuty))
	}
}

func TestChildrenAreUniformAndInDifferentDomains(t *testing.T) {
	const sampleCount = 20_000
	duties, random := newSchedule(t, 41, 40, 1, 2), rand.New(rand.NewPCG(1, 1))
	countByChild := make([]int, 40)
	for range sampleCount {
		children := sampleChildren(duties, random, firstRound, 1, 40, 40)
		if children[0]/4 == children[1]/4 {
			t.Fatalf("siblings %v share a failure domain", children)
		}
		countByChild[children[0]]++
		countByChild[children[1]]++
	}
	if least, most := slices.Min(countByChild), slices.Max(countByChild); least < 870 || most > 1130 {
		t.Errorf("relays were drawn %d to %d times; expected about 1000", least, most)
	}
}

func TestAbsentRelaysAreAvoidedUnlessImplausiblyMany(t *testing.T) {
	duties, random := newSchedule(t, 41, 40, 1, 2), rand.New(rand.NewPCG(1, 1))
	for absentCount, isAvoided := range seedtest.IterateMap(map[roster.Index]bool{8: true, 21: true, 22: false, 40: false}) {
		absence := newAbsence(41, func(member roster.Index) bool { return member < absentCount })
		var children []roster.Index
		for range 200 {
			children = append(children, duties.NewSampler(random, firstRound, 40, absence).SampleChildren(1, 40)...)
		}
		if slices.ContainsFunc(children, absence.Contains) == isAvoided {
			t.Errorf("with %d of 40 relays absent, expected avoidance to be %t", absentCount, isAvoided)
		}
	}
}

func TestAbsenceLimitFollowsTheShareOfRelays(t *testing.T) {
	for _, test := range []struct {
		relayCount, absentCount int
		isAvoided               bool
	}{{2000, 700, true}, {2000, 1100, false}, {1000, 500, true}, {1000, 530, false}} {
		duties := newSchedule(t, 2000, test.relayCount, 1, 2)
		absence := newAbsence(2000, func(member roster.Index) bool { return int(member) < test.absentCount })
		if share := duties.GetEligibleShare(firstRound, 1, schedule.Group{Size: duties.GetPoolSize(1)}, absence); share < 1 != test.isAvoided {
			t.Errorf("%+v: the eligible share is %.2f", test, share)
		}
	}
}

func newAbsence(memberCount roster.Index, isAbsent func(roster.Index) bool) schedule.Absence {
	absence := make(schedule.Absence, (memberCount+7)/8)
	for member := range memberCount {
		if isAbsent(member) {
			absence[member/8] |= 1 << (member % 8)
		}
	}
	return absence
}

func TestEligibleShareIsExactAcrossBitmapsAndEpochs(t *testing.T) {
	duties, random := newSchedule(t, 3000, 2900, 1, 2), rand.New(rand.NewPCG(1, 1))
	for round := uint64(firstRound); round < firstRound+3*schedule.EpochRoundCount; round += 5 {
		absence := newAbsence(2990, func(roster.Index) bool { return random.IntN(5) == 0 })
		eligibleCount, poolSize := 0, duties.GetPoolSize(1)
		for offset := range poolSize {
			if !absence.Contains(duties.GetPoolMember(round, 1, offset)) {
				eligibleCount++
			}
		}
		if actual, expected := duties.GetEligibleShare(round, 1, schedule.Group{Size: poolSize}, absence), float64(eligibleCount)/float64(poolSize); math.Abs(actual-expected) > 1e-9 {
			t.Fatalf("round %d: eligible share is %v; expected %v", round, actual, expected)
		}
	}
}

func TestBitmapThatEmptiesOnePoolRemovesOnlyAPlausibleShare(t *testing.T) {
	duties := newSchedule(t, 3000, 3000, 64, 2)
	absence := newAbsence(3000, func(member roster.Index) bool {
		return member%5 != 0 && duties.IsOnDuty(member, firstRound, 1) || member%10 == 1
	})
	pool := schedule.Group{Size: duties.GetPoolSize(1)}
	if first, second := duties.GetEligibleShare(firstRound, 1, pool, absence), duties.GetEligibleShare(firstRound, 2, pool, absence); first < 0.52 || first > 0.54 || second > 0.95 {
		t.Errorf("eligible shares are %v and %v; expected 0.53, which is 2.5 deviations beyond the fault bound, and 0.9", first, second)
	}
}

func TestSlotsFollowEachOtherAndBranchingLayersGetMoreTime(t *testing.T) {
	timetable := schedule.NewTimetable(roster.Parameters{
		Fanout: shape.Fanout{2, 1, 3}, Scalars: roster.Scalars{RoundMs: 1000, SlotMs: 400, BranchSlotMs: 300, GuardMs: 150},
	})
	at := func(milliseconds uint32) clock.Network { return clock.Network(roster.ToDuration(milliseconds)) }
	for layer, expected := range map[int]schedule.Slot{
		1: {Start: at(5000), SendEnd: at(5250), End: at(5400)},
		2: {Start: at(5400), SendEnd: at(5650), End: at(5800)},
		3: {Start: at(5800), SendEnd: at(6650), End: at(6800)},
	} {
		if actual := timetable.GetSlot(5, layer); actual != expected {
			t.Errorf("layer %d has the slot %+v; expected %+v", layer, actual, expected)
		}
	}
	if timetable.TreeDuration() != 1800*time.Millisecond || timetable.GetRound(at(5000)) != 5 || timetable.GetRound(at(5000)-1) != 4 || timetable.GetRound(-1) != 0 {
		t.Error("expected a tree of 1.8 s, and rounds that include their start")
	}
}

func TestRelaysHaveFewParentsAndTwoHopsReachEverywhere(t *testing.T) {
	duties, random := newSchedule(t, 4000, 4000, 16, 2), rand.New(rand.NewPCG(1, 1))
	parents, layerCount := listPool(duties, firstRound, 1), fanout.LayerCount()
	reached := map[roster.Index]bool{parents[0]: true}
	for layer := 2; layer <= layerCount; layer++ {
		pool, next := listPool(duties, firstRound, layer), map[roster.Index]bool{}
		for _, child := range pool {
			parentCount := 0
			for _, parent := range parents {
				if duties.HasEdge(firstRound, layer, parent, child) {
					parentCount, next[child] = parentCount+1, next[child] || reached[parent]
				}
			}
			if parentCount < 32 || parentCount > 36 {
				t.Fatalf("a relay of layer %d has %d of %d parents; expected about 32", layer, parentCount, len(parents))
			}
			if layer == layerCount && !next[child] {
				t.Fatalf("leaf %d is out of reach of a first hop", child)
			}
		}
		for _, parent := range parents {
			if child := sampleChildren(duties, random, firstRound, layer, 0, parent)[0]; !duties.HasEdge(firstRound, layer, parent, child) {
				t.Fatalf("drew the child %d, to which %d may not send", child, parent)
			}
		}
		parents, reached = pool, next
	}
}

func TestFirstHopsChangeWithinAnEpochAndAreNeverShared(t *testing.T) {
	duties, random := newSchedule(t, 4000, 4000, 16, 2), rand.New(rand.NewPCG(1, 1))
	groups := map[schedule.Group]bool{}
	for round := uint64(firstRound); round < firstRound+500*schedule.EpochRoundCount/4; round += schedule.EpochRoundCount / 4 {
		group, _ := duties.GetChildGroup(round, 1, 7)
		groups[group] = true
		sampler, taken := duties.NewSampler(random, round, 7, nil), duties.GetPoolMember(round, 1, group.Start)
		sampler.AvoidFirstHop(taken)
		if children := sampler.SampleChildren(1, 7); children[0] == children[1] || slices.Contains(children, taken) || !duties.HasEdge(round, 1, 7, children[0]) {
			t.Fatalf("drew %v beside %d; the limit is %d cell per first hop", children, taken, duties.GetEdgeLimit(1))
		}
	}
	if expected := duties.GetPoolSize(1) / 24; len(groups) != expected {
		t.Errorf("the sender used %d groups; expected all %d", len(groups), expected)
	}
}
