package monitor_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
)

// reportDelays makes the members below slowCount report that they need extension, and the others that they need none.
func (f *fixture) reportDelays(slowCount roster.Index, extension time.Duration) {
	for member := range roster.Index(memberCount) {
		delays := wire.Delays{Transit: 1}
		if member < slowCount {
			delays = wire.Delays{Transit: wire.NewDelay(roster.ToDuration(f.Roster.Parameters.GuardMs)), Scheduling: wire.NewDelay(extension)}
		}
		f.monitor.HandleHeartbeat(f.getTime(), member, &wire.Heartbeat{Delays: delays})
	}
}

func TestSlotsAreExtendedOnlyForMoreRelaysThanTheFaultBound(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		slowCount          roster.Index
		reported, expected time.Duration
	}{
		{34, time.Second, 0},
		{37, 120 * time.Millisecond, 150 * time.Millisecond},
		{memberCount, time.Second, schedule.MaxSlotExtension},
	} {
		f.reportDelays(step.slowCount, step.reported)
		if f.run(3); f.getBitmap().SlotExtension() != step.expected {
			t.Errorf("%d relays need %v: the extension is %v; expected %v", step.slowCount, step.reported, f.getBitmap().SlotExtension(), step.expected)
		}
	}
	f.reportDelays(0, 0)
	// Each of the 11 extended slots of the default tree shortens it, and a round lasts about 1 s.
	for second := range 120 {
		previous := f.getBitmap().SlotExtension()
		if f.run(1); previous-f.getBitmap().SlotExtension() > time.Second/11 {
			t.Errorf("the extension fell from %v to %v in one bitmap", previous, f.getBitmap().SlotExtension())
		}
		if second == 29 && (previous < 80*time.Millisecond || previous > 120*time.Millisecond) {
			t.Errorf("the extension is %v 30 s after the delays; expected 80 to 120 ms", previous)
		}
	}
	if f.getBitmap().SlotExtension() != 0 {
		t.Errorf("the extension is %v 2 minutes after the delays; expected 0", f.getBitmap().SlotExtension())
	}
}

// reportByMember sends the next heartbeat of each member.
func (f *fixture) reportByMember(getDelays func(member roster.Index) wire.Delays) {
	for member := range roster.Index(memberCount) {
		f.monitor.HandleHeartbeat(f.getTime(), member, &wire.Heartbeat{Delays: getDelays(member)})
	}
}

func TestSlotsFollowTheSlowestHostsWithinABound(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		slowCount             roster.Index
		usual, slow, expected time.Duration
	}{
		"too few slow hosts":  {1, 20 * ms, 70 * ms, 0},
		"slow hosts":          {3, 20 * ms, 70 * ms, 50 * ms},
		"liars on idle hosts": {33, 0, time.Second, 0},
		"liars on busy hosts": {33, 20 * ms, time.Second, 100 * ms},
		"liars on full hosts": {33, 80 * ms, time.Second, 150 * ms},
	} {
		f := newFixture(t)
		f.reportByMember(func(member roster.Index) wire.Delays {
			delays := wire.Delays{Transit: wire.NewDelay(roster.ToDuration(f.Roster.Parameters.GuardMs) - test.usual), Scheduling: wire.NewDelay(test.usual)}
			if member >= memberCount-test.slowCount {
				delays.Scheduling = wire.NewDelay(test.slow)
			}
			return delays
		})
		if f.run(3); f.getBitmap().SlotExtension() != test.expected {
			t.Errorf("%s: the extension is %v; expected %v", name, f.getBitmap().SlotExtension(), test.expected)
		}
	}
}

// runBusy reports busyShare for the members from 1 to busyCount, and usualShare for the others. It returns the stride of each second.
func (f *fixture) runBusy(secondCount int, busyCount roster.Index, busyShare, usualShare float64) (strides []int) {
	for range secondCount {
		f.reportByMember(func(member roster.Index) wire.Delays {
			if member >= 1 && member <= busyCount {
				return wire.Delays{Transit: 1, BusyShare: wire.NewShare(busyShare)}
			}
			return wire.Delays{Transit: 1, BusyShare: wire.NewShare(usualShare)}
		})
		f.run(1)
		strides = append(strides, f.getBitmap().Stride())
	}
	return strides
}

