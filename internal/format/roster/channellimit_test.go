package roster_test

import (
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestChannelLimitFollowsACappedCopyCount(t *testing.T) {
	for leafCount, expected := range map[int]uint32{3: 15, 1: 7} {
		members := rostertest.NewNetwork(t, roster.MinAnonymousMemberCount, func(parameters *roster.Parameters, _ []roster.Member) {
			*parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
			parameters.Fanout[parameters.Fanout.LayerCount()-2] = leafCount
		}).Roster
		if actual := members.GetChannelLimit(); actual != expected {
			t.Errorf("with %d leaves, the channel limit is %d; expected %d", leafCount, actual, expected)
		}
	}
}
