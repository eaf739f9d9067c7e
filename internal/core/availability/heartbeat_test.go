package availability_test

import (
	"encoding/binary"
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
	network := newNetwork(t)
	members := rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		for added := members[1]; len(members) < relayCount; members = append(members, added) {
			binary.BigEndian.PutUint32(added.Keys.Identity[:], uint32(len(members)))
		}
		return members
	})
	tracker := availability.NewTracker(availability.Config{Roster: members, Self: 1, Output: &wire.Output{}}, rand.New(rand.NewPCG(1, 1)), 0)
	heartbeatCount, nextSecond := 0, uint64(0)
	for now := time.Duration(0); now < secondCount*time.Second; now += tickInterval {
		if tracker.Tick(clock.Local(now)); now%(2*time.Second) == 0 {
			tracker.AddReport(clock.Local(now), wire.DutyReport{Round: uint64(now / time.Second)})
		}
		for _, sent := range tracker.Output.Take().Packets {
			heartbeatCount++
			for _, report := range sent.Packet.Heartbeat.Reports {
				if delay := now - time.Duration(report.Round)*time.Second; report.Round != nextSecond || delay > availability.GetHeartbeatInterval(members) {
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
