package defect

import (
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// requireDetection runs document without a defect, which must pass, and with wrap, which must show violation.
func requireDetection(t *testing.T, document string, wrap Wrapper, violation string) {
	t.Helper()
	for _, applied := range []Wrapper{nil, wrap} {
		result, err := sim.Run(t.Context(), scenariotest.ParsePlan(t, document), sim.Options{WorkerCount: 1, WrapCore: applied})
		if err != nil {
			t.Fatal(err)
		}
		_, violations, _ := strings.Cut(result.Report.FormatSummary(), "BROKEN")
		if applied == nil && violations != "" || applied != nil && !strings.Contains(violations, violation) {
			t.Errorf("expected %q only with the defect (applied: %t):\n%s", violation, applied != nil, result.Report.FormatSummary())
		}
	}
}

func TestPauseOfAllPeersOnlyExtendsTheDeadline(t *testing.T) {
	t.Parallel()
	wrap, err := New("deliver-late")
	if err != nil {
		t.Fatal(err)
	}
	requireDetection(t, `fault = [{kind = "pause", at_s = 15, duration_s = 1.1, share = 1}]`+network, wrap, "after more than 30 s")
}

// restoreIgnorer accepts only the broadcasts that were submitted since its start.
type restoreIgnorer struct {
	node.Core
	isSubmitted map[message.ID]bool
}

func (core restoreIgnorer) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	receipt, err := core.Core.Submit(now, submission)
	core.isSubmitted[receipt.ID] = true
	return receipt, err
}

func (core restoreIgnorer) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	actions.Receipts = slices.DeleteFunc(actions.Receipts, func(receipt outbox.Receipt) bool { return !core.isSubmitted[receipt.ID] })
	return actions
}

func TestBroadcastOnARolledBackDiskNeedsAFinalAnswer(t *testing.T) {
	t.Parallel()
	requireDetection(t, `fault = [{kind = "crash", at_s = 20, duration_s = 1, share = 0.25, disk = "rolled_back", rollback_s = 0.1}]`+network,
		func(core node.Core, _ node.Config) node.Core { return restoreIgnorer{core, map[message.ID]bool{}} }, "still pending")
}

// falseDeferrer always announces a deferral, and withholds its acceptances for 5 minutes after its first submission.
type falseDeferrer struct {
	node.Core
	now, releaseAt clock.Local
	withheld       []outbox.Receipt
}

func (core *falseDeferrer) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	if core.releaseAt == 0 {
		core.releaseAt = now.Add(5 * time.Minute)
	}
	return core.Core.Submit(now, submission)
}

func (core *falseDeferrer) GetStatus(now clock.Local) node.Status {
	status := core.Core.GetStatus(now)
	core.now, status.Warnings = now, append(status.Warnings, node.Warning{Code: "broadcast_deferred"})
	return status
}

func (core *falseDeferrer) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	if core.now >= core.releaseAt {
		actions.Receipts, core.withheld = append(actions.Receipts, core.withheld...), nil
		return actions
	}
	for index, receipt := range actions.Receipts {
		if receipt.State == outbox.StateAccepted {
			core.withheld = append(core.withheld, receipt)
			neverAccept(&actions.Receipts[index])
		}
	}
	return actions
}

func TestDeferralWithinTheHourOfSubmissionExtendsNoLimit(t *testing.T) {
	t.Parallel()
	requireDetection(t, "require_recovery = true"+network,
		func(core node.Core, _ node.Config) node.Core { return &falseDeferrer{Core: core} }, "pending at a running sender")
}

func TestDeferralWithoutAnOutageIsNotPermittedInALargeNetwork(t *testing.T) {
	t.Parallel()
	requireDetection(t, "require_recovery = true\nlarge_network_rules = true"+network,
		func(core node.Core, _ node.Config) node.Core { return &falseDeferrer{Core: core} }, "pending at a running sender")
}

func TestRetentionExcusesNoFailureOfAYoungBroadcast(t *testing.T) {
	t.Parallel()
	requireDetection(t, "require_recovery = true\nretention = {max_age_s = 60}"+network, newReceiptEditor(failInsteadOfAccepting), "broadcasts that failed")
}

func TestForkExcusesOnlyItsOwnBroadcasts(t *testing.T) {
	t.Parallel()
	const rollback = `fault = [{kind = "restart_all", at_s = 20, duration_s = 1, disk = "rolled_back", rollback_s = 5}]`
	result, err := sim.Run(t.Context(), scenariotest.ParsePlan(t, rollback+network), sim.Options{WorkerCount: 1, WrapCore: newReceiptEditor(acceptEarly)})
	if err != nil {
		t.Fatal(err)
	}
	if summary := result.Report.FormatSummary(); !strings.Contains(summary, "the chain has forked") || !strings.Contains(summary, "BROKEN I4") {
		t.Errorf("expected a permitted fork, and a violation of I4:\n%s", summary)
	}
}

// poolInflater reports a pool beyond its bound during the first 30 s of its process.
type poolInflater struct {
	node.Core
	startedAt clock.Local
}

func (core poolInflater) GetStatus(now clock.Local) node.Status {
	status := core.Core.GetStatus(now)
	if now.Sub(core.startedAt) < 30*time.Second {
		status.Chain.PooledCount += 1 << 20
	}
	return status
}

func TestPoolIsSampledBeforeTheDrain(t *testing.T) {
	t.Parallel()
	requireDetection(t, network, func(core node.Core, _ node.Config) node.Core { return poolInflater{core, core.NextTick()} }, "I11")
}

func TestFloorMustKeepTheHistory(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, shortHistory+network)
	// The roster is signed by then, so the directories keep 10 s where the checker expects 60.
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, AtBarrier: func(time.Duration) { plan.Parameters.HistoryS = 60 }})
	if err != nil {
		t.Fatal(err)
	}
	if summary := result.Report.FormatSummary(); !strings.Contains(summary, "I7: broadcasts that the floor passed within the history") {
		t.Errorf("expected an early floor:\n%s", summary)
	}
}
