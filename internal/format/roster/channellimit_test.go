package roster_test

import (
	"cmp"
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

func TestTreeIsDeeperIfFewMembersRelayUnlessItIsOverridden(t *testing.T) {
	for _, test := range []struct {
		relayCount, expectedLayerCount int
		mergeLayer, expectedLength     uint32
	}{{1000, 11, 0, 15}, {900, 11, 0, 11}, {750, 13, 0, 9}, {750, 11, 8, 5}, {600, 13, 0, 2}} {
		parameters, err := roster.NewParameters(1000, test.relayCount, func(parameters *roster.Parameters) error {
			parameters.MergeLayer = cmp.Or(test.mergeLayer, parameters.MergeLayer)
			return nil
		})
		if cmp.Or(err, parameters.Validate()) != nil || parameters.Fanout.LayerCount() != test.expectedLayerCount || parameters.MaxChannelLength != test.expectedLength ||
			parameters.ComputeSingleTipLimits(1000, test.relayCount).HasTooFewRelays {
			t.Errorf("%+v gave %+v and the error %v", test, parameters, err)
		}
	}
}