func TestOverloadedRelaysAreLeftOutInTheRoomThatDroppersLeave(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, useDecoys)
	if f.runBusy(3, memberCount, 0.9, 0.9); f.countLeftOut(0, 99) != 0 {
		t.Errorf("%d relays are left out while all are equally busy; expected 0", f.countLeftOut(0, 99))
	}
	if f.runBusy(3, 0, 0, 0.2); f.countLeftOut(0, 99) != 0 {
		t.Errorf("%d relays are left out after all were equally busy; expected 0", f.countLeftOut(0, 99))
	}
	f.isLost = dropAtColluders
	f.runBusy(60, 0, 0, 0.2)
	f.runBusy(2, 25, 0.6, 0.2)
	if f.runBusy(2, 10, 0.9, 0.2); f.countLeftOut(1, 10) != 10 || f.countLeftOut(0, 79) != 15 || f.countLeftOut(80, 99) != 20 {
		t.Errorf("%d of the busiest relays, %d honest ones in all and %d droppers are left out; expected 10, 15 and 20",
			f.countLeftOut(1, 10), f.countLeftOut(0, 79), f.countLeftOut(80, 99))
	}
	if f.runBusy(35, 0, 0, 0.2); f.countLeftOut(1, 10) != 10 {
		t.Errorf("%d of the busiest relays are left out 35 s after their relief; expected 10", f.countLeftOut(1, 10))
	}
	if f.runBusy(25, 0, 0, 0.2); f.countLeftOut(0, 79) != 0 {
		t.Errorf("%d honest relays are left out 60 s after their relief; expected 0", f.countLeftOut(0, 79))
	}
}

func TestRestartedMonitorKeepsTheExtensionUntilRelaysReport(t *testing.T) {
	const extension = 250 * time.Millisecond
	f := newFixture(t)
	f.reportDelays(memberCount, 200*time.Millisecond)
	f.run(3)
	serial := f.getBitmap().Serial()
	f.restart()
	if f.run(10); f.getBitmap().Serial() == serial || f.getBitmap().SlotExtension() != extension {
		t.Errorf("bitmap %d has the extension %v; expected a bitmap after %d with %v", f.getBitmap().Serial(), f.getBitmap().SlotExtension(), serial, extension)
	}
}

func TestLateRelaysDisplaceNoDropper(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, useDecoys)
	f.isLost = dropAtColluders
	f.run(60)
	f.isLost = func(from, _ roster.Index) bool { return isColluder(from) || from <= 25 && f.random.IntN(4) != 0 }
	if f.run(120); f.countLeftOut(0, 25) < 12 || f.countLeftOut(80, 99) != 20 {
		t.Errorf("%d late relays and %d droppers are left out; expected at least 12, and 20", f.countLeftOut(0, 25), f.countLeftOut(80, 99))
	}
	f.reportByMember(func(member roster.Index) wire.Delays {
		if member >= 60 && !isColluder(member) {
			return wire.Delays{Transit: 1, BusyShare: wire.NewShare(float64(member) / 80)}
		}
		return wire.Delays{Transit: 1}
	})
	if f.run(1); f.countLeftOut(72, 79) < 4 || f.countLeftOut(80, 99) != 20 {
		t.Errorf("%d of the busiest relays and %d droppers are left out; expected 4 and 20", f.countLeftOut(72, 79), f.countLeftOut(80, 99))
	}
}

func useDecoys(parameters *roster.Parameters) {
	parameters.Fanout, parameters.MergeLayer, parameters.MinCopyCount, parameters.MaxCopyCount = shape.Fanout{4, 1, 1, 1, 1, 1}, 6, 1, 2
}

func useStrides(parameters *roster.Parameters) { parameters.QuietSkipCount = 9 }

func TestStrideFollowsTheSharedBusyShare(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, useStrides)
	f.Availability.SetBroadcastRate(200)
	for _, step := range []struct {
		secondCount int
		busyCount   roster.Index
		busyShare   float64
		expected    []int
	}{
		{20, 34, 1, []int{1}},
		{20, memberCount, 0.42, []int{1}},
		{60, memberCount, 0.5, []int{2}},
		{30, memberCount, 0.32, []int{2}},
		{60, memberCount, 0.32, []int{2, 1}},
		{2, memberCount, 0.8, []int{2, availability.MaxOverloadStride}},
		{25, memberCount, 0.14, []int{availability.MaxOverloadStride, 2, 1}},
		{6, memberCount, 0.58, []int{2}},
	} {
		if strides := f.runBusy(step.secondCount, step.busyCount, step.busyShare, 0); !slices.Equal(slices.Compact(slices.Clone(strides)), step.expected) {
			t.Errorf("%d relays have the busy share %v: the strides by second are %v; expected %v", step.busyCount, step.busyShare, strides, step.expected)
		}
	}
}

