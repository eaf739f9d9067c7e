package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Limits on a scenario.
const (
	MinPeerCount       = 8
	MaxSubmissionCount = 2_000_000

	maxSeconds      = 400 * 86_400
	maxMilliseconds = 60_000
	maxUplinkMbit   = 100_000
	maxZipfExponent = 4
	// maxShare leaves honest, online relays in every scenario.
	maxShare = 0.9
)

// faultKeys lists the keys that each kind of fault reads, besides kind, at_s and duration_s.
var faultKeys = map[FaultKind][]string{
	FaultCrash:         {"share", "disk", "rollback_s"},
	FaultKillSender:    {"share", "disk", "until_s", "when", "spread_s"},
	FaultHostLoss:      {"hosts", "disk", "rollback_s"},
	FaultRestartAll:    {"disk", "rollback_s"},
	FaultDirectoryLoss: {"count", "disk", "rollback_s"},
	FaultPause:         {"share", "directories"},
	FaultSuspend:       {"share", "directories"},
	FaultClockStep:     {"share", "directories", "step_s"},
	FaultFullDisk:      {"share", "directories"},
	FaultReadError:     {"share", "directories"},
	FaultPartition:     {"share", "directories", "direction"},
	FaultUDPBlock:      {"share", "direction"},
	FaultStaleRoster:   {"share"},

	FaultDirectoryReplacement: {"count"},
}

// validator collects every problem of one document.
type validator struct {
	lines    keyLines
	problems []error
}

func (v *validator) require(condition bool, key, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, v.lines.formatError(key, fmt.Sprintf(format, arguments...)))
	}
}

func checkNumber[T ~int | ~float64](v *validator, key string, value, low, high T) {
	format := func(number T) string { return strconv.FormatFloat(float64(number), 'f', -1, 64) }
	v.require(value >= low && value <= high, key, "is %s; expected %s to %s", format(value), format(low), format(high))
}

func checkChoice[T ~string](v *validator, key string, value T, choices ...T) {
	v.require(slices.Contains(choices, value), key, "is %q; expected one of %q", value, choices)
}

func (v *validator) checkRange(key string, value Range, low, high float64) {
	v.require(low <= value.Min && value.Min <= value.Max && value.Max <= high, key,
		"must be a number or [min, max], from %v to %v", low, high)
}

func (scenario *Scenario) validate(lines keyLines) error {
	v := &validator{lines: lines}
	checkNumber(v, "peers", scenario.PeerCount, MinPeerCount, roster.MaxMemberCount)
	checkChoice(v, "cipher_suite", scenario.CipherSuite, CipherSuiteAuto, CipherSuiteReal, CipherSuiteFast)
	checkNumber(v, "peers_per_host", scenario.PeersPerHost, 1, max(1, scenario.PeerCount))
	checkChoice(v, "scale", scenario.Scale, ScaleNone, ScaleRate, ScaleTreesPerRound)
	checkNumber(v, "warm_up_s", scenario.WarmUp, 0, maxSeconds)
	checkNumber(v, "measure_after_s", scenario.MeasureAfter, 0, maxSeconds)
	checkNumber(v, "drain_limit_s", scenario.DrainLimit, 0, maxSeconds)
	checkNumber(v, "large_network_size", scenario.GetLargeNetworkSize(), roster.MinAnonymousMemberCount, roster.MaxMemberCount)
	v.require(scenario.LargeNetworkSize == nil || scenario.HasLargeNetworkRules, "large_network_size", "needs large_network_rules = true")
	if err := scenario.Parameters.Validate(); err != nil {
		// Each message of Validate starts with the parameter's key.
		key, problem, _ := strings.Cut(err.Error(), " ")
		v.require(false, "parameters."+key, "%s", problem)
	}
	v.checkEnvironment(scenario)
	v.checkPresence(scenario)
	v.require(len(scenario.Phases) > 0, "phase", "is missing; expected at least one [[phase]]")
	for index, phase := range scenario.Phases {
		v.checkPhase(fmt.Sprintf("phase[%d].", index+1), phase)
	}
	for index, fault := range scenario.Faults {
		prefix := fmt.Sprintf("fault[%d].", index+1)
		v.checkFault(prefix, fault)
		for _, earlier := range scenario.Faults[:index] {
			v.require(fault.Kind != FaultPartition || earlier.Kind != FaultPartition ||
				fault.At > earlier.getEnd() || earlier.At > fault.getEnd(), prefix+"at_s", "overlaps another partition")
		}
	}
	return errors.Join(v.problems...)
}

