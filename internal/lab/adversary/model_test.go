package adversary

import (
	"fmt"
	"math"
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/model"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// treeTrace follows the honest peers' trees through the network. Cover counts too,
// because relays cannot tell it from an attempt.
type treeTrace struct {
	treeByHeader map[onion.HeaderID]treeID
	isReached    map[treeID]bool
}

type treeID struct {
	sender roster.Index
	round  uint64
}

// tracingCore peels a second copy of each cell to learn the headers of its children.
type tracingCore struct {
	node.Core
	trace    *treeTrace
	codec    *onion.Codec
	self     roster.Index
	isHonest bool
	isTraced func(now clock.Local) bool
	now      clock.Local
}

func (core *tracingCore) Tick(now clock.Local) {
	core.now = now
	core.Core.Tick(now)
}

func (core *tracingCore) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	for _, outgoing := range actions.Packets {
		if core.isHonest && isOwnCell(outgoing) && core.isTraced(core.now) {
			tree := treeID{core.self, outgoing.Packet.Cell.Round}
			core.trace.treeByHeader[onion.HeaderID(outgoing.Packet.Cell.Header)], core.trace.isReached[tree] = tree, false
		}
	}
	return actions
}

func (core *tracingCore) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	core.Core.HandlePacket(now, from, packet)
	if packet.Cell == nil {
		return
	}
	tree, isTraced := core.trace.treeByHeader[onion.HeaderID(packet.Cell.Header)]
	if !isTraced {
		return
	}
	peeled, err := core.codec.Peel(packet.Cell)
	if err == nil && len(peeled.Children) == 0 && core.isHonest {
		core.trace.isReached[tree] = true
	}
	for _, child := range peeled.Children {
		core.trace.treeByHeader[onion.HeaderID(child.Packet.Cell.Header)] = tree
	}
}

// measureAttemptSuccess returns the share of trees that reach an honest leaf, the
// model's prediction and the number of trees.
func measureAttemptSuccess(t *testing.T, fanout string, share float64) (measured, predicted float64, treeCount int) {
	t.Helper()
	// Every pool is the whole network, so that each has exactly the share of colluders.
	// No directory leaves the droppers out. The phase outlasts the traced interval by the duration of a tree.
	const tracedSeconds = 14
	plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
		peers = 200
		cipher_suite = "fast"
		warm_up_s = 3
		no_directory = true
		adversary = {share = %g, behavior = "drop"}
		network = {round_trip_ms = 50}
		parameters = {fanout = [%s], min_pool_size = 200}
		phase = [{duration_s = %d}]`, share, fanout, tracedSeconds+4))
	adversary := newSimulatedAdversary(t, plan)
	trace := &treeTrace{map[onion.HeaderID]treeID{}, map[treeID]bool{}}
	runSimulation(t, plan, 1, func(core node.Core, config node.Config) node.Core {
		return &tracingCore{
			Core: adversary.WrapCore(core, config), trace: trace, codec: onion.NewCodec(config.Roster, config.HeaderCipher),
			self: config.Self, isHonest: !adversary.IsColluder[config.Self],
			isTraced: func(now clock.Local) bool {
				seconds := sim.GetScenarioTime(plan.Peers[config.Self], now).Seconds()
				return seconds >= 0 && seconds < tracedSeconds
			},
		}
	})
	reachedCount := 0
	for _, isReached := range trace.isReached {
		if isReached {
			reachedCount++
		}
	}
	analysis, err := model.Analyze(plan.Parameters.Fanout, 0, share)
	if err != nil {
		t.Fatal(err)
	}
	return float64(reachedCount) / float64(len(trace.isReached)), 1 - analysis.DroppingFailure, len(trace.isReached)
}

func TestCompleteTreesAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	// The threshold (b-1)/b is 0.5 for the binary tree and 0.67 for the ternary one.
	for fanout, shares := range map[string][]float64{"2,2,2,2": {0.3, 0.45, 0.6, 0.7}, "3,3,3": {0.5, 0.8}} {
		for _, share := range shares {
			t.Run(fmt.Sprintf("%s at %g", fanout, share), func(t *testing.T) {
				t.Parallel()
				measured, predicted, treeCount := measureAttemptSuccess(t, fanout, share)
				standardError := math.Sqrt(predicted * (1 - predicted) / float64(treeCount))
				t.Logf("%d trees: measured %.3f, predicted %.3f, standard error %.3f", treeCount, measured, predicted, standardError)
				if treeCount < 500 || math.Abs(measured-predicted) > 4*standardError {
					t.Error("expected at least 500 trees, and agreement within 4 standard errors")
				}
			})
		}
	}
}
