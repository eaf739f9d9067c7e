package adversary

import (
	"fmt"
	"testing"

	"treecast/internal/core/counter"
	"treecast/internal/testutil/scenariotest"
)

// The behaviors that build or change cells must give them the pairs and header sizes of a tree with a merge.
func TestBehaviorsAffectTreesWithAMerge(t *testing.T) {
	t.Parallel()
	for settings, event := range map[string]counter.Event{
		`behavior = "flood"`:        counter.BatchFlooded,
		`behavior = "flood-relays"`: counter.BatchFlooded,
		`behavior = "tag"`:          counter.CellDroppedInvalid,
		`behavior = "forge"`:        counter.CellDroppedInvalid,
		`behavior = "replay"`:       counter.CellDroppedReplay,
		`behavior = "delay"`:        counter.CellDroppedLate,
		`flood_audits = true, corrupt_directory = true, directory_victim_share = 0.2`: counter.BatchFlooded,
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
				peers = 40
				cipher_suite = "fast"
				drain_limit_s = 2
				allow_pending = true
				adversary = {share = 0.2, start_s = 1, %s}
				network = {round_trip_ms = 50}
				phase = [{duration_s = 4, rate = 2, payload_size = 8}]
				[parameters]
				fanout = [3, 1, 1, 1, 1, 1]
				merge_layer = 6
				min_copy_count = 1
				max_copy_count = 2
				thinning_layer = 3
				max_broadcast_rate = 5
				batch_size = 2
				slot_ms = 200`, settings))
			result := runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore)
			if name, _ := event.Describe(); result.Counters[event] == 0 || len(result.Report.Violations) > 0 {
				t.Errorf("%s is %d; expected more than 0, and no violation:\n%s", name, result.Counters[event], result.Report.FormatSummary())
			}
		})
	}
}
