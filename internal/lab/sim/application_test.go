package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/checker"
	"treecast/internal/testutil/scenariotest"
)

// lateReporter keeps running, but reports each acceptance 10 s after it has stored it.
type lateReporter struct {
	node.Core
	now      clock.Local
	withheld []outbox.Receipt
	dueTimes []clock.Local
}

func (core *lateReporter) Tick(now clock.Local) {
	core.now = now
	core.Core.Tick(now)
}

func (core *lateReporter) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	actions.Receipts = slices.DeleteFunc(actions.Receipts, func(receipt outbox.Receipt) bool {
		if receipt.State == outbox.StateAccepted {
			core.withheld, core.dueTimes = append(core.withheld, receipt), append(core.dueTimes, core.now.Add(10*time.Second))
		}
		return receipt.State == outbox.StateAccepted
	})
	for len(core.withheld) > 0 && core.dueTimes[0] <= core.now {
		actions.Receipts, core.withheld, core.dueTimes = append(actions.Receipts, core.withheld[0]), core.withheld[1:], core.dueTimes[1:]
	}
	return actions
}

// earlyWriter stores pending broadcasts as accepted, and so reports that after a restart.
type earlyWriter struct{ node.Core }

func (core earlyWriter) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	if actions.OutboxWrite != nil {
		for index := range actions.OutboxWrite.Records {
			actions.OutboxWrite.Records[index].Receipt.State = outbox.StateAccepted
		}
	}
	return actions
}

// restartAcceptor reports every broadcast as accepted when asked after a restart.
type restartAcceptor struct{ node.Core }

func (core restartAcceptor) GetReceipt(id message.ID) (outbox.Receipt, bool) {
	receipt, isKnown := core.Core.GetReceipt(id)
	receipt.State = outbox.StateAccepted
	return receipt, isKnown
}

// The acceptances that an interrupted write does excuse are in fuzz/testdata/acceptance-reported-*.
func TestOnlyAnInterruptedWriteExcusesAReportInAMinority(t *testing.T) {
	t.Parallel()
	// Everything is submitted before the cut, so only the time of acceptance can break the rule.
	const network = `
		peers = 30
		cipher_suite = "fast"
		drain_limit_s = 40
		network = {round_trip_ms = [30, 160]}
		phase = [{duration_s = 9, rate = 10, payload_size = 8}]
		[[fault]]
		kind = "partition"
		share = 0.3
		duration_s = 30
		`
	// Without a restart, the cut must follow the first acceptances.
	const lateCut = `at_s = 19`
	const restart = `at_s = 10
		[[fault]]
		kind = "restart_all"
		at_s = 9
		duration_s = 11`
	for name, test := range map[string]struct {
		fault      string
		wrap       func(node.Core) node.Core
		isViolated bool
	}{
		"correct":                {lateCut, func(core node.Core) node.Core { return core }, false},
		"correct with a restart": {restart, func(core node.Core) node.Core { return core }, false},
		"reports late":           {lateCut, func(core node.Core) node.Core { return &lateReporter{Core: core} }, true},
		"writes early":           {restart, func(core node.Core) node.Core { return earlyWriter{core} }, true},
		"accepts at a restart":   {restart, func(core node.Core) node.Core { return restartAcceptor{core} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), scenariotest.ParsePlan(t, network+test.fault), Options{
				WorkerCount: 1, WrapCore: func(core node.Core, _ node.Config) node.Core { return test.wrap(core) },
			})
			if err != nil {
				t.Fatal(err)
			}
			if isViolated := slices.ContainsFunc(result.Report.Violations, func(violation checker.Violation) bool {
				return strings.Contains(violation.Message, "within a minority")
			}); isViolated != test.isViolated {
				t.Errorf("the rule for minorities is violated: %t; expected %t: %v", isViolated, test.isViolated, result.Report.Violations)
			}
		})
	}
}
