package defect

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// network loses enough packets that some
// messages arrive before their predecessors. Its slots have no time for a repair.
const network = `
	peers = 16
	cipher_suite = "fast"
	drain_limit_s = 70
	parameters = {fanout = [2, 1], parity_fragments = 0, max_burst_size = 1, slot_ms = 80, guard_ms = 60}
	network = {round_trip_ms = 50, loss = 0.05}
	[[phase]]
	duration_s = 30
	rate = 4
	payload_size = 64
	channel_share = 0.7
	channel_length = 3
	channel_spacing_s = 0.1
	`

const (
	killAccepted    = `fault = [{kind = "kill_sender", when = "accepted", share = 0.2, disk = "empty", duration_s = 1}]`
	killPending     = `fault = [{kind = "kill_sender", when = "pending", share = 0.3, duration_s = 1}]`
	requireRecovery = `require_recovery = true`
	longOutage      = `fault = [{kind = "crash", at_s = 0, duration_s = 25, share = 0.05}]`
	shortHistory    = "retention = {max_age_s = 10}\n"
	restartAfterGap = shortHistory + `fault = [{kind = "crash", at_s = 0, duration_s = 15, share = 0.05}, {kind = "crash", at_s = 19, duration_s = 1, share = 0.05}]`
	directoryOutage = `fault = [{kind = "directory_loss", at_s = 5, duration_s = 20, count = 3}]`
	fullDisks       = `fault = [{kind = "full_disk", at_s = 5, duration_s = 10, share = 1}]`
)

// expectations lists, for each defect, the fault that exposes it and the
// violations that follow, as a promise and a part of the message.
var expectations = map[string]struct {
	fault      string
	violations []string
}{
	"accept-early":   {killAccepted, []string{"P1 never reached 99%", "I4 before a checkpoint had replicated"}},
	"deliver-late":   {"", []string{"P1 after more than 30 s"}},
	"skip-catch-up":  {longOutage, []string{"P1 neither caught up nor showed a gap"}},
	"false-blocked":  {requireRecovery, []string{"P1 gaps although"}},
	"duplicate":      {"", []string{"P2 repeated deliveries"}},
	"corrupt":        {"", []string{"P2 bytes that nobody submitted"}},
	"misnumber":      {"", []string{"P2 another ID, tag or sequence", "P3 contradicts the order of storage"}},
	"reorder":        {"", []string{"P3 after a later broadcast", "P3 skip a predecessor", "I6 without a position"}},
	"send-refused":   {"", []string{"P5 refused submissions that were delivered"}},
	"swallow":        {"", []string{"P5 never answered"}},
	"never-accept":   {"", []string{"P5 still pending"}},
	"refuse-valid":   {"", []string{"P5 unexpected error"}},
	"extra-copies":   {"", []string{"P5 copies for one attempt"}},
	"forget-pending": {killPending, []string{"health no longer knows its pending broadcast"}},

	"fork-chain":        {"", []string{"I1 two valid checkpoints"}},
	"sign-unsynced":     {"", []string{"I2 had not synced"}},
	"list-twice":        {"", []string{"I3 listed twice"}},
	"skip-poll":         {fullDisks, []string{"I4 most relays were honest and lacked them"}},
	"skip-positions":    {"", []string{"I7 neither delivered nor in a gap"}},
	"false-gap":         {"", []string{"I7 above the floor"}},
	"fail-listed":       {"", []string{"I8 failed broadcasts that are listed"}},
	"forget-bar":        {restartAfterGap, []string{"I6 below the bar"}},
	"fail-late":         {shortHistory, []string{"I8 failed broadcasts that are listed"}},
	"repeat-returned":   {directoryOutage, []string{"I9 repeated more than twice"}},
	"accept-on-arrival": {"", []string{"I10 before the moment"}},
	"grow-database":     {"", []string{"I11 database"}},
	"keep-pooled":       {requireRecovery, []string{"health in its pool"}},
}

func simulate(t *testing.T, fault string, wrap Wrapper) *checker.Report {
	t.Helper()
	plan := scenariotest.ParsePlan(t, fault+network)
	// The outage hits a defective member, and no other: members that catch up
	// together announce the history to each other as live messages.
	for index := range plan.Events {
		if fault == directoryOutage {
			break
		}
		plan.Events[index].Peers = []roster.Index{memberInterval - 1}
		if fault == fullDisks { // They spare the directories.
			plan.Events[index].Peers = []roster.Index{6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
		}
	}
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: wrap})
	if err != nil {
		t.Fatal(err)
	}
	return result.Report
}

func TestEachDefectFailsItsChecks(t *testing.T) {
	t.Parallel()
	if tested := slices.Sorted(maps.Keys(expectations)); !slices.Equal(tested, ListNames()) {
		t.Fatalf("the tested defects are %q; expected %q", tested, ListNames())
	}
	for name, expected := range expectations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wrap, err := New(name)
			if err != nil {
				t.Fatal(err)
			}
			report := simulate(t, expected.fault, wrap)
			for _, violation := range expected.violations {
				promise, text, _ := strings.Cut(violation, " ")
				if !slices.ContainsFunc(report.Violations, func(actual checker.Violation) bool {
					return actual.Promise == promise && strings.Contains(actual.Message, text)
				}) {
					t.Errorf("expected the violation %q:\n%s", violation, report.FormatSummary())
				}
			}
		})
	}
}

func TestSameScenariosPassWithoutADefect(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"", killAccepted, killPending, longOutage, requireRecovery, fullDisks, shortHistory, restartAfterGap, directoryOutage} {
		if report := simulate(t, fault, nil); len(report.Violations) > 0 || report.Accepted == 0 {
			t.Errorf("with %q, expected accepted broadcasts and no violation:\n%s", fault, report.FormatSummary())
		}
	}
}

func TestBriefExcessWaivesNoDeadline(t *testing.T) {
	t.Parallel()
	wrap, err := New("deliver-late")
	if err != nil {
		t.Fatal(err)
	}
	plan := scenariotest.ParsePlan(t, `fault = [{kind = "pause", at_s = 15, duration_s = 0.01, share = 1}]`+network)
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: wrap})
	if err != nil {
		t.Fatal(err)
	}
	if report := result.Report; report.Late == 0 || report.BeyondBound > 0 {
		t.Errorf("expected late broadcasts, and none beyond the fault bound:\n%s", report.FormatSummary())
	}
}

func TestUnknownDefectListsTheNames(t *testing.T) {
	if _, err := New("unknown"); err == nil || !strings.Contains(err.Error(), "accept-early, accept-on-arrival") {
		t.Errorf("New returned %v; expected an error that lists the defects", err)
	}
}

func TestRunWaitsForTheRestartOfKilledSenders(t *testing.T) {
	t.Parallel()
	wrap, err := New("forget-pending")
	if err != nil {
		t.Fatal(err)
	}
	// The second restart is beyond the drain limit.
	for _, duration := range []string{"40", "200"} {
		report := simulate(t, strings.Replace(killPending, "share = 0.3, duration_s = 1", "share = 0.05, duration_s = "+duration, 1), wrap)
		if !strings.Contains(report.FormatSummary(), "no longer knows its pending broadcast") {
			t.Errorf("with a restart after %s s, expected a forgotten broadcast:\n%s", duration, report.FormatSummary())
		}
	}
	report := simulate(t, `fault = [{kind = "kill_sender", when = "pending", share = 0.02}]`, wrap)
	if !strings.Contains(report.FormatSummary(), "have no final answer") {
		t.Errorf("without a restart, expected the pending broadcasts in not_checked:\n%s", report.FormatSummary())
	}
}
