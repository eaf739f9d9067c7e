package scenario

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"treecast/internal/format/shape"
)

func TestExplicitZeroIsNotReplacedByADefault(t *testing.T) {
	const head = "peers = 100\n" + onePhase
	plan := mustExpand(t, `peers = 100
		phase = [{duration_s = 10, burst_share = 1, Burst_Window_S = 0}]
		fault = [{kind = "crash", share = 0.1, duration_s = 1, disk = "rolled_back", rollback_s = 0}]`, Overrides{})
	if plan.Phases[0].BurstWindow != 0 || plan.Faults[0].Rollback != 0 {
		t.Errorf("burst_window_s is %v and rollback_s is %v; expected 0", plan.Phases[0].BurstWindow, plan.Faults[0].Rollback)
	}
	for key, document := range map[string]string{
		"payload_size": head + "payload_size = 0", "hosts": head + "[[fault]]\nkind = \"host_loss\"\nhosts = 0",
	} {
		if _, err := Parse([]byte(document), Overrides{}); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("with %s = 0, Parse returned %v; expected an error that names the key", key, err)
		}
	}
}

func TestFanoutOverrideKeepsExplicitLayers(t *testing.T) {
	plan := mustExpand(t, "peers = 1000\nparameters = {merge_layer = 4}\n"+onePhase, Overrides{Fanout: shape.Fanout{6, 1, 1, 1, 1, 1}})
	if parameters := plan.Parameters; parameters.MergeLayer != 4 || parameters.ThinningLayer != 0 {
		t.Errorf("merge_layer is %d and thinning_layer is %d; expected 4 and 0", parameters.MergeLayer, parameters.ThinningLayer)
	}
}

func TestFaultThatMissesStoppedPeersIsListed(t *testing.T) {
	for second, expected := range map[string][]string{
		`{kind = "directory_loss", at_s = 8}`:              {"fault directory_loss at 8 s"},
		`{kind = "crash", share = 0.5, at_s = 8}`:          {"fault crash at 8 s"},
		`{kind = "restart_all", at_s = 8, duration_s = 1}`: {"fault restart_all at 8 s for 80 stopped peers"},
		`{kind = "crash", share = 1, at_s = 10}`:           nil,
	} {
		plan := mustExpand(t, `peers = 100
			adversary = {share = 0.2}
			fault = [{kind = "pause", share = 1, at_s = 5, duration_s = 5}, `+second+"]\n"+onePhase, Overrides{})
		if !slices.Equal(plan.NotApplied, expected) {
			t.Errorf("with %s, NotApplied is %q; expected %q", second, plan.NotApplied, expected)
		}
	}
}

func TestInlineFaultRefusesAKeyOfAnotherKind(t *testing.T) {
	const expected = `line 2: fault[1].disk does not apply to kind "pause"`
	document := "peers = 100\n" + `fault = [{kind = "pause", share = 0.1, duration_s = 2, disk = "empty"}]` + "\n" + onePhase
	if _, err := Parse([]byte(document), Overrides{}); err == nil || err.Error() != expected {
		t.Errorf("Parse returned %v; expected %q", err, expected)
	}
}

// Some of them do not demand recovery, which would await deferrals of hours. Only those whose leaves release nothing may leave other tips pending.
func TestAnonymityScenariosAllowNoStuckTips(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/anonymity/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no scenario (error: %v)", err)
	}
	for _, path := range paths {
		if loaded, err := Load(path, Overrides{}); err != nil || loaded.AllowsPending && loaded.Control.FailedBurstCount < 200 {
			t.Errorf("%s has allow_pending (error: %v)", path, err)
		}
	}
}

func TestShippedScenariosDemandRecovery(t *testing.T) {
	for _, pattern := range []string{"*.toml", "hosts/*.toml"} {
		paths, err := filepath.Glob("../../../scenarios/" + pattern)
		if err != nil || len(paths) == 0 {
			t.Fatalf("no scenario matches %s (error: %v)", pattern, err)
		}
		for _, path := range paths {
			if loaded, err := Load(path, Overrides{}); err != nil || loaded.AllowsPending || !loaded.RequiresRecovery {
				t.Errorf("%s has allow_pending or lacks require_recovery (error: %v)", path, err)
			}
		}
	}
}