func TestMonitorThatStallsOnBusyHostsLeavesTheLongestStride(t *testing.T) {
	for busyShare, expected := range map[float64]int{0.15: 1, 0.3: availability.MaxOverloadStride} {
		f := newFixtureWithRelays(t, memberCount, useStrides)
		f.Availability.SetBroadcastRate(200)
		f.runBusy(10, memberCount, busyShare, 0)
		stalledAt := f.getTime().Network
		for delay, expected := range map[time.Duration]int{8 * time.Second: 1, 11 * time.Second: expected, time.Hour: expected} {
			if stride := f.Availability.GetStride(stalledAt.Add(delay)); stride != expected {
				t.Errorf("busy share %v: the stride is %d, %v after the last bitmap; expected %d", busyShare, stride, delay, expected)
			}
		}
		f.second += 30
		if f.runBusy(10, memberCount, 0.25, 0); !f.getBitmap().IsCurrent(f.getTime().Network) || f.getBitmap().Stride() != expected {
			t.Errorf("busy share %v: the monitor has resumed with the stride %d; expected %d", busyShare, f.getBitmap().Stride(), expected)
		}
		if f.runBusy(15, 0, 0, 0); f.getBitmap().Stride() != 1 {
			t.Errorf("busy share %v: the stride is %d on idle hosts; expected 1", busyShare, f.getBitmap().Stride())
		}
	}
}

func TestAlertSuspendsTheQuietStride(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, useStrides)
	if f.run(60); f.getBitmap().Stride() != 10 {
		t.Fatalf("the stride of a quiet network is %d; expected 10", f.getBitmap().Stride())
	}
	f.isLost = dropAtColluders
	if f.run(60); f.countLeftOut(80, 99) < 18 {
		t.Errorf("%d of 20 droppers are left out after a minute; expected at least 18", f.countLeftOut(80, 99))
	}
	if f.run(60); f.getBitmap().Stride() != 10 {
		t.Errorf("the stride after the exclusions is %d; expected 10", f.getBitmap().Stride())
	}
}

func TestBroadcastsOfOneStrideDoNotEndTheQuiet(t *testing.T) {
	for rate, expected := range map[float64]int{2: 10, 6: 1} {
		f := newFixtureWithRelays(t, memberCount, useStrides)
		f.run(60)
		for second := range 40 {
			f.Availability.SetBroadcastRate(0)
			if second%10 < 2 {
				f.Availability.SetBroadcastRate(5 * rate)
			}
			f.run(1)
		}
		if f.getBitmap().Stride() != expected {
			t.Errorf("the stride at %v broadcasts per second is %d; expected %d", rate, f.getBitmap().Stride(), expected)
		}
	}
}

func TestOnsetOfCongestionLeavesOnlyDroppersExcluded(t *testing.T) {
	f := newFixture(t)
	f.isLost = dropAtColluders
	f.run(40)
	f.isLost = func(from, _ roster.Index) bool { return isColluder(from) || from < 12 }
	// The pools decide when the late relays are on duty.
	for range 30 {
		if f.run(1); f.countLeftOut(0, 79) >= 3 {
			break
		}
	}
	if f.countLeftOut(0, 79) < 3 {
		t.Fatalf("%d late relays are left out before the delays are known; expected at least 3", f.countLeftOut(0, 79))
	}
	f.isLost = dropAtColluders
	f.reportDelays(memberCount, 200*time.Millisecond)
	if f.run(2); f.countLeftOut(0, 79) != 0 || f.countLeftOut(80, 99) != 20 {
		t.Errorf("%d honest relays and %d droppers are left out; expected 0 and 20", f.countLeftOut(0, 79), f.countLeftOut(80, 99))
	}
	f.isLost = func(from, _ roster.Index) bool { return isColluder(from) || from == 50 }
	if f.run(60); f.countLeftOut(50, 50) != 1 {
		t.Error("a relay that drops during lasting congestion is not left out")
	}
}
