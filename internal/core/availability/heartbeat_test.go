package availability_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestReportsShareHeartbeatsInALargeNetwork(t *testing.T) {
	const relayCount, secondCount, tickInterval = 200_000, 200, 100 * time.Millisecond
	members := rostertest.NewNetwork(t, relayCount, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true }).Roster
	tracker := availability.NewTracker(availability.Config{Roster: members, Self: 1, Output: &wire.Output{}}, rand.New(rand.NewPCG(1, 1)), 0)
	heartbeatCount, nextSecond := 0, uint64(0)
	for now := time.Duration(0); now < secondCount*time.Second; now += tickInterval {
		if tracker.Tick(clock.Local(now)); now%(2*time.Second) == 0 {
			tracker.AddReport(clock.Local(now), wire.DutyReport{Round: uint64(now / time.Second)})
		}
		for _, sent := range tracker.Output.Take().Packets {
			heartbeatCount++
			for _, report := range sent.Packet.Heartbeat.Reports {
				if delay := now - time.Duration(report.Round)*time.Second; report.Round != nextSecond || delay > availability.GetReportDelay(members) {
					t.Fatalf("the report of second %d has waited for %v; expected that of second %d in time", report.Round, delay, nextSecond)
				}
				nextSecond += 2
			}
		}
	}
	if rate := heartbeatCount * relayCount / secondCount; rate < 20_000 || rate > 35_000 {
		t.Errorf("the monitor would receive %d heartbeats a second; expected 20,000 to 35,000", rate)
	}
}