func (v *validator) checkEnvironment(scenario *Scenario) {
	network := scenario.Network
	v.checkRange("network.round_trip_ms", network.RoundTripMs, 0, maxMilliseconds)
	checkNumber(v, "network.jitter_ms", network.Jitter, 0, maxMilliseconds)
	checkNumber(v, "network.loss", network.Loss, 0, maxShare)
	checkNumber(v, "network.duplication", network.Duplication, 0, 1)
	if network.UplinkMbit != (Range{}) {
		v.checkRange("network.uplink_mbit", network.UplinkMbit, 0.01, maxUplinkMbit)
	}
	checkNumber(v, "network.slow_share", network.SlowShare, 0, maxShare)
	checkNumber(v, "network.slow_uplink_mbit", network.SlowUplinkMbit, 0.01, maxUplinkMbit)
	checkNumber(v, "network.slow_download_mbit", network.SlowDownloadMbit, 0, maxUplinkMbit)
	checkNumber(v, "network.nat_share", network.NATShare, 0, maxShare)
	checkNumber(v, "network.tree_rates", len(network.TreeRates), 0, roster.MaxRaisedMemberCount)
	for _, treeRate := range network.TreeRates {
		checkNumber(v, "network.tree_rates", treeRate, 1, roster.MaxTreeRate)
	}
	checkNumber(v, "processor.slowdown", scenario.Processor.Slowdown, 0, 1000)
	checkNumber(v, "processor.slow_host_share", scenario.Processor.SlowHostShare, 0, 1)
	checkNumber(v, "clock.spread_ms", scenario.Clock.Spread, 0, maxMilliseconds)
	checkNumber(v, "clock.far_off_share", scenario.Clock.FarOffShare, 0, 1)
	checkNumber(v, "clock.far_off_s", scenario.Clock.FarOff, 0, maxSeconds)
	checkNumber(v, "offline.share", scenario.Offline.Share, 0, maxShare)
	if scenario.Offline.MeanDuration != 0 {
		checkNumber(v, "offline.mean_duration_s", scenario.Offline.MeanDuration, 1, maxSeconds)
	}
	checkNumber(v, "retention.max_age_s", scenario.Retention.MaxAge, 0, maxSeconds)
	checkNumber(v, "retention.max_size_mib", scenario.Retention.MaxSizeMiB, 0, 1<<20)
	adversary := scenario.Adversary
	checkNumber(v, "adversary.share", adversary.Share, 0, maxShare)
	checkNumber(v, "adversary.outbound_share", adversary.OutboundShare, 0, 1)
	checkNumber(v, "adversary.start_s", adversary.Start, 0, maxSeconds)
	checkNumber(v, "adversary.probability", adversary.Probability, 0, 1)
	checkNumber(v, "adversary.directory_victim_share", adversary.DirectoryVictimShare, 0, 1)
	checkNumber(v, "adversary.directory_decoy_share", adversary.DirectoryDecoyShare, 0, 1)
	checkNumber(v, "adversary.delay_ms", adversary.Delay, 0, maxMilliseconds)
	checkNumber(v, "adversary.count", adversary.Count, 0, roster.MaxMemberCount)
	checkNumber(v, "control.failed_bursts", scenario.Control.FailedBurstCount, 0, math.MaxUint8)
}

