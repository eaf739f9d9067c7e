package node_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// statusTap keeps the status of its core's latest tick. If forge is set, the core receives
// what that returns in place of each bitmap, as from a colluding neighbor.
type statusTap struct {
	node.Core
	status *node.Status
	forge  func(issuedAt clock.Network) []byte
}

func (tap statusTap) Tick(now clock.Local) {
	tap.Core.Tick(now)
	*tap.status = tap.GetStatus(now)
}

func (tap statusTap) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	const conflictMarker = 2
	if tap.forge != nil && frame.Bitmap != nil && frame.Bitmap[0] != conflictMarker {
		frame = new(*frame)
		frame.Bitmap = tap.forge(tap.status.Time.Network.Add(200 * time.Millisecond))
	}
	tap.Core.HandleFrame(now, link, frame)
}

func TestDirectoryThatGivesOneNodeItsOwnBitmapIsIgnoredByAll(t *testing.T) {
	t.Parallel()
	const victim = 7
	for _, isEquivocating := range []bool{false, true} {
		plan := scenariotest.ParsePlan(t, `
			peers = 20
			cipher_suite = "fast"
			network = {round_trip_ms = [30, 160]}
			phase = [{duration_s = 20, rate = 1, payload_size = 8}]`)
		statuses, configs := make([]node.Status, len(plan.Peers)), make([]node.Config, len(plan.Peers))
		result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
			tap := statusTap{Core: core, status: &statuses[config.Self]}
			if configs[config.Self] = config; isEquivocating && config.Self == victim {
				tap.forge = func(issuedAt clock.Network) []byte {
					directory, _ := config.Roster.Directory()
					findings := availability.Findings{IssuedAt: issuedAt, Absent: []roster.Index{3}, HopSuccess: 255}
					return availability.SignBitmap(config.Roster, configs[directory].Identity, findings).Bytes()
				}
			}
			return tap
		}})
		if err != nil || len(result.Report.Violations) > 0 {
			t.Fatalf("the run gave %v and %+v", err, result)
		}
		for peer, status := range statuses {
			isWarned := slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == "directory_conflict" })
			if isWarned != isEquivocating || status.HasBitmap == isEquivocating {
				t.Errorf("equivocation %t: peer %d has the warnings %v, and has a bitmap: %t", isEquivocating, peer, status.Warnings, status.HasBitmap)
			}
		}
	}
}
