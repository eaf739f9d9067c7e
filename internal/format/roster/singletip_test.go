package roster_test

import (
	"testing"

	"treecast/internal/format/roster"
)

func TestSingleTipLimitsFallWithTheShareOfRelays(t *testing.T) {
	for counts, expected := range map[[2]int]roster.SingleTipLimits{
		{1000, 1000}:     {MaxTreeCount: 10, MaxWindowCount: 5},
		{1000, 750}:      {MaxTreeCount: 6, MaxWindowCount: 1},
		{1000, 650}:      {MaxTreeCount: 3, MaxWindowCount: 1},
		{1000, 500}:      {MaxTreeCount: 1, MaxWindowCount: 1, HasTooFewRelays: true},
		{1000, 10}:       {MaxTreeCount: 1, MaxWindowCount: 1, HasTooFewRelays: true},
		{50_000, 50_000}: {MaxTreeCount: 30, MaxWindowCount: 4},
		{50_000, 30_000}: {MaxTreeCount: 1, MaxWindowCount: 1, HasTooFewRelays: true},
	} {
		if actual := roster.NewDefaultParameters(counts[0]).ComputeSingleTipLimits(counts[0], counts[1]); actual != expected {
			t.Errorf("%d members with %d relays have %+v; expected %+v", counts[0], counts[1], actual, expected)
		}
	}
}
