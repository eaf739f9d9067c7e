package roster_test

import (
	"math"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

func TestWithoutEvidenceTheBestGuessIsBlind(t *testing.T) {
	if actual := (roster.Leak{}).EstimateNamedShare(5, 1000, 1); math.Abs(actual*800-1) > 0.01 {
		t.Errorf("named share is %v; expected 1 in 800 honest members", actual)
	}
}

func TestChannelLimitFollowsTheSizeAndTheTree(t *testing.T) {
	for memberCount, minLength := range map[int]uint32{1000: 15, 2000: 20, 10_000: 32, 50_000: 45} {
		parameters := roster.NewDefaultParameters(memberCount)
		leak := parameters.ComputeLeak(1)
		named := leak.EstimateNamedShare(float64(parameters.MaxChannelLength), memberCount, roster.ConversationShare)
		t.Logf("%d members: limit %d, named %.4f, %+v", memberCount, parameters.MaxChannelLength, named, leak)
		if parameters.MaxChannelLength < minLength || named > roster.MaxNamedShare {
			t.Errorf("%d members: expected a limit of at least %d within the promise", memberCount, minLength)
		}
		parameters.Fanout, parameters.MergeLayer = shape.Fanout{2, 1, 1, 1, 1, 1, 1, 1, 1, 2}, 0
		if limit := parameters.ComputeChannelLimit(memberCount, memberCount); limit > 6 {
			t.Errorf("%d members: the limit without a merge is %d; expected at most 6", memberCount, limit)
		}
	}
}
