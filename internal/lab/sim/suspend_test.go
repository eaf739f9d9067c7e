package sim

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/scenariotest"
)

// timeObserver records the longest step between the times that a process is given.
type timeObserver struct {
	node.Core
	first, latest clock.Local
	longestStep   time.Duration
}

func (observer *timeObserver) Tick(now clock.Local) {
	if observer.first == 0 {
		observer.first, observer.latest = now, now
	}
	observer.longestStep, observer.latest = max(observer.longestStep, now.Sub(observer.latest)), now
	observer.Core.Tick(now)
}

func (observer *timeObserver) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	observer.latest = now
	observer.Core.HandleFrame(now, link, frame)
}

func TestSuspendOfDaysStopsTheMonotonicClock(t *testing.T) {
	plan := scenariotest.ParsePlan(t, `
		peers = 8
		cipher_suite = "fast"
		network = {round_trip_ms = 50}
		phase = [{duration_s = 5}, {duration_s = 216_030}, {duration_s = 5, rate = 2}]
		fault = [
			{kind = "suspend", at_s = 1, duration_s = 216_010, share = 0.1},
			{kind = "restart_all", at_s = 2, duration_s = 216_000},
		]`)
	observers := make([]*timeObserver, plan.PeerCount)
	result := runPlan(t, plan, Options{WrapCore: func(core node.Core, config node.Config) node.Core {
		observers[config.Self] = &timeObserver{Core: core}
		return observers[config.Self]
	}})
	assertPromisesHold(t, result.Report)
	suspended := observers[plan.Events[0].Peers[0]]
	if uptime := suspended.latest.Sub(suspended.first); suspended.longestStep > time.Second || uptime < 40*time.Second {
		t.Errorf("the suspended node saw a step of %s in %s; expected none, and at least 40 s", suspended.longestStep, uptime)
	}
}

func TestLargeNetworkRulesRunOnlyOnRequest(t *testing.T) {
	for keys, isLarge := range map[string]bool{"": false, "large_network_rules = true": true} {
		plan := scenariotest.ParsePlan(t, keys+`
			peers = 8
			cipher_suite = "fast"
			phase = [{duration_s = 1}]`)
		runPlan(t, plan, Options{WrapCore: func(core node.Core, config node.Config) node.Core {
			if config.Roster.IsLarge() != isLarge {
				t.Errorf("with %q, the roster is large: %t; expected %t", keys, !isLarge, isLarge)
			}
			return core
		}})
	}
}
