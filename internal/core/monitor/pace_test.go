package monitor_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// reportDelays makes the members below slowCount report that they need extension, and the others that they need none.
func (f *fixture) reportDelays(slowCount roster.Index, extension time.Duration) {
	for member := range roster.Index(memberCount) {
		delays := wire.Delays{Transit: 1}
		if member < slowCount {
			delays = wire.Delays{Transit: wire.NewDelay(roster.ToDuration(f.Roster.Parameters.GuardMs)), Scheduling: wire.NewDelay(extension), Queueing: wire.NewDelay(extension)}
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
		{0, 0, 0},
	} {
		f.reportDelays(step.slowCount, step.reported)
		if f.run(3); f.getBitmap().SlotExtension() != step.expected {
			t.Errorf("%d relays need %v: the extension is %v; expected %v", step.slowCount, step.reported, f.getBitmap().SlotExtension(), step.expected)
		}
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

func useStrides(parameters *roster.Parameters) { parameters.QuietSkipCount = 9 }

func TestStrideRisesWithTheOverloadAndFallsInSteps(t *testing.T) {
	f := newFixtureWithRelays(t, memberCount, useStrides)
	f.Availability.SetBroadcastRate(200)
	f.reportDelays(34, time.Second)
	if f.run(2); f.getBitmap().Stride() != 1 {
		t.Errorf("the stride is %d while 34 relays are overloaded; expected 1", f.getBitmap().Stride())
	}
	f.reportDelays(memberCount, time.Second)
	var strides []int
	for second := range 45 {
		if second == 20 {
			f.reportDelays(0, 0)
		}
		f.run(1)
		strides = append(strides, f.getBitmap().Stride())
	}
	if expected := []int{2, availability.MaxOverloadStride, 2, 1}; !slices.Equal(slices.Compact(slices.Clone(strides)), expected) || strides[6] != 2 || strides[27] != expected[1] {
		t.Errorf("the strides by second are %v; expected %v, each for at least 7 s", strides, expected)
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
	if f.run(6); f.countLeftOut(0, 79) < 3 {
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
