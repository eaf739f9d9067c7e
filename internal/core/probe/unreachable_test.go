package probe

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestUnreachableRelaysAreListedUntilTheyAnswer(t *testing.T) {
	var stopped []roster.Index
	f := newFlowFixture(rostertest.NewNetwork(t, 100, nil).Roster, 1, func(relay roster.Index) bool { return !slices.Contains(stopped, relay) })
	for _, stopped = range [][]roster.Index{{3, 50}, {7, 50}, nil} {
		f.runFor(3 * time.Minute)
		if listed := slices.Sorted(slices.Values(f.ListUnreachable())); !slices.Equal(listed, stopped) {
			t.Errorf("the unreachable relays are %v; expected %v", listed, stopped)
		}
	}
}
