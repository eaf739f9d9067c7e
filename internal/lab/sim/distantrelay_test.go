package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/scenariotest"
)

// statusSampler keeps a status of each second from firstAt on.
type statusSampler struct {
	node.Core
	firstAt  clock.Local
	statuses []node.Status
}

func (sampler *statusSampler) Tick(now clock.Local) {
	if sampler.Core.Tick(now); now >= sampler.firstAt.Add(time.Duration(len(sampler.statuses))*time.Second) {
		sampler.statuses = append(sampler.statuses, sampler.GetStatus(now))
	}
}

// No slot waits for a few distant relays. Only the monitor's probes may then be late, so every sender must avoid those relays throughout.
func TestDistantRelaysGetNoTreesAndLearnTheCause(t *testing.T) {
	t.Parallel()
	const distantCount, maxLateShare = 4, 0.05
	plan := scenariotest.ParsePlan(t, `
		peers = 24
		cipher_suite = "fast"
		warm_up_s = 40
		network = {round_trip_ms = 2}
		phase = [{duration_s = 60}]`)
	plan.Parameters = roster.NewDefaultParameters(50_000)
	plan.Parameters.QuietSkipCount = 0
	var distant []roster.Index
	for index := roster.Index(plan.PeerCount - 1); len(distant) < distantCount; index-- {
		if !slices.Contains(plan.Directories, index) {
			distant, plan.Peers[index].AccessDelay = append(distant, index), 180*time.Millisecond
		}
	}
	samplers := make([]*statusSampler, plan.PeerCount)
	runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		samplers[config.Self] = &statusSampler{Core: core, firstAt: clock.Local(epoch)}
		return samplers[config.Self]
	}})
	var distantLateness error
	for index, sampler := range samplers {
		isDistant := slices.Contains(distant, roster.Index(index))
		for second, status := range sampler.statuses {
			isWarned := slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == "relay_too_distant" })
			if isWarned != isDistant || slices.ContainsFunc(distant, func(relay roster.Index) bool { return !status.Absence.Contains(relay) }) {
				t.Fatalf("in second %d, relay %d uses one of %v, or has the wrong warnings %v", second, index, distant, status.Warnings)
			}
		}
		first, last := sampler.statuses[0].Counters, sampler.statuses[len(sampler.statuses)-1].Counters
		lateCount, acceptedCount := last[counter.CellDroppedLate]-first[counter.CellDroppedLate], last[counter.CellAccepted]-first[counter.CellAccepted]
		if lateCount == 0 && isDistant || float64(lateCount) < maxLateShare*float64(lateCount+acceptedCount) {
			continue
		}
		if err := fmt.Errorf("relay %d has %d late cells and %d others; expected under %v of them to be late", index, lateCount, acceptedCount, maxLateShare); isDistant {
			distantLateness = err
		} else {
			t.Error(err)
		}
	}
	knownbug.ExpectFailure(t, "distant-relays-miss-slots", distantLateness)
}
