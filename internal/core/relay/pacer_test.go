package relay_test

import (
	"testing"
	"time"

	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/testutil/rostertest"
)

func TestOnlyAnUplinkBelowTheDefaultNeedsLongerSlots(t *testing.T) {
	members := rostertest.NewNetwork(t, 4000, nil).Roster
	getExcess := func(mbitPerSecond float64) time.Duration {
		member := relay.Relay{Config: relay.Config{Roster: members, Schedule: schedule.New(members), Uplink: uplink.NewBudget(mbitPerSecond)}}
		return member.GetUploadExcess()
	}
	if fast, slow := getExcess(20), getExcess(10); fast > 5*time.Millisecond || slow < 100*time.Millisecond {
		t.Errorf("the excess is %v at 20 Mbit/s and %v at 10; expected at most 5 ms and at least 100 ms", fast, slow)
	}
}
