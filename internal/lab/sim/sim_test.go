package sim

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

// smallNetwork is a scenario to which tests append faults.
const smallNetwork = `
	peers = 40
	peers_per_host = 4
	cipher_suite = "fast"
	[parameters]
	trees_per_round = 2
	[network]
	round_trip_ms = [30, 160]
	jitter_ms = 5
	loss = 0.005
	duplication = 0.01
	uplink_mbit = [20, 50]
	slow_share = 0.05
	nat_share = 0.1
	[clock]
	spread_ms = 500
	[[phase]]
	duration_s = 15
	rate = 6
	payload_size = [8, 4096]
	channel_share = 0.4
	channel_length = 3
	channel_spacing_s = 0.5
	`

func assertPromisesHold(t *testing.T, report *checker.Report) {
	t.Helper()
	if len(report.Violations) > 0 || report.Accepted < report.Submitted/2 || report.Deliveries < report.Accepted*report.Peers/2 {
		t.Errorf("expected no violation, and most broadcasts accepted and delivered:\n%s", report.FormatSummary())
	}
}

func TestResultDependsOnTheSeedAndNotOnWorkers(t *testing.T) {
	t.Parallel()
	const faults = `
		[offline]
		share = 0.1
		mean_duration_s = 10
		[[fault]]
		kind = "kill_sender"
		share = 0.05
		when = "pending"
		disk = "torn"
		duration_s = 1
		[[fault]]
		kind = "partition"
		share = 0.1
		at_s = 4
		duration_s = 3`
	run := func(seed uint64, workerCount int) *Result {
		plan := scenariotest.ParsePlan(t, smallNetwork+faults)
		plan.Seed = seed
		result := runPlan(t, plan, Options{WorkerCount: workerCount})
		result.Report.WallS, result.Report.Seed = 0, 0
		return result
	}
	expected := run(1, 1)
	assertPromisesHold(t, expected.Report)
	for _, workerCount := range []int{2, 5} {
		if actual := run(1, workerCount); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%d workers gave %+v\n%s\n1 worker gave %+v\n%s", workerCount,
				actual, actual.Report.FormatSummary(), expected, expected.Report.FormatSummary())
		}
	}
	if run(2, 1).Traffic == expected.Traffic {
		t.Error("seeds 1 and 2 gave the same traffic")
	}
}

func TestRealCipherSuiteKeepsThePromises(t *testing.T) {
	t.Parallel()
	report := runPlan(t, scenariotest.ParsePlan(t, "peers = 16\nwarm_up_s = 5\n[[phase]]\nduration_s = 4\nrate = 3"), Options{}).Report
	assertPromisesHold(t, report)
	if report.SenderCopiesMax == nil || *report.SenderCopiesMax != 3 || report.RelayLoadMaxOverMean == nil || report.IngressRatio == nil {
		t.Errorf("expected 3 copies per attempt, a relay load and an ingress ratio:\n%s", report.FormatSummary())
	}
}

