package relay_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

// Every relay is in both pools and expects 10 cells per batch.
const (
	relayCount    = 4
	nonRelay      = relayCount
	directory     = 3
	treesPerRound = 8
	meanBatchSize = 10
	round         = 1_900_000_000
	leafLayer     = 2
)

// fixture is the relay of member 0. Its local time is the true time.
type fixture struct {
	*relay.Relay
	network    rostertest.Network
	random     *rand.ChaCha8
	now        clock.Local
	clockError time.Duration
	isCutOff   bool
	sent       []sentCell
	releases   []relay.Release
}

type sentCell struct {
	*wire.Cell
	sentAt clock.Network
	to     roster.Index
}

// newFixture returns a relay that has run until the start of round.
func newFixture(t *testing.T) *fixture {
	f := &fixture{random: rand.NewChaCha8([32]byte{})}
	f.network = rostertest.NewNetwork(t, relayCount+1, func(parameters *roster.Parameters, members []roster.Member) {
		parameters.Fanout, parameters.TreesPerRound, parameters.MinPoolSize = shape.Fanout{1, 1}, treesPerRound, relayCount
		parameters.RoundMs, parameters.SlotMs, parameters.GuardMs = 1000, 400, 100
		members[nonRelay].IsRelay, members[directory].IsDirectory = false, true
	})
	f.restart()
	f.now = clock.Local(f.Schedule.GetRoundStart(round)) - 1
	f.runUntil(f.Schedule.GetRoundStart(round))
	return f
}

func (f *fixture) restart() {
	members, output := f.network.Roster, &wire.Output{}
	f.Relay = relay.New(relay.Config{
		Roster: members, Schedule: schedule.New(members), HeaderCipher: onion.NewHeaderCipher(members, f.network.Keys[0].Onion),
		Availability: availability.NewTracker(availability.Config{Roster: members, Output: output}, rand.New(f.random), f.now),
		Random:       f.random, Uplink: uplink.NewBudget(100), Output: output, Counters: &counter.Set{},
		TakeContent:  func(relay.Offer) relay.Content { return relay.Content{} },
		RecordTree:   func(*message.Message) {},
		IsTimeProven: func() bool { return !f.isCutOff },
	})
}

func (f *fixture) getInstant() clock.Instant {
	return clock.Instant{Local: f.now, Network: clock.Network(f.now).Add(f.clockError)}
}

// runUntil ticks now, and whenever that is due up to the true time end.
func (f *fixture) runUntil(end clock.Network) {
	for ; f.now <= clock.Local(end); f.now = f.NextTick(f.getInstant()) {
		f.releases = append(f.releases, f.Tick(f.getInstant(), true)...)
		for _, sent := range f.Output.Take().Packets {
			if sent.Packet.Cell != nil {
				f.sent = append(f.sent, sentCell{sent.Packet.Cell, clock.Network(f.now), sent.To})
			}
		}
	}
	f.now = clock.Local(end)
}

func (f *fixture) getSent(layer uint8) []sentCell {
	return slices.DeleteFunc(slices.Clone(f.sent), func(sent sentCell) bool { return sent.Layer != layer })
}

// buildCell returns the first cell of a path through member 0 to leaf.
func (f *fixture) buildCell(round uint64, leaf roster.Index, content *message.Message) *wire.Cell {
	path := []roster.Index{0, leaf}
	return onion.NewCodec(f.Roster, f.HeaderCipher).BuildTree(f.random, round, 1, content,
		func(layer int, _ roster.Index) []roster.Index { return path[layer-1 : layer] })[0].Packet.Cell
}

func (f *fixture) buildLeafCell(t *testing.T, round uint64, content *message.Message) *wire.Cell {
	peeled, err := onion.NewCodec(f.Roster, f.HeaderCipher).Peel(f.buildCell(round, 0, content))
	if err != nil {
		t.Fatal(err)
	}
	return peeled.Children[0].Packet.Cell
}

// handle passes a cell to the relay and returns the event that it counted.
func (f *fixture) handle(parent roster.Index, cell *wire.Cell) counter.Event {
	*f.Counters = counter.Set{}
	f.HandleCell(f.getInstant(), parent, cell)
	return counter.Event(slices.Index(f.Counters[:], 1))
}

func TestEveryRoundEmitsItsTreesAtItsStart(t *testing.T) {
	f := newFixture(t)
	f.runUntil(f.Schedule.GetRoundStart(round+3) - 1)
	if len(f.sent) != 3*treesPerRound {
		t.Fatalf("emitted %d cells in 3 rounds", len(f.sent))
	}
	for index, sent := range f.sent {
		if slot := f.Schedule.GetSlot(sent.Round, 1); sent.Round != round+uint64(index/treesPerRound) || sent.sentAt < slot.Start || sent.sentAt >= slot.SendEnd {
			t.Errorf("cell %d of round %d left %v after the start of its slot", index, sent.Round, sent.sentAt.Sub(slot.Start))
		}
	}
}

