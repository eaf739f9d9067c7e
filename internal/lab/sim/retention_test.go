package sim

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/testutil/scenariotest"
)

func TestForwardClockStepRemovesNothing(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `retention = {max_age_s = 3600}
		fault = [{kind = "clock_step", at_s = 8, share = 0.2, step_s = 7200}, {kind = "restart_all", at_s = 12, duration_s = 1}]`+smallNetwork)
	var logs []inbox.Log
	report := runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		logs = append(logs, config.Log)
		return core
	}}).Report
	assertPromisesHold(t, report)
	for _, log := range logs {
		if log.Start() != 0 || log.End() == 0 {
			t.Fatalf("a log has positions %d to %d; expected entries from 0 on", log.Start(), log.End())
		}
	}
}