func (v *validator) checkPhase(prefix string, phase Phase) {
	checkNumber(v, prefix+"duration_s", phase.Duration, 0.001, maxSeconds)
	checkNumber(v, prefix+"rate", phase.Rate, 0, 100_000)
	checkNumber(v, prefix+"burst_share", phase.BurstShare, 0, 1)
	checkNumber(v, prefix+"burst_window_s", phase.BurstWindow, 0, phase.Duration)
	v.checkRange(prefix+"payload_size", phase.PayloadSize, MinPayloadSize, message.MaxPayloadSize)
	checkNumber(v, prefix+"sender_zipf", phase.SenderZipf, 0, maxZipfExponent)
	checkNumber(v, prefix+"channel_share", phase.ChannelShare, 0, 1)
	checkNumber(v, prefix+"channel_length", phase.ChannelLength, 1, 1<<20)
	checkNumber(v, prefix+"channel_zipf", phase.ChannelZipf, 0, maxZipfExponent)
	checkNumber(v, prefix+"channel_spacing_s", phase.ChannelSpacing, 0, 3600)
	hasChannelOption := phase.IsUnlimited || phase.IsPublic || phase.IsNextAfterAccept
	v.require(!phase.HasConversations || !hasChannelOption && !phase.IsSingleTipSeries, prefix+"conversations",
		"cannot be combined with single_tip_series, unlimited, public or next_after_accept")
	v.require(!phase.IsSingleTipSeries || !hasChannelOption, prefix+"single_tip_series", "cannot be combined with unlimited, public or next_after_accept")
}

func (v *validator) checkFault(prefix string, fault Fault) {
	checkChoice(v, prefix+"kind", fault.Kind, slices.Sorted(maps.Keys(faultKeys))...)
	keys, isKnown := faultKeys[fault.Kind]
	if !isKnown {
		return
	}
	for _, key := range []string{"share", "until_s", "when", "spread_s", "hosts", "disk", "rollback_s", "step_s", "direction", "count", "directories"} {
		_, isSet := v.lines[prefix+key]
		v.require(!isSet || slices.Contains(keys, key), prefix+key, "does not apply to kind %q", fault.Kind)
	}
	checkNumber(v, prefix+"at_s", fault.At, 0, maxSeconds)
	checkNumber(v, prefix+"duration_s", fault.Duration, 0, maxSeconds)
	if slices.Contains(keys, "share") {
		v.require((fault.Share > 0 || fault.Share == 0 && fault.DirectoryCount > 0) && fault.Share <= 1, prefix+"share",
			"is %v; expected more than 0 and at most 1", fault.Share)
	}
	checkNumber(v, prefix+"until_s", fault.Until, fault.At, maxSeconds)
	checkChoice(v, prefix+"when", fault.When, KillWhenAccepted, KillWhenPending, KillWhenSubmitted)
	checkNumber(v, prefix+"spread_s", fault.Spread, 0, maxSeconds)
	v.require(fault.Spread == 0 || fault.When == KillWhenSubmitted, prefix+"spread_s", "applies only if when is %q", KillWhenSubmitted)
	checkNumber(v, prefix+"hosts", fault.HostCount, 1, roster.MaxMemberCount)
	checkNumber(v, prefix+"count", fault.Count, 1, roster.MaxMemberCount)
	checkNumber(v, prefix+"directories", fault.DirectoryCount, 0, roster.MaxMemberCount)
	v.require(fault.Kind != FaultDirectoryReplacement || fault.Duration == 0, prefix+"duration_s", "does not apply to kind %q", fault.Kind)
	checkChoice(v, prefix+"disk", fault.Disk, DiskKept, DiskTorn, DiskRolledBack, DiskEmpty)
	checkNumber(v, prefix+"rollback_s", fault.Rollback, 0, maxSeconds)
	checkNumber(v, prefix+"step_s", fault.Step, -maxSeconds, maxSeconds)
	checkChoice(v, prefix+"direction", fault.Direction, DirectionBoth, DirectionInbound, DirectionOutbound)
	v.require(fault.Duration > 0 || (fault.Kind != FaultRestartAll && fault.Disk == DiskKept), prefix+"duration_s",
		"is 0, so the peers never restart; expected the time until the restart")
	v.require(fault.Kind != FaultKillSender || fault.Disk != DiskRolledBack, prefix+"disk",
		"cannot be %q for kind %q", fault.Disk, fault.Kind)
	v.require(fault.Kind != FaultClockStep || fault.Step != 0, prefix+"step_s", "is 0; expected the size of the step")
	v.require(fault.Kind != FaultPartition || fault.Share <= 0.5, prefix+"share",
		"is %v; expected the minority's share, at most 0.5", fault.Share)
}

// getEnd returns when the fault is undone, or infinity.
func (fault Fault) getEnd() Seconds {
	if fault.Duration == 0 {
		return Seconds(math.Inf(1))
	}
	return fault.At + fault.Duration
}
