package scenario_test

import (
	"slices"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

const idlePhase = "\nphase = [{duration_s = 10}]"

func TestDirectoriesAreTheFirstRelaysOfDifferentHosts(t *testing.T) {
	for document, expected := range map[string][]roster.Index{
		"peers = 15":                      {0, 1, 2, 3},
		"peers = 16\nno_directory = true": {0, 1, 2, 3, 4, 5},
		"peers = 40\npeers_per_host = 5":  {0, 5, 10, 15, 20, 25},
		"peers = 30\npeers_per_host = 10": {0, 1, 10, 11, 20, 21},
	} {
		plan := scenariotest.ParsePlan(t, document+idlePhase)
		hasMonitor := slices.ContainsFunc(plan.Peers, func(peer scenario.Peer) bool { return peer.IsMonitor })
		if !slices.Equal(plan.Directories, expected) || hasMonitor == plan.HasNoDirectory {
			t.Errorf("%q has the directories %v, and a monitor: %t; expected %v", document, plan.Directories, hasMonitor, expected)
		}
	}
}

func TestFaultsSelectThePresentDirectories(t *testing.T) {
	for faults, expected := range map[string][]roster.Index{
		`{kind = "directory_loss"}`:                                                                   {0},
		`{kind = "directory_loss", count = 9}`:                                                        {0, 1, 2, 3},
		`{kind = "pause", directories = 2}`:                                                           {0, 1},
		`{kind = "directory_loss"}, {kind = "directory_loss", at_s = 1}`:                              {1},
		`{kind = "directory_replacement", count = 3}, {kind = "directory_loss", at_s = 1, count = 2}`: {3, 4},
	} {
		plan := scenariotest.ParsePlan(t, "peers = 12\nfault = ["+faults+"]"+idlePhase)
		if actual := plan.Events[len(plan.Events)-1].Peers; !slices.Equal(actual, expected) || len(plan.NotApplied) > 0 {
			t.Errorf("%s affects %v, and ignores %q; expected %v and nothing", faults, actual, plan.NotApplied, expected)
		}
	}
}

func TestRetentionSetsTheHistoryUnlessAParameterDoes(t *testing.T) {
	plan := scenariotest.ParsePlan(t, "peers = 8\nretention = {max_age_s = 44.5, max_size_mib = 3}\nparameters = {history_mib = 7}"+idlePhase)
	if plan.Parameters.HistoryS != 45 || plan.Parameters.HistoryMiB != 7 {
		t.Errorf("the history is %d s and %d MiB; expected 45 s and 7 MiB", plan.Parameters.HistoryS, plan.Parameters.HistoryMiB)
	}
}
