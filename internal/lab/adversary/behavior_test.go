package adversary

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// newPlan returns a loaded network with 20% colluders and 10% offline. settings
// are further keys of [adversary].
func newPlan(t *testing.T, settings string) *scenario.Plan {
	t.Helper()
	return scenariotest.ParsePlan(t, fmt.Sprintf(`
		peers = 40
		cipher_suite = "fast"
		adversary = {share = 0.2, %s}
		offline = {share = 0.1, mean_duration_s = 30}
		network = {round_trip_ms = [30, 160], jitter_ms = 5, loss = 0.005, uplink_mbit = [20, 50]}
		clock = {spread_ms = 500}
		parameters = {fanout = [2, 1, 2], trees_per_round = 2}
		[[phase]]
		duration_s = 20
		rate = 5
		payload_size = 4096
		channel_share = 0.3
		channel_length = 2
		channel_spacing_s = 0.5`, settings))
}

func newSimulatedAdversary(t *testing.T, plan *scenario.Plan) *Adversary {
	t.Helper()
	adversary, err := New(NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	return adversary
}

func runSimulation(t *testing.T, plan *scenario.Plan, workerCount int, wrap func(node.Core, node.Config) node.Core) *sim.Result {
	t.Helper()
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: workerCount, WrapCore: wrap})
	if err != nil {
		t.Fatal(err)
	}
	result.Report.WallS = 0
	return result
}

func simulateBehavior(t *testing.T, settings string, workerCount int) *sim.Result {
	t.Helper()
	plan := newPlan(t, settings)
	return runSimulation(t, plan, workerCount, newSimulatedAdversary(t, plan).WrapCore)
}

func assertPromisesHold(t *testing.T, result *sim.Result) {
	t.Helper()
	if report := result.Report; len(report.Violations) > 0 || report.Accepted < report.Submitted/2 {
		t.Errorf("expected no violation, and most broadcasts accepted:\n%s", report.FormatSummary())
	}
	// A behavior that is disconnected at once would test nothing else.
	if count := result.Counters[counter.LinkClosedProtocolError]; count > 0 {
		t.Errorf("%d links were closed for a protocol error; expected none", count)
	}
}

// effect is a measure of the honest peers that a behavior raises.
type effect struct {
	name    string
	measure func(result *sim.Result) float64
}

func newCounterEffect(event counter.Event) effect {
	name, _ := event.Describe()
	return effect{name, func(result *sim.Result) float64 { return float64(result.Counters[event]) }}
}

func TestPromisesHoldUnderEachBehavior(t *testing.T) {
	t.Parallel()
	unansweredProbes := effect{"unanswered probes", func(result *sim.Result) float64 {
		return float64(result.Counters[counter.ProbeSent] - result.Counters[counter.ProbeAnswered])
	}}
	servedShare := effect{"stream upload per payload byte", func(result *sim.Result) float64 {
		return float64(result.Traffic.StreamUploadBytes) / float64(result.Traffic.IngressBytes[sim.IngressPayloads])
	}}
	baseline := simulateBehavior(t, `behavior = "relay"`, 1)
	for settings, expected := range map[string]struct {
		effect
		factor float64
	}{
		`behavior = "drop"`:                                      {newCounterEffect(counter.LinkClosedUnresponsive), 1.5},
		`behavior = "silent"`:                                    {unansweredProbes, 1.5},
		`behavior = "delay"`:                                     {newCounterEffect(counter.CellDroppedLate), 10},
		`behavior = "tag"`:                                       {newCounterEffect(counter.CellDroppedInvalid), 10},
		`behavior = "replay"`:                                    {newCounterEffect(counter.CellDroppedReplay), 10},
		`behavior = "stall"`:                                     {newCounterEffect(counter.RequestTimedOut), 10},
		`behavior = "stall", delay_ms = 700`:                     {newCounterEffect(counter.MessageDuplicate), 10},
		`behavior = "download"`:                                  {servedShare, 1.1},
		`behavior = "download", count = 2`:                       {servedShare, 2},
		`behavior = "postpone", count = 1023, probability = 0.1`: {unansweredProbes, 1.2},
		`behavior = "forge"`:                                     {newCounterEffect(counter.CellDroppedInvalid), 10},
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			result := simulateBehavior(t, settings, 1)
			assertPromisesHold(t, result)
			if actual, base := expected.measure(result), expected.measure(baseline); actual <= expected.factor*max(base, 1) {
				t.Errorf("%s is %g, and %g under relay; expected a factor above %g", expected.name, actual, base, expected.factor)
			}
		})
	}
}

