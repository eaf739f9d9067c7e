package monitor_test

import (
	"testing"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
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
		{37, 120 * time.Millisecond, 120 * time.Millisecond},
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
	const extension = 200 * time.Millisecond
	f := newFixture(t)
	f.reportDelays(memberCount, extension)
	f.run(3)
	serial := f.getBitmap().Serial()
	f.restart()
	if f.run(10); f.getBitmap().Serial() == serial || f.getBitmap().SlotExtension() != extension {
		t.Errorf("bitmap %d has the extension %v; expected a bitmap after %d with %v", f.getBitmap().Serial(), f.getBitmap().SlotExtension(), serial, extension)
	}
}