func TestPromisesHoldUnderEachFault(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"torn disk":              `kind = "crash", share = 0.2, disk = "torn"`,
		"rolled-back disk":       `kind = "crash", share = 0.2, disk = "rolled_back"`,
		"empty disk":             `kind = "crash", share = 0.2, disk = "empty"`,
		"accepted and dead":      `kind = "kill_sender", share = 0.2, when = "accepted"`,
		"pending and dead":       `kind = "kill_sender", share = 0.2, when = "pending"`,
		"killed in request":      `kind = "kill_sender", share = 0.2, when = "submitted"`,
		"host loss":              `kind = "host_loss", hosts = 2`,
		"restart of all":         `kind = "restart_all"`,
		"pause":                  `kind = "pause", share = 0.2`,
		"full disk":              `kind = "full_disk", share = 0.2`,
		"read errors":            `kind = "read_error", share = 0.2`,
		"read errors everywhere": `kind = "read_error", share = 1`,
		"partition":              `kind = "partition", share = 0.2`,
		"inbound partition":      `kind = "partition", share = 0.2, direction = "inbound"`,
		"outbound partition":     `kind = "partition", share = 0.2, direction = "outbound"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, fmt.Sprintf("fault = [{at_s = 9, duration_s = 5, %s}]", fault)+smallNetwork)
			assertPromisesHold(t, runPlan(t, plan, Options{WorkerCount: 1}).Report)
		})
	}
}

// logObserver records the log of one process at its start and at its last tick.
type logObserver struct {
	node.Core
	log                     inbox.Log
	firstEnd, lastSyncedEnd inbox.Position
}

func (observer *logObserver) Tick(now clock.Local) {
	observer.lastSyncedEnd = observer.log.SyncedEnd()
	observer.Core.Tick(now)
}

func TestRestartFindsThePlannedDisk(t *testing.T) {
	t.Parallel()
	for disk, isExpected := range map[scenario.Disk]func(before, after inbox.Position) bool{
		scenario.DiskKept:       func(before, after inbox.Position) bool { return after >= before },
		scenario.DiskRolledBack: func(before, after inbox.Position) bool { return after > 0 && after < before },
		scenario.DiskEmpty:      func(before, after inbox.Position) bool { return before > 0 && after == 0 },
	} {
		t.Run(string(disk), func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, fmt.Sprintf(`fault = [{kind = "crash", at_s = 14, duration_s = 1, share = 0.01, disk = %q}]`, disk)+smallNetwork)
			var processes []*logObserver
			runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
				if config.Self != plan.Events[0].Peers[0] {
					return core
				}
				processes = append(processes, &logObserver{Core: core, log: config.Log, firstEnd: config.Log.End()})
				return processes[len(processes)-1]
			}})
			if len(processes) != 2 {
				t.Fatalf("the peer started %d times; expected 2", len(processes))
			}
			if before, after := processes[0].lastSyncedEnd, processes[1].firstEnd; !isExpected(before, after) {
				t.Errorf("the log had %d synced entries before the crash and %d after it", before, after)
			}
		})
	}
}

func TestRetentionShowsAsAGapAfterALongOutage(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `fault = [{kind = "crash", at_s = 1, duration_s = 45, share = 0.1}]
		retention = {max_age_s = 20}`+smallNetwork)
	report := runPlan(t, plan, Options{}).Report
	assertPromisesHold(t, report)
	if report.Gaps == 0 {
		t.Errorf("expected gaps at the peers that were down:\n%s", report.FormatSummary())
	}
}

// repeatingCore appends one message of its log a second time.
type repeatingCore struct {
	node.Core
	log         inbox.Log
	hasRepeated bool
}

func (core *repeatingCore) Tick(now clock.Local) {
	if last, _ := core.log.ReadMessage(core.log.End() - 1); last != nil && !core.hasRepeated {
		core.log.AppendMessage(last, 0)
		core.hasRepeated = true
	}
	core.Core.Tick(now)
}

func TestReportComesFromTheLog(t *testing.T) {
	t.Parallel()
	report := runPlan(t, scenariotest.ParsePlan(t, smallNetwork), Options{WrapCore: func(core node.Core, config node.Config) node.Core {
		if config.Self == 3 {
			return &repeatingCore{Core: core, log: config.Log}
		}
		return core
	}}).Report
	if report.Duplicates != 1 {
		t.Errorf("expected 1 duplicate:\n%s", report.FormatSummary())
	}
}

func TestBarrierHookAndCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var startCount atomic.Int32
	var barrierTimes []time.Duration
	_, err := Run(ctx, newNetworkPlan(t, ""), Options{
		WrapCore: func(core node.Core, _ node.Config) node.Core { startCount.Add(1); return core },
		AtBarrier: func(now time.Duration) {
			if barrierTimes = append(barrierTimes, now); len(barrierTimes) == 2 {
				cancel()
			}
		},
	})
	if expected := []time.Duration{50 * millisecond, 100 * millisecond}; !errors.Is(err, context.Canceled) ||
		!reflect.DeepEqual(barrierTimes, expected) || startCount.Load() != 8 {
		t.Errorf("Run returned %v after %d starts and barriers at %v; expected cancellation after 8 starts and %v",
			err, startCount.Load(), barrierTimes, expected)
	}
}

// Only runs above maxObservedPeerCount give peers slack, and AtBarrier removes it.
func TestSlackChangesNoResult(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []string{"[30, 160]", "[0, 60]"} {
		run := func(options Options) *Result {
			result := runPlan(t, scenariotest.ParsePlan(t, `
				peers = 260
				cipher_suite = "fast"
				warm_up_s = 3
				drain_limit_s = 1
				network = {round_trip_ms = `+roundTrip+`, loss = 0.005, uplink_mbit = [20, 50]}
				phase = [{duration_s = 4, rate = 10}]
				fault = [{kind = "crash", share = 0.1, at_s = 1, duration_s = 1}]`), options)
			result.Report.WallS = 0
			return result
		}
		expected, actual := run(Options{WorkerCount: 1, AtBarrier: func(time.Duration) {}}), run(Options{WorkerCount: 3})
		if expected.Traffic.FrameCount == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("with round trips of %s ms, slack gave %+v; expected %+v with frames", roundTrip, actual, expected)
		}
	}
}
