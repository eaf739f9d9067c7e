package relay_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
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

func TestCellsForOneChildLeaveInPairs(t *testing.T) {
	var cells []wire.AddressedPacket
	for _, child := range []roster.Index{1, 2, 3, 2, 2, 4, 1, 5} {
		cells = append(cells, wire.AddressedPacket{To: child})
	}
	relay.PairCells(cells)
	var children []roster.Index
	for _, cell := range cells {
		children = append(children, cell.To)
	}
	if slices.Sort(children[4:]); !slices.Equal(children, []roster.Index{2, 2, 1, 1, 2, 3, 4, 5}) {
		t.Errorf("the children are %v; expected the pairs of 2 and 1, and then 2 to 5", children)
	}
}
