package sim

import (
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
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
	if result.Report.Pending > 0 || result.Report.Busy > 0 {
		t.Error(result.Report.FormatSummary())
	}
}