func TestBatchIsHeldUntilItsSlotEndsAndPacedOverTheNext(t *testing.T) {
	f := newFixture(t)
	const cellCount = 24
	for index := range roster.Index(cellCount) {
		f.handle(1+index%relayCount, f.buildCell(round, 1, nil))
	}
	next := f.Schedule.GetSlot(round, leafLayer)
	f.runUntil(next.End)
	forwarded := f.getSent(leafLayer)
	if len(forwarded) != cellCount {
		t.Fatalf("forwarded %d of %d cells", len(forwarded), cellCount)
	}
	if first, last := forwarded[0].sentAt, forwarded[cellCount-1].sentAt; first != next.Start || last == first || last >= next.SendEnd {
		t.Errorf("cells left from %v to %v after the start of the slot", first.Sub(next.Start), last.Sub(next.Start))
	}
}

func TestBatchLeavesAtTheUploadRateWithinLimits(t *testing.T) {
	// The ninth of 24 cells leaves after a third of the 300 ms for sending at the latest.
	const maxInterval = 100 * time.Millisecond
	for mbitPerSecond, groupSize := range map[float64]int{1: 2, 6: 2, 1000: 8} {
		f := newFixture(t)
		f.Uplink = uplink.NewBudget(mbitPerSecond)
		for index := range roster.Index(24) {
			f.handle(1+index%relayCount, f.buildCell(round, 1, nil))
		}
		f.runUntil(f.Schedule.GetSlot(round, leafLayer).End)
		forwarded := f.getSent(leafLayer)
		if forwarded[groupSize-1].sentAt != forwarded[0].sentAt || forwarded[groupSize].sentAt == forwarded[0].sentAt {
			t.Errorf("%v Mbit/s: the first group does not have %d cells", mbitPerSecond, groupSize)
		}
		groupBitCount := 8 * 8 * (wire.Packet{Cell: forwarded[0].Cell}.Size() * 4 / 3)
		expected := map[float64]time.Duration{1: maxInterval, 6: time.Duration(groupBitCount/6) * time.Microsecond, 1000: maxInterval / 3}[mbitPerSecond]
		if interval := forwarded[8].sentAt.Sub(forwarded[0].sentAt); (interval - expected).Abs() > time.Millisecond {
			t.Errorf("%v Mbit/s: groups left %v apart; expected %v", mbitPerSecond, interval, expected)
		}
	}
}

func TestDroppedCellsAreCountedByCause(t *testing.T) {
	f := newFixture(t)
	valid := f.buildCell(round, 1, nil)
	edit := func(change func(cell *wire.Cell)) *wire.Cell {
		cell := f.buildCell(round, 1, nil)
		change(cell)
		return cell
	}
	for _, test := range []struct {
		name     string
		parent   roster.Index
		cell     *wire.Cell
		expected counter.Event
	}{
		{"valid", nonRelay, valid, counter.CellAccepted},
		{"next round", 1, f.buildCell(round+1, 1, nil), counter.CellAccepted},
		{"replay by another parent", 2, valid, counter.CellDroppedReplay},
		{"previous round", 1, f.buildCell(round-1, 1, nil), counter.CellDroppedLate},
		{"last round", 1, edit(func(cell *wire.Cell) { cell.Round = math.MaxUint64 }), counter.CellDroppedEarly},
		{"layer 0", 1, edit(func(cell *wire.Cell) { cell.Layer = 0 }), counter.CellDroppedInvalid},
		{"layer past the leaves", 1, edit(func(cell *wire.Cell) { cell.Layer = leafLayer + 1 }), counter.CellDroppedInvalid},
		{"short header", 1, edit(func(cell *wire.Cell) { cell.Header = cell.Header[:1] }), counter.CellDroppedInvalid},
		{"changed body", 1, edit(func(cell *wire.Cell) { cell.Body[0] ^= 1 }), counter.CellDroppedInvalid},
		{"unsigned content", 1, f.buildLeafCell(t, round, messagetest.NewChannel(keys.NetworkID{}, "a").SignMany(1, 2)[1]), counter.CellDroppedInvalid},
		{"parent is not a member", 99, f.buildCell(round, 1, nil), counter.CellDroppedMisrouted},
		{"parent is not on duty", nonRelay, f.buildLeafCell(t, round, nil), counter.CellDroppedMisrouted},
		{"child is not on duty", 1, f.buildCell(round, nonRelay, nil), counter.CellDroppedMisrouted},
	} {
		if actual := f.handle(test.parent, test.cell); actual != test.expected {
			t.Errorf("%s: counted event %d; expected %d", test.name, actual, test.expected)
		}
	}
	if f.runUntil(f.Schedule.GetRoundStart(round + 3)); len(f.getSent(leafLayer)) != 2 {
		t.Errorf("forwarded %d cells; expected the 2 accepted ones", len(f.getSent(leafLayer)))
	}
}

