package experiment

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
)

// TestSampledStreamsCatchWeakNetwork records one simulation both in memory and as
// the streams of real colluders.
func TestSampledStreamsCatchWeakNetwork(t *testing.T) {
	t.Parallel()
	loaded, err := scenario.Load("../../../../scenarios/controls/short-tree.toml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := loaded.Expand()
	if err != nil {
		t.Fatal(err)
	}
	isColluder, streams := adversary.NewConfig(plan).IsColluder, make([]bytes.Buffer, plan.PeerCount)
	result, complete, err := Simulate(t.Context(), plan, sim.Options{WrapCore: func(core node.Core, config node.Config) node.Core {
		if !isColluder[config.Self] {
			return core
		}
		return observation.NewStreamingCore(core, config, isColluder, 0.5, &streams[config.Self], func(err error) { t.Error(err) })
	}})
	if err != nil {
		t.Fatal(err)
	}
	files := fstest.MapFS{}
	for index := range streams {
		files[fmt.Sprintf("colluder-%d.gob", index)] = &fstest.MapFile{Data: streams[index].Bytes()}
	}
	origin := clock.Local(-sim.GetScenarioTime(plan.Peers[0], 0))
	checkIncompleteStreams(t, plan, *result.Report, files, origin)
	sampled, err := AnalyzeFiles(plan, result.Report, files, origin)
	if err != nil {
		t.Fatal(err)
	}
	if share := float64(len(sampled.Truths)) / float64(len(complete.Truths)); share < 0.3 || share > 0.7 {
		t.Errorf("%.2f of the broadcasts were scored; expected about 0.5", share)
	}
	if named := result.Report.NamedShareDetails.ByEstimator["adversarial_path"]; named.Low <= 0.05 || named.SampleCount != len(sampled.Truths) {
		t.Errorf("adversarial_path named %s; expected significantly more than 5%% of %d", named, len(sampled.Truths))
	}
	// A stream lacks the last half second.
	if count := len(complete.Log.Rounds) - 4; !reflect.DeepEqual(sampled.Log.Rounds[:count], complete.Log.Rounds[:count]) {
		t.Error("the streams hold other rounds than the memory")
	}
	messagesByID := map[string]*observation.Message{}
	for _, seen := range complete.Log.Messages {
		messagesByID[seen.ID] = seen
	}
	for _, seen := range sampled.Log.Messages {
		if !reflect.DeepEqual(seen, messagesByID[seen.ID]) {
			t.Fatalf("the streams hold %+v; expected %+v", seen, messagesByID[seen.ID])
		}
	}
}

// checkIncompleteStreams keeps all, half or none of the last colluder's stream.
func checkIncompleteStreams(t *testing.T, plan *scenario.Plan, report checker.Report, files fstest.MapFS, origin clock.Local) {
	t.Helper()
	name := fmt.Sprintf("colluder-%d.gob", report.ColluderUptimes[len(report.ColluderUptimes)-1].Peer)
	stream := files[name].Data
	for _, size := range []int{len(stream), len(stream) / 2, 0} {
		shortened := maps.Clone(files)
		shortened[name], report.NotChecked = &fstest.MapFile{Data: stream[:size]}, nil
		if _, err := AnalyzeFiles(plan, &report, shortened, origin); err != nil {
			t.Fatal(err)
		}
		isListed := slices.ContainsFunc(report.NotChecked, func(omitted checker.Omission) bool {
			return strings.Contains(omitted.Message, "missing or ends early")
		})
		if isListed != (size < len(stream)) {
			t.Errorf("with %d of %d bytes of %s, not_checked is %v", size, len(stream), name, report.NotChecked)
		}
	}
}
