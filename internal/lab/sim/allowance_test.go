package sim

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/scenariotest"
)

// fixedTimeCore reports one network time.
type fixedTimeCore struct {
	node.Core
	networkTime clock.Network
}

func (core fixedTimeCore) GetStatus(clock.Local) node.Status {
	return node.Status{Time: clock.Instant{Network: core.networkTime}}
}

func TestEndOfAGapAllowsOnlyForThePlannedClockErrors(t *testing.T) {
	const now, observedLag, gapEnd = 100 * time.Second, 3 * time.Second, 50 * time.Second
	for keys, expectedAllowance := range map[string]time.Duration{
		``:                           0,
		`clock = {spread_ms = 2000}`: 2 * time.Second,
		`fault = [{kind = "suspend", share = 0.9, at_s = 1, duration_s = 4}]`: observedLag,
		`fault = [{kind = "suspend", share = 0.9, at_s = 1, duration_s = 1}]`: time.Second,
		`fault = [{kind = "suspend", share = 0.3, at_s = 1, duration_s = 4}]`: 0,
	} {
		plan := scenariotest.ParsePlan(t, "peers = 16\nphase = [{duration_s = 10}]\n"+keys)
		reader := &peer{simulation: &simulation{plan: plan}, core: fixedTimeCore{networkTime: clock.Network(epoch).Add(now - observedLag)}}
		reader.now = now
		if actual := reader.getLatestTrueTime(clock.Network(epoch).Add(gapEnd)) - gapEnd; actual != expectedAllowance {
			t.Errorf("with %q, a gap ends %v later in true time; expected %v", keys, actual, expectedAllowance)
		}
	}
}

func TestProbeOfAnOvertakenOrderIsNoCopy(t *testing.T) {
	for round, expectedCount := range map[uint64]int{7: 1, 8: 2, 9: 1} {
		sender := &peer{}
		orderedRounds := sender.emission.orderedRounds[:]
		orderedRounds[7%len(orderedRounds)], orderedRounds[9%len(orderedRounds)] = 7, 9
		sender.countRootCell(0, &wire.Cell{Round: round})
		if sender.countRootCell(0, &wire.Cell{Round: round}); sender.emission.maxCellCount != expectedCount {
			t.Errorf("two cells of round %d count as %d copies; expected %d", round, sender.emission.maxCellCount, expectedCount)
		}
	}
}