func TestOneParentCannotFillABatch(t *testing.T) {
	f := newFixture(t)
	for range treesPerRound + 1 { // with a path probe
		f.handle(1, f.buildCell(round, 1, nil))
	}
	if f.handle(1, f.buildCell(round, 1, nil)) != counter.CellDroppedOverLimit || f.handle(2, f.buildCell(round, 1, nil)) != counter.CellAccepted {
		t.Error("expected the limit to apply to the first parent alone")
	}
}

func TestReplayAfterARestartIsNotForwardedEvenIfTheClockIsBehind(t *testing.T) {
	f := newFixture(t)
	cell, slot := f.buildCell(round, 1, nil), f.Schedule.GetSlot(round, 1)
	f.handle(1, cell)
	f.runUntil(slot.End)
	f.restart()
	f.clockError = -slot.End.Sub(slot.Start) / 2
	f.runUntil(slot.End)
	f.handle(1, cell)
	if f.runUntil(f.Schedule.GetRoundStart(round + 2)); len(f.getSent(leafLayer)) != 1 {
		t.Errorf("the cell was forwarded %d times", len(f.getSent(leafLayer)))
	}
}

func TestCutOffRelayForwardsNoReplayAfterALargeBackwardStep(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t)
		cell, stepTime := f.buildCell(round, 1, nil), f.Schedule.GetRoundStart(round+120)
		f.handle(1, cell)
		if f.runUntil(stepTime); isRestarted {
			f.restart()
		}
		f.isCutOff, f.clockError = true, f.Schedule.GetRoundStart(round).Sub(stepTime)
		f.runUntil(stepTime)
		f.handle(1, cell)
		if f.runUntil(stepTime.Add(2 * time.Second)); len(f.getSent(leafLayer)) != 1 {
			t.Errorf("with isRestarted = %t, the cell was forwarded %d times; expected 1", isRestarted, len(f.getSent(leafLayer)))
		}
		f.isCutOff, f.clockError = false, 0
		f.runUntil(f.Schedule.GetRoundStart(round + 124))
		if event := f.handle(1, f.buildCell(round+124, 1, nil)); event != counter.CellAccepted {
			t.Errorf("with isRestarted = %t, a cell after the relay's return counted event %d; expected its acceptance", isRestarted, event)
		}
	}
}

func TestSmallBackwardStepRepeatsNoRoundAndALargeOneDoesNotStall(t *testing.T) {
	for step, expectedRoundCount := range map[time.Duration]int{-3 * time.Second: 3, -time.Hour: 6} {
		f := newFixture(t)
		f.runUntil(f.Schedule.GetSlot(round, 1).End)
		f.clockError = step
		f.runUntil(f.Schedule.GetSlot(round+5, 1).End)
		if len(f.sent) != expectedRoundCount*treesPerRound {
			t.Errorf("with a step of %v, emitted %d cells; expected %d rounds", step, len(f.sent), expectedRoundCount)
		}
	}
}

func TestPausedRelaySendsNothingLate(t *testing.T) {
	f := newFixture(t)
	f.handle(1, f.buildCell(round, 1, nil))
	resumedAt := f.Schedule.GetSlot(round+5, 1).End
	f.sent, f.now = nil, clock.Local(resumedAt)
	if f.runUntil(resumedAt); len(f.sent) != 0 || f.Counters[counter.CellDroppedUnsent] != 1 {
		t.Errorf("sent %d cells and dropped %d", len(f.sent), f.Counters[counter.CellDroppedUnsent])
	}
}

func TestLeafReleasesMessagesButNotCoverWhenItsSlotEnds(t *testing.T) {
	f := newFixture(t)
	content, end := messagetest.NewChannel(f.Roster.NetworkID(), "a").Sign(1, "tip"), f.Schedule.GetSlot(round, leafLayer).End
	f.handle(1, f.buildLeafCell(t, round, content))
	f.handle(1, f.buildLeafCell(t, round, nil))
	if f.runUntil(end - 1); len(f.releases) != 0 {
		t.Fatal("released before the end of the slot")
	}
	f.runUntil(end)
	if len(f.releases) != 1 || f.releases[0].CellCount != 2 || len(f.releases[0].Messages) != 1 || f.releases[0].Messages[0].ID() != content.ID() {
		t.Errorf("released %+v", f.releases)
	}
}

