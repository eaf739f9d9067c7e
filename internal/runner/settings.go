package runner

import (
	"cmp"
	"slices"

	"treecast/internal/config"
	"treecast/internal/devnet"
	"treecast/internal/roster"
	"treecast/internal/scenario"
)

// buildSpec translates the settings that the roster and the node configurations can express.
func buildSpec(plan *scenario.Plan) devnet.Spec {
	return devnet.Spec{
		NodeCount: plan.PeerCount,
		EditRoster: func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = plan.Parameters
			for index, planned := range plan.Peers {
				members[index].Domain, members[index].IsRelay = planned.Host, planned.IsRelay()
				members[index].IsDirectory = planned.IsDirectory
			}
		},
		EditConfig: func(index int, node *config.Node) {
			node.RetentionAge = cmp.Or(plan.Retention.MaxAge.Duration(), node.RetentionAge)
			node.RetentionBytes = cmp.Or(int64(plan.Retention.MaxSizeMiB)<<20, node.RetentionBytes)
			node.UploadMbitsPerSecond = cmp.Or(float64(plan.Peers[index].UplinkBitsPerSecond)/1e6, node.UploadMbitsPerSecond)
		},
	}
}

// ListNotApplied returns the settings of plan that Run ignores.
func ListNotApplied(plan *scenario.Plan, options Options) []string {
	hasFault := func(kind scenario.FaultKind) bool {
		return slices.ContainsFunc(plan.Faults, func(fault scenario.Fault) bool { return fault.Kind == kind })
	}
	var names []string
	for _, setting := range []struct {
		name      string
		isIgnored bool
	}{
		{"network.round_trip_ms", plan.Network.RoundTripMs.Max > 0},
		{"network.jitter_ms", plan.Network.Jitter > 0},
		{"network.loss", plan.Network.Loss > 0},
		{"network.duplication", plan.Network.Duplication > 0},
		{"clock.spread_ms", plan.Clock.Spread > 0},
		{"clock.far_off_share", plan.Clock.FarOffShare > 0},
		{"adversary.behavior", plan.Adversary.Share > 0 && options.NewAdversaryCommand == nil},
		{"fault clock_step", hasFault(scenario.FaultClockStep)},
		{"fault full_disk", hasFault(scenario.FaultFullDisk)},
		{"fault partition", hasFault(scenario.FaultPartition)},
		{"fault stale_roster", hasFault(scenario.FaultStaleRoster)},
		{"fault pause", hasFault(scenario.FaultPause) && !canSuspend},
	} {
		if setting.isIgnored {
			names = append(names, setting.name)
		}
	}
	return names
}
