package roster_test

import (
	"cmp"
	"testing"

	"treecast/internal/format/roster"
)

func TestTreeIsDeeperIfFewMembersRelayUnlessItIsOverridden(t *testing.T) {
	for _, test := range []struct {
		relayCount, expectedLayerCount int
		mergeLayer, expectedLength     uint32
	}{{1000, 12, 0, 15}, {900, 12, 0, 12}, {750, 14, 0, 7}, {750, 12, 11, 7}, {600, 14, 0, 4}} {
		parameters, err := roster.NewParameters(1000, test.relayCount, func(parameters *roster.Parameters) error {
			parameters.MergeLayer = cmp.Or(test.mergeLayer, parameters.MergeLayer)
			return nil
		})
		if cmp.Or(err, parameters.Validate()) != nil || parameters.Fanout.LayerCount() != test.expectedLayerCount || parameters.MaxChannelLength != test.expectedLength ||
			parameters.NewChannelBudget(1000, float64(test.relayCount)/1000).HasTooFewRelays {
			t.Errorf("%+v gave %+v and the error %v", test, parameters, err)
		}
	}
}