func TestHopSuccessFollowsHowFullBatchesAre(t *testing.T) {
	f := newFixture(t)
	if _, hasEstimate := f.GetHopSuccess(); hasEstimate {
		t.Error("there is an estimate before the first duty")
	}
	current := uint64(round)
	for _, cellCount := range []int{meanBatchSize, 6} {
		for end := current + 30; current < end; current++ {
			for range cellCount {
				f.handle(1, f.buildLeafCell(t, current, nil))
			}
			f.runUntil(f.Schedule.GetRoundStart(current + 1))
		}
		if actual, _ := f.GetHopSuccess(); math.Abs(actual-float64(cellCount)/meanBatchSize) > 0.03 {
			t.Errorf("with %d of %d cells per batch, hop success is %v", cellCount, meanBatchSize, actual)
		}
	}
}

func TestBatchThatOverflowsIsCutToItsLimit(t *testing.T) {
	// Layer 1 expects 4 cells here, so it holds 22.
	for cellCount, expectedCount := range map[int]int{22: 22, 23: 22, 39: 22} {
		f := newFixture(t)
		f.network = rostertest.NewNetwork(t, 46, func(parameters *roster.Parameters, members []roster.Member) {
			parameters.Fanout, parameters.TreesPerRound, parameters.MinPoolSize = shape.Fanout{1, 1}, 2, 23
			for index := range members {
				members[index].IsRelay = index < 23 // one group of first hops
			}
		})
		f.restart()
		f.runUntil(f.Schedule.GetRoundStart(round))
		var bodies [][]byte
		for parent := range roster.Index(cellCount) {
			cell := f.buildCell(round, 1, nil)
			f.handle(parent+1, cell)
			peeled, _ := onion.NewCodec(f.Roster, f.HeaderCipher).Peel(cell)
			bodies = append(bodies, peeled.Children[0].Packet.Cell.Body)
		}
		if f.runUntil(f.Schedule.GetRoundStart(round + 2)); len(f.getSent(leafLayer)) != expectedCount {
			t.Errorf("forwarded %d of %d cells; expected %d", len(f.getSent(leafLayer)), cellCount, expectedCount)
		}
		// A flood that comes first must not displace all later cells.
		isAmongLast := func(sent sentCell) bool {
			return slices.ContainsFunc(bodies[cellCount-10:], func(body []byte) bool { return slices.Equal(body, sent.Body) })
		}
		if !slices.ContainsFunc(f.getSent(leafLayer), isAmongLast) {
			t.Errorf("none of the last 10 of %d cells was forwarded", cellCount)
		}
	}
}

func TestOnlyTheDirectoryCanOrderAProbeAndOnlyOnePerRound(t *testing.T) {
	for name, test := range map[string]struct {
		from          roster.Index
		order         wire.PathOrder
		expectedCount uint64
	}{
		"valid":           {directory, wire.PathOrder{Round: round + 1, Path: []roster.Index{1, 2}}, 1},
		"another member":  {1, wire.PathOrder{Round: round + 1, Path: []roster.Index{1, 2}}, 0},
		"past round":      {directory, wire.PathOrder{Round: round, Path: []roster.Index{1, 2}}, 0},
		"short path":      {directory, wire.PathOrder{Round: round + 1, Path: []roster.Index{1}}, 0},
		"unknown relay":   {directory, wire.PathOrder{Round: round + 1, Path: []roster.Index{1, 99}}, 0},
		"through its own": {directory, wire.PathOrder{Round: round + 1, Path: []roster.Index{1, 0}}, 0},
	} {
		f := newFixture(t)
		for range 3 {
			f.HandlePathOrder(f.getInstant().Network, test.from, &test.order)
		}
		if f.runUntil(f.Schedule.GetRoundStart(round + 3)); f.Counters[counter.PathProbeEmitted] != test.expectedCount {
			t.Errorf("%s: emitted %d probes; expected %d", name, f.Counters[counter.PathProbeEmitted], test.expectedCount)
		}
	}
}

func TestOnlyADirectoryGetsTheReportsThatItRequests(t *testing.T) {
	f := newFixture(t)
	f.Availability.Epoch = chaintest.NewTerm(f.network.Operator, nil, 2).Epoch
	for _, requester := range []roster.Index{1, 2, 2} {
		f.HandlePathOrder(f.getInstant().Network, requester, &wire.PathOrder{Round: round})
	}
	var countsByReceiver [relayCount]int
	for ; f.now <= clock.Local(f.Schedule.GetRoundStart(round+3)); f.now = f.NextTick(f.getInstant()) {
		f.Tick(f.getInstant(), true)
		for _, sent := range f.Output.Take().Packets {
			if sent.Packet.Heartbeat != nil {
				countsByReceiver[sent.To]++
			}
		}
	}
	if countsByReceiver[1] != 0 || countsByReceiver[2] != leafLayer {
		t.Errorf("the reports by receiver are %v; expected none for member 1, and one per layer for member 2", countsByReceiver)
	}
}
