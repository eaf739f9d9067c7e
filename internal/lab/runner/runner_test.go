package runner

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/chain"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

const faultScenario = `
peers = 12
warm_up_s = 3
drain_limit_s = 40
network.loss = 0.1
parameters.trees_per_round = 4

[[phase]]
duration_s = 5
rate = 5
payload_size = [8, 4096]
channel_share = 0.5
channel_length = 2
channel_spacing_s = 0.2

[[fault]]
kind = "crash"
at_s = 9
duration_s = 0.5
share = 0.08
disk = "torn"

[[fault]]
kind = "pause"
at_s = 2
duration_s = 1
share = 0.08

[[fault]]
kind = "crash"
at_s = 6
duration_s = 0.5
share = 0.08
disk = "rolled_back"
rollback_s = 2

[[fault]]
kind = "crash"
at_s = 8
duration_s = 0.5
share = 0.08
disk = "empty"
`

func prepareRun(t *testing.T) (*scenario.Plan, Options) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts node processes")
	}
	parsed, err := scenario.Parse([]byte(faultScenario), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.Expand()
	if err != nil {
		t.Fatal(err)
	}
	executable := filepath.Join(t.TempDir(), "treecast.exe")
	if output, err := exec.Command("go", "build", "-o", executable, "treecast/cmd/treecast").CombinedOutput(); err != nil {
		t.Fatalf("build treecast: %v\n%s", err, output)
	}
	return plan, Options{Executable: executable, Directory: t.TempDir(), RecordDirectory: t.TempDir(), Progress: io.Discard}
}

func TestRunKeepsPromisesThroughFaults(t *testing.T) {
	plan, options := prepareRun(t)
	if err := Run(t.Context(), plan, options); err != nil {
		t.Fatal(err)
	}
	merged, err := record.Merge(plan, options.RecordDirectory, nil)
	if err != nil {
		t.Fatal(err)
	}
	report := merged.Report
	if len(report.Violations) > 0 || report.Accepted == 0 || report.Deliveries < report.Accepted*(plan.PeerCount-2) {
		t.Errorf("expected accepted broadcasts at all peers and no violation:\n%s", report.FormatSummary())
	}
	logFiles, _ := filepath.Glob(filepath.Join(options.Directory, "nodes", "*", "node.log"))
	if !slices.ContainsFunc(logFiles, func(path string) bool {
		content, err := os.ReadFile(path)
		return err == nil && bytes.Contains(content, []byte("truncating an incomplete inbox write"))
	}) {
		t.Error("no node found the torn write")
	}
	if copies := report.SenderCopiesMax; copies == nil || *copies != plan.Parameters.Fanout[0] {
		t.Errorf("expected %d copies per attempt:\n%s", plan.Parameters.Fanout[0], report.FormatSummary())
	}
	if !slices.Contains(report.NotApplied, "network.loss") {
		t.Errorf("not_applied is %q; expected network.loss", report.NotApplied)
	}
	if report.IngressRatio == nil || *report.IngressRatio < 1 || report.RelayLoadMaxOverMean == nil ||
		(runtime.GOOS == "linux" && (report.CPUUsPerDelivery == nil || report.PSSMaxMiB == nil)) {
		t.Errorf("a cost was not measured:\n%s", report.FormatSummary())
	}
}

func TestRunEndsWithItsContext(t *testing.T) {
	plan, options := prepareRun(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := Run(ctx, plan, options); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Run returned %v; expected the context's error", err)
	}
}

func TestRunFollowsBroadcastsThatSurviveARollback(t *testing.T) {
	_, options := prepareRun(t)
	// Every peer submits at once, and three of them stop long before an acceptance.
	plan := scenariotest.ParsePlan(t, `
		peers = 12
		warm_up_s = 4
		phase = [{duration_s = 1, burst_share = 1, burst_window_s = 0, payload_size = 8}]
		fault = [{kind = "crash", at_s = 4, duration_s = 0.5, share = 0.25, disk = "rolled_back", rollback_s = 0.5}]`)
	if err := Run(t.Context(), plan, options); err != nil {
		t.Fatal(err)
	}
	merged, err := record.Merge(plan, options.RecordDirectory, nil)
	if err != nil {
		t.Fatal(err)
	}
	if report := merged.Report; len(report.Violations) > 0 || report.Pending >= 3 {
		t.Errorf("expected final answers from the restored peers:\n%s", report.FormatSummary())
	}
}

func TestRunAppointsDirectoriesAfterTheirFaults(t *testing.T) {
	t.Parallel()
	_, options := prepareRun(t)
	// The two that remain are no quorum.
	plan := scenariotest.ParsePlan(t, `
		peers = 12
		warm_up_s = 3
		phase = [{duration_s = 10, rate = 4, payload_size = 8}]
		fault = [
			{kind = "directory_loss", at_s = 1, duration_s = 0.5, count = 2, disk = "empty"},
			{kind = "directory_replacement", at_s = 9, count = 1},
		]`)
	if err := Run(t.Context(), plan, options); err != nil {
		t.Fatal(err)
	}
	merged, err := record.Merge(plan, options.RecordDirectory, nil)
	if err != nil {
		t.Fatal(err)
	}
	if report := merged.Report; len(report.Violations) > 0 || report.Accepted < len(plan.Submissions)*3/4 {
		t.Errorf("expected accepted broadcasts and no violation:\n%s", report.FormatSummary())
	}
	encoded, _ := os.ReadFile(filepath.Join(options.Directory, appointment.RecordFileName))
	if epoch, err := chain.ParseTrustedEpoch(encoded); epoch.Number() < 3 || slices.Equal(appointment.ListMembers(epoch), plan.Directories) {
		t.Errorf("the last epoch is %+v with error %v; expected a repair and a replacement", epoch, err)
	}
}
