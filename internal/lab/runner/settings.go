package runner

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

func buildHeader(plan *scenario.Plan, options Options) record.Header {
	header := record.Header{Host: record.Host{Count: 1}, PlanDigest: record.ComputePlanDigest(plan), NotApplied: ListNotApplied(plan, options)}
	if hosts := options.Hosts; hosts != nil {
		header.Host = record.Host{Index: hosts.Index, Count: len(hosts.Addresses), HasDirectoryHost: hosts.HasDirectoryHost}
		header.OriginUnixMs = hosts.StartTime.Add(plan.WarmUp.Duration()).UnixMilli()
	}
	return header
}

func generateNetwork(plan *scenario.Plan, options Options, host record.Host) (*devnet.Network, error) {
	spec, hasRecord := buildSpec(plan), record.HasFiles(options.RecordDirectory, host.Index)
	spec.BasePort = options.BasePort
	usedHosts := map[int]bool{}
	for _, planned := range plan.Peers {
		usedHosts[host.FindIndex(planned)] = true
	}
	switch {
	case options.Hosts == nil && hasRecord:
		return nil, fmt.Errorf("%s already holds a record; a new run needs another directory", options.RecordDirectory)
	case options.Hosts == nil:
		return devnet.Generate(options.Directory, spec)
	case host.Index < 0 || host.Index >= host.Count:
		return nil, fmt.Errorf("the host index is %d; expected 0 to %d", host.Index, host.Count-1)
	case len(usedHosts) < host.Count:
		return nil, fmt.Errorf("there are %d hosts, but the failure domains of peers and peers_per_host, and the directory, occupy only %d", host.Count, len(usedHosts))
	case !hasRecord && devnet.Exists(options.Directory):
		return nil, fmt.Errorf("%s holds a network, but %s has no record of it; a new run needs another directory", options.Directory, options.RecordDirectory)
	}
	return devnet.GenerateShare(options.Directory, spec, devnet.Share{KeySeed: plan.Seed, GetAddress: func(index int) (netip.Addr, bool) {
		hostIndex := host.FindIndex(plan.Peers[index])
		return options.Hosts.Addresses[hostIndex], hostIndex == host.Index
	}})
}

// buildSpec translates the settings that the roster and the node configurations can express.
func buildSpec(plan *scenario.Plan) devnet.Spec {
	return devnet.Spec{
		NodeCount: plan.PeerCount, Directories: plan.Directories,
		EditRoster: func(parameters *roster.Parameters, members []roster.Member) {
			*parameters = plan.Parameters
			for index, planned := range plan.Peers {
				members[index].Domain, members[index].IsRelay = planned.Host, planned.IsRelay()
				members[index].IsStandby = planned.IsStandby
				if planned.IsOutboundRelay {
					members[index].Address = netip.AddrPort{}
				}
				members[index].ExtraTreeRate = planned.ExtraTreeRate
				members[index].IsDirectory = planned.IsMonitor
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
		{"network.slow_download_mbit", plan.Network.SlowDownloadMbit > 0},
		{"large_network_rules", plan.HasLargeNetworkRules && plan.PeerCount < roster.MinAnonymousMemberCount},
		{"processor", plan.Processor.Slowdown > 0},
		{"clock.spread_ms", plan.Clock.Spread > 0},
		{"clock.far_off_share", plan.Clock.FarOffShare > 0},
		{"adversary.behavior", plan.Adversary.Share > 0 && options.NewAdversaryCommand == nil},
		{"adversary.corrupt_directory", plan.Adversary.HasCorruptDirectory && options.NewAdversaryCommand == nil},
		{"adversary.directory_behavior", plan.Adversary.DirectoryBehavior != ""},
		{"next_after_accept during the drain", options.Hosts != nil && len(options.Hosts.Addresses) > 1 &&
			slices.ContainsFunc(plan.Submissions, func(planned scenario.Submission) bool { return planned.IsChained })},
		{"fault clock_step", hasFault(scenario.FaultClockStep)},
		{"fault suspend", hasFault(scenario.FaultSuspend)},
		{"fault full_disk", hasFault(scenario.FaultFullDisk)},
		{"fault read_error", hasFault(scenario.FaultReadError)},
		{"fault udp_block", hasFault(scenario.FaultUDPBlock)},
		{"fault partition", hasFault(scenario.FaultPartition)},
		{"fault stale_roster", hasFault(scenario.FaultStaleRoster)},
		{"fault pause", hasFault(scenario.FaultPause) && !canSuspend},
		{"presence.survey_interval_s", plan.Presence.SurveyInterval > 0},
		{"control", plan.Control != (scenario.Control{})},
	} {
		if setting.isIgnored {
			names = append(names, setting.name)
		}
	}
	return names
}