func TestResultDoesNotDependOnWorkers(t *testing.T) {
	t.Parallel()
	for _, behavior := range []string{"drop", "tag", "stall", "forge"} {
		settings := fmt.Sprintf("behavior = %q, start_s = 5, probability = 0.5", behavior)
		if expected, actual := simulateBehavior(t, settings, 1), simulateBehavior(t, settings, 3); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: 3 workers gave %+v, and 1 worker gave %+v", behavior, actual, expected)
		}
	}
}

func TestColludersFollowTheProtocolUntilTheStart(t *testing.T) {
	t.Parallel()
	unwrapped := runSimulation(t, newPlan(t, `behavior = "relay"`), 1, func(core node.Core, _ node.Config) node.Core { return core })
	if actual := simulateBehavior(t, `behavior = "tag", start_s = 1000`, 1); !reflect.DeepEqual(actual, unwrapped) {
		t.Errorf("colluders that never start gave %+v, and unwrapped cores gave %+v", actual, unwrapped)
	}
	countInvalid := func(startSeconds int) uint64 {
		// A directory would exclude the colluders equally soon after either start.
		plan := newPlan(t, fmt.Sprintf(`behavior = "tag", start_s = %d`, startSeconds))
		for index := range plan.Peers {
			plan.Peers[index].IsMonitor = false
		}
		return runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore).Counters[counter.CellDroppedInvalid]
	}
	if early, late := countInvalid(0), countInvalid(15); late == 0 || 5*late > 4*early {
		t.Errorf("%d cells were tagged from 15 s on, and %d from the beginning; expected fewer, but some", late, early)
	}
}

func TestOneBranchOfAForkIsDeliveredAndJunkOrphansAreNot(t *testing.T) {
	t.Parallel()
	plan := newPlan(t, `behavior = "forge"`)
	adversary := newSimulatedAdversary(t, plan)
	honestLogs := map[roster.Index]inbox.Log{}
	runSimulation(t, plan, 1, func(core node.Core, config node.Config) node.Core {
		if !adversary.IsColluder[config.Self] {
			honestLogs[config.Self] = config.Log
		}
		return adversary.WrapCore(core, config)
	})
	forkCount, branchCount := 0, 0
	for peer, log := range honestLogs {
		delivered, successorCounts := map[message.ID]bool{}, map[message.ID]int{}
		for position := range log.End() {
			logged, _ := log.ReadMessage(position)
			if logged == nil {
				continue
			}
			if delivered[logged.ID()] || logged.HasPredecessor() && !delivered[logged.PredecessorID()] {
				t.Fatalf("peer %d delivered position %d twice or before its predecessor", peer, position)
			}
			if delivered[logged.ID()] = true; logged.HasPredecessor() && scenario.IsColluderPayload(logged.Tag(), logged.Payload()) {
				branchCount++
			}
			if successorCounts[logged.PredecessorID()]++; logged.HasPredecessor() && successorCounts[logged.PredecessorID()] == 2 {
				forkCount++
			}
		}
	}
	if forkCount > 0 || branchCount == 0 {
		t.Errorf("honest peers delivered %d branches, and both branches of %d forks; expected some and none", branchCount, forkCount)
	}
}

func TestUnknownBehaviorListsTheNames(t *testing.T) {
	_, err := New(Config{Settings: scenario.Adversary{Behavior: "unknown"}})
	if err == nil || !strings.Contains(err.Error(), `"unknown"`) || !strings.Contains(err.Error(), "drop, ") {
		t.Errorf("New returned %v; expected an error that names the value and lists the behaviors", err)
	}
}
