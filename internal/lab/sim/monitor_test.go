package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

// mergingNetwork has the tree of large networks, with batches so small that a relay is on
// duty about as often as there. Tests append phases and faults.
const mergingNetwork = `
	peers = 150
	large_network_rules = true
	cipher_suite = "fast"
	[parameters]
	fanout = [9, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]
	merge_layer = 11
	min_copy_count = 2
	max_copy_count = 6
	thinning_layer = 5
	quiet_skip_count = 2
	round_ms = 550
	trees_per_round = 1
	batch_size = 20
	min_pool_size = 6
	slot_ms = 200
	branch_slot_ms = 60
	guard_ms = 110
	max_burst_size = 6
	max_broadcast_rate = 20
	[network]
	round_trip_ms = [30, 160]
	jitter_ms = 5
	loss = 0.005
	`

// statusRecorder keeps one status of its node for each second of the run.
type statusRecorder struct {
	node.Core
	firstTickAt clock.Local
	statuses    []node.Status
}

func (recorder *statusRecorder) Tick(now clock.Local) {
	recorder.Core.Tick(now)
	if len(recorder.statuses) == 0 {
		recorder.firstTickAt = now
	}
	if now.Sub(recorder.firstTickAt) >= time.Duration(len(recorder.statuses))*time.Second {
		recorder.statuses = append(recorder.statuses, recorder.GetStatus(now))
	}
}

// directoryCounter counts the heartbeats that its node receives.
type directoryCounter struct {
	node.Core
	heartbeatCount *atomic.Int64
}

func (core directoryCounter) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if packet.Heartbeat != nil {
		core.heartbeatCount.Add(1)
	}
	core.Core.HandlePacket(now, from, packet)
}

// monitoredRun has the statuses of one peer that no fault hits, by second of the workload.
type monitoredRun struct {
	*Result
	statuses       []node.Status
	heartbeatCount atomic.Int64
}

func runMonitoredPlan(t *testing.T, plan *scenario.Plan) *monitoredRun {
	observer := roster.Index(1)
	for slices.ContainsFunc(plan.Events, func(event scenario.Event) bool { return slices.Contains(event.Peers, observer) }) {
		observer++
	}
	run, recorder := &monitoredRun{}, &statusRecorder{}
	run.Result = runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if config.Self == observer {
			recorder.Core = core
			return recorder
		}
		return directoryCounter{core, &run.heartbeatCount}
	}})
	run.statuses = recorder.statuses[int(plan.WarmUp):]
	assertPromisesHold(t, run.Report)
	return run
}

func TestCrashedRelaysAreLeftOutSoonWithOneHeartbeatPerSecond(t *testing.T) {
	t.Parallel()
	const crashCount, firstCrashSecond = 12, 10
	text := mergingNetwork + "[[phase]]\nduration_s = 35\nrate = 5\npayload_size = 64\n"
	for index := range crashCount {
		text += fmt.Sprintf("[[fault]]\nkind = 'crash'\nshare = 0.005\nat_s = %d\nduration_s = 15\n", firstCrashSecond+index)
	}
	plan := scenariotest.ParsePlan(t, text)
	run := runMonitoredPlan(t, plan)
	totalSeconds := 0
	for index, crash := range plan.Events[:crashCount] {
		isLeftOut := func(status node.Status) bool { return status.Absence.Contains(crash.Peers[0]) }
		secondCount := slices.IndexFunc(run.statuses[firstCrashSecond+index:], isLeftOut)
		if secondCount < 0 {
			t.Fatalf("crashed relay %d was never left out", crash.Peers[0])
		}
		totalSeconds += secondCount
	}
	if mean := float64(totalSeconds) / crashCount; mean > 5.5 {
		t.Errorf("senders avoided a crashed relay after %.1f s on average; expected at most 5.5 s", mean)
	}
	t.Logf("mean %.1f s", float64(totalSeconds)/crashCount)
	if limit := int64(plan.PeerCount * (int(plan.WarmUp) + len(run.statuses))); run.heartbeatCount.Load() > limit {
		t.Errorf("the directory received %d heartbeats; expected at most %d, which is one per relay and second", run.heartbeatCount.Load(), limit)
	}
}

func TestPaceFollowsTheLoadAndTheDirectory(t *testing.T) {
	t.Parallel()
	t.Run("trees", func(t *testing.T) { checkPace(t, "channel_share = 1\nchannel_length = 1\nunlimited = true", 0) })
	// A window of 10 rounds at the quiet pace hides its tip from the monitor for 15 s.
	t.Run("windows", func(t *testing.T) { checkPace(t, "", 15) })
}

// checkPace takes further keys of the busy phase, and the seconds by which everything after its start may be later.
func checkPace(t *testing.T, busyKeys string, delay int) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, mergingNetwork+fmt.Sprintf(`
		[[phase]]
		duration_s = 70
		rate = 0.5
		payload_size = 64
		channel_share = 0.5
		[[phase]]
		duration_s = 15
		rate = 10
		payload_size = 64
		%s
		[[phase]]
		duration_s = %d
		rate = 0.5
		payload_size = 64
		channel_share = 0.5
		[[fault]]
		kind = "directory_loss"
		at_s = %d`, busyKeys, 115+delay, 170+delay))
	run := runMonitoredPlan(t, plan)
	for _, period := range []struct {
		firstSecond int
		isQuiet     bool
	}{{30, false}, {60, true}, {80 + delay, false}, {135, false}, {162 + delay, true}, {193 + delay, false}} {
		// 5 s have 9 rounds.
		first, last := run.statuses[period.firstSecond], run.statuses[period.firstSecond+5]
		treeCount := last.Counters[counter.TreeEmitted] - first.Counters[counter.TreeEmitted]
		if period.isQuiet && (treeCount < 2 || treeCount > 4) || !period.isQuiet && treeCount < 8 {
			t.Errorf("%d trees in the 5 s from second %d; expected quiet to be %t", treeCount, period.firstSecond, period.isQuiet)
		}
	}
	for second, status := range run.statuses[:170+delay] {
		absentCount := len(slices.DeleteFunc(slices.Clone(status.Absence), func(bits byte) bool { return bits == 0 }))
		if absentCount > 0 || status.HopSuccess < 0.99 {
			t.Errorf("second %d: the bitmap leaves out %v, and hop success is %.3f; expected nobody and at least 0.99",
				second, status.Absence, status.HopSuccess)
		}
	}
}
