package sim

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

const partTimeScenario = `
peers = 60
cipher_suite = "fast"
allow_pending = true
drain_limit_s = 20
network = { round_trip_ms = [30, 160], loss = 0.005, nat_share = 0.4 }
adversary = { share = 0.2 }
phase = [{ duration_s = 8, rate = 2, payload_size = 100 }, { duration_s = 60, rate = 2, payload_size = 100 }]
`

func checkRelayCounts(t *testing.T, report *checker.Report, expected ...int) {
	t.Helper()
	for _, violation := range report.Violations {
		t.Errorf("violation: %v", violation)
	}
	for index, relayCount := range expected {
		if len(report.RelayChanges) < len(expected) || report.RelayChanges[index].RelayCount != relayCount {
			t.Fatalf("the relay changes are %+v; expected the counts %v", report.RelayChanges, expected)
		}
	}
}

func TestNetworkAcceptsWhileHalfStopsForTheNight(t *testing.T) {
	t.Parallel()
	const night = "part_time_share = 0.5, evening_s = 4, morning_s = 40, survey_interval_s = 1 }"
	report := runPlan(t, scenariotest.ParsePlan(t, partTimeScenario+"presence = { history_days = 2, "+night), Options{}).Report
	checkRelayCounts(t, report, 40, 30, 37)
	if phase := report.ByPhase[1]; phase.Accepted == 0 || phase.Accepted != phase.Submitted {
		t.Errorf("%d of %d tips of the night and the morning are accepted", phase.Accepted, phase.Submitted)
	}
	// On the first evening, nothing tells that half from a partition.
	report = runPlan(t, scenariotest.ParsePlan(t, partTimeScenario+"presence = { "+night), Options{}).Report
	if checkRelayCounts(t, report); len(report.RelayChanges) > 0 || report.Busy == 0 {
		t.Errorf("without a history, got the changes %+v and %d busy answers", report.RelayChanges, report.Busy)
	}
}

// The checker finds a tip that the minority accepts, and one that most relays of either roster lack.
func TestPartitionedMinorityIsDemotedAndAcceptsNothing(t *testing.T) {
	t.Parallel()
	var plan *scenario.Plan
	for seed := 1; plan == nil || slices.ContainsFunc(plan.Events[0].Peers, func(peer roster.Index) bool { return plan.Peers[peer].IsDirectory }); seed++ {
		plan = scenariotest.ParsePlan(t, fmt.Sprintln("seed =", seed)+partTimeScenario+`presence = { survey_interval_s = 1 }
fault = [{ kind = "partition", share = 0.25, at_s = 2, duration_s = 36 }]`)
	}
	report := runPlan(t, plan, Options{}).Report
	if checkRelayCounts(t, report); len(report.RelayChanges) < 2 || report.RelayChanges[0].StandbyCount != 15 {
		t.Errorf("the relay changes are %+v; expected 15 demotions, and then promotions", report.RelayChanges)
	}
}

// cellDropper takes no cell.
type cellDropper struct{ node.Core }

func (core cellDropper) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if packet.Cell == nil {
		core.Core.HandlePacket(now, from, packet)
	}
}

func TestOfflineRelaysLeaveRoomToExcludeTheDroppers(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, "warm_up_s = 45\n"+mergingNetwork+"[offline]\nshare = 0.24\n[adversary]\nshare = 0.2\n[[phase]]\nduration_s = 5\nrate = 5\npayload_size = 64\n")
	recorder := &statusRecorder{}
	runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if config.Self == plan.Directories[1] {
			recorder.Core = core
			return recorder
		} else if plan.Peers[config.Self].IsAdversary {
			return cellDropper{core}
		}
		return core
	}})
	// The fault bound alone has room for 11%.
	if status := recorder.statuses[45]; status.ExcludedShare < 0.17 || status.HopSuccess < 0.9 {
		t.Errorf("%.2f of the relays are excluded, and %.2f of the hops succeed", status.ExcludedShare, status.HopSuccess)
	}
}
