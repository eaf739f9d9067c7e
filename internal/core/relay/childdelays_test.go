package relay_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// newProbingFixture returns a default relay that has run for 14 rounds before an epoch and for 14 in it. It is then on duty
// in layer. Its children answer after twice getDelay, or never if that is 0. probeCounts is indexed by member.
func newProbingFixture(t *testing.T, layer int, getDelay func(roster.Index) time.Duration) (f *fixture, probeCounts map[roster.Index]int) {
	f, probeCounts = newFixture(t), map[roster.Index]int{}
	f.network = rostertest.NewNetwork(t, 400, nil)
	duties, first := schedule.New(f.network.Roster), uint64(round/schedule.EpochRoundCount*schedule.EpochRoundCount)
	for !duties.IsOnDuty(0, first, layer) {
		first += schedule.EpochRoundCount
	}
	f.now = clock.Local(duties.GetRoundStart(first - 14))
	f.restart()
	f.Uplink = uplink.NewBudget(20)
	for ; f.now < clock.Local(duties.GetRoundStart(first+14)); f.now = f.NextTick(f.getInstant()) {
		f.Tick(f.getInstant(), true)
		for _, sent := range f.Output.Take().Packets {
			if probe := sent.Packet.Probe; probe != nil && getDelay(sent.To) > 0 {
				f.HandleProbeReply(f.now.Add(2*getDelay(sent.To)), sent.To, &wire.ProbeReply{Nonce: probe.Nonce})
				f.HandleProbeReply(f.now, sent.To, &wire.ProbeReply{Nonce: probe.Nonce + 1})
				probeCounts[sent.To]++
			}
		}
	}
	return f, probeCounts
}

func TestBatchLeavesForTheFarthestChildFirst(t *testing.T) {
	const layer = 3
	getDelay := func(child roster.Index) time.Duration { return time.Duration(child*7%10) * 8 * time.Millisecond }
	f, probeCounts := newProbingFixture(t, layer, getDelay)
	for _, child := range f.Schedule.ListChildren(f.Schedule.GetRound(f.getInstant().Network), 0) {
		// It may be a child in the previous epoch too.
		if count := probeCounts[child]; getDelay(child) > 0 && (count < 2 || count > 4) {
			t.Errorf("child %d got %d probes; expected 2 for each epoch", child, count)
		}
	}
	parents, buildCell := f.startDuty(layer)
	var cell *wire.Cell
	for _, parent := range parents[:20] {
		cell = buildCell(layer + 1)
		f.handle(parent, cell)
	}
	f.sent = nil
	f.runUntil(f.Schedule.GetSlot(cell.Round, layer+1).End)
	var delays []time.Duration
	for _, sent := range f.getSent(layer + 1) {
		delays = append(delays, cmp.Or(getDelay(sent.to), time.Hour))
	}
	if slices.Reverse(delays); len(delays) != 20 || !slices.IsSorted(delays) {
		t.Errorf("from the last cell to the first, the delays are %v; expected 20 in ascending order, with an hour for a silent child", delays)
	}
}

func TestOnlyARelayWithNearChildrenTakesCellsAfterTheSlot(t *testing.T) {
	for _, test := range []struct {
		name           string
		layer          int
		delay, overdue time.Duration
		expected       counter.Event
	}{
		{"near", 3, 10 * time.Millisecond, 15 * time.Millisecond, counter.CellAccepted},
		{"beyond the grace", 3, 10 * time.Millisecond, 30 * time.Millisecond, counter.CellDroppedLate},
		{"far", 3, 70 * time.Millisecond, 0, counter.CellDroppedLate},
		{"silent", 3, 0, 0, counter.CellDroppedLate},
		{"first hop", 1, 10 * time.Millisecond, 0, counter.CellDroppedLate},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, _ := newProbingFixture(t, test.layer, func(roster.Index) time.Duration { return test.delay })
			parents, buildCell := f.startDuty(test.layer)
			cell := buildCell(test.layer + 1)
			closedAt := f.Schedule.GetSlot(cell.Round, test.layer).End.Add(test.overdue)
			f.runUntil(closedAt)
			if event := f.handle(append(parents, 1)[0], cell); event != test.expected {
				t.Fatalf("the cell counts as %v; expected %v", event, test.expected)
			}
			f.sent = nil
			f.runUntil(f.Schedule.GetSlot(cell.Round, test.layer+1).End)
			if count := len(f.getSent(uint8(test.layer + 1))); (count == 1) != (test.expected == counter.CellAccepted) {
				t.Errorf("%d cells were forwarded", count)
			}
		})
	}
}

func TestChildrenAtOneDistanceNeedLongerSlots(t *testing.T) {
	getExcess := func(getDelay func(roster.Index) time.Duration) time.Duration {
		f, _ := newProbingFixture(t, 3, getDelay)
		f.runUntil(f.getInstant().Network.Add(10 * time.Second))
		return f.GetUploadExcess()
	}
	equal := getExcess(func(roster.Index) time.Duration { return 60 * time.Millisecond })
	spread := getExcess(func(child roster.Index) time.Duration { return time.Duration(1+child) * time.Millisecond })
	if equal < 25*time.Millisecond || spread > 0 {
		t.Errorf("the excess is %v for equal delays and %v for spread ones; expected at least 25 ms, and 0", equal, spread)
	}
}
