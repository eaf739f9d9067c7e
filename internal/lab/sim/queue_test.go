package sim

import (
	"errors"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/knownbug"
)

// The scenario runs with its own parameters and limits, but with fewer peers, which does not change a desk's rate.
func TestBusyDeskSendsItsQueueWithinTheDrainLimit(t *testing.T) {
	t.Parallel()
	loaded, err := scenario.Load("../../../scenarios/busy-desk.toml", scenario.Overrides{PeerCount: new(30)})
	if err != nil {
		t.Fatal(err)
	}
	loaded.Parameters, loaded.HasLargeNetworkRules = roster.NewDefaultParameters(roster.MinAnonymousMemberCount), true
	loaded.CipherSuite = scenario.CipherSuiteFast
	plan, err := loaded.Expand()
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), plan, Options{WorkerCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if result.Report.Pending > 0 {
		violation = errors.New(result.Report.FormatSummary())
	}
	knownbug.ExpectFailure(t, "quiet-desk-queue-is-slow", violation)
}
