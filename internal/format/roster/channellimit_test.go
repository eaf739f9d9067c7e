package roster_test

import (
	"cmp"
	"testing"

	"treecast/internal/format/roster"
)

func TestTreeIsDeeperIfFewMembersRelayUnlessItIsOverridden(t *testing.T) {
	defaults := roster.NewDefaultParameters(1000)
	previousLength := defaults.MaxChannelLength + 1
	for _, test := range []struct {
		relayCount, addedLayerCount int
		mergeLayer                  uint32
	}{{1000, 0, 0}, {900, 0, 0}, {750, 2, 0}, {700, 0, defaults.MergeLayer}, {650, 2, 0}} {
		parameters, err := roster.NewParameters(1000, test.relayCount, func(parameters *roster.Parameters) error {
			parameters.MergeLayer = cmp.Or(test.mergeLayer, parameters.MergeLayer)
			return nil
		})
		length := parameters.MaxChannelLength
		if cmp.Or(err, parameters.Validate()) != nil || parameters.Fanout.LayerCount() != defaults.Fanout.LayerCount()+test.addedLayerCount ||
			length > previousLength || length < 3 || length != parameters.ComputeChannelLimit(1000, test.relayCount) ||
			parameters.NewChannelBudget(1000, roster.RelayMix{Public: float64(test.relayCount) / 1000}).HasTooFewRelays {
			t.Errorf("%+v gave %+v and the error %v", test, parameters, err)
		}
		previousLength = length
	}
}
