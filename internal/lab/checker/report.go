package checker

import (
	"math"
	"slices"
	"time"

	"treecast/internal/format/shape"
	"treecast/internal/lab/scenario"
)

// Measurements is what a driver knows besides the record. A nil or zero field
// was not measured, and its report fields are null.
type Measurements struct {
	// Driver is "sim" or "run".
	Driver string
	// End is the time at which the run ended, and Wall the real time that it took.
	End, Wall time.Duration
	// IngressBytes and UploadBytes are totals over the honest peers, with transport
	// overhead, from plan.MeasureFrom to plan.MeasureUntil. So is CPU.
	IngressBytes, UploadBytes uint64
	CPU                       time.Duration
	// RelayLoads has the cells accepted in that interval by each honest relay that
	// ran throughout it.
	RelayLoads []uint64
	// MaxSenderCopies is the most cells that an honest sender uploaded for one tree.
	MaxSenderCopies int
	// MaxMergedCopies is the most copies of one window that reached its merge relay.
	MaxMergedCopies int
	// MaxPSSBytes is the largest proportional set size of an honest node.
	MaxPSSBytes uint64
	// NotApplied names the scenario's settings that the driver ignored.
	NotApplied []string
	// Failures are problems that only the driver can see, such as a node that exited
	// by itself. Each becomes a violation.
	Failures []string
}

// Violation is one broken promise.
type Violation struct {
	// Promise is "P1" to "P5", "I1" to "I11" for an invariant of the chain, or "health" for a Measurements.Failures entry.
	Promise string `json:"promise"`
	Message string `json:"message"`
}

// Report is the result of a run. docs/simulator.md describes each field.
type Report struct {
	Scenario      string       `json:"scenario"`
	Driver        string       `json:"driver"`
	Seed          uint64       `json:"seed"`
	Peers         int          `json:"peers"`
	Fanout        shape.Fanout `json:"fanout"`
	TreesPerRound uint32       `json:"trees_per_round"`
	Violations    []Violation  `json:"violations"`
	NotChecked    []Omission   `json:"not_checked"`
	NotApplied    []string     `json:"not_applied"`

	Outcomes
	// ChannelsEndedEarly counts those whose client had to continue in a new one.
	ChannelsEndedEarly int `json:"channels_ended_early,omitempty"`

	Lost                int `json:"lost"`
	Late                int `json:"late"`
	Undecided           int `json:"undecided"`
	BeyondBound         int `json:"beyond_bound"`
	Erased              int `json:"erased"`
	Duplicates          int `json:"duplicates"`
	Corrupt             int `json:"corrupt"`
	Reordered           int `json:"reordered"`
	RefusedButDelivered int `json:"refused_but_delivered"`
	NotCaughtUp         int `json:"not_caught_up"`
	Deliveries          int `json:"deliveries"`
	MissedDeliveries    int `json:"missed_deliveries"`
	Gaps                int `json:"gaps"`
	Skips               int `json:"skips,omitempty"`

	Service
	ByPhase       []PhaseReport  `json:"by_phase"`
	LatencyGroups []LatencyGroup `json:"latency_groups,omitempty"`
	// WarningShares has the share of the honest nodes' sampled statuses that show each warning code.
	WarningShares map[string]float64 `json:"warning_shares,omitempty"`

	IngressRatio         *float64     `json:"ingress_ratio"`
	UploadRatio          *float64     `json:"upload_ratio"`
	RelayLoadMaxOverMean *float64     `json:"relay_load_max_over_mean"`
	SenderCopiesMax      *int         `json:"sender_copies_max"`
	Pools                []PoolSample `json:"pools,omitempty"`
	CPUUsPerDelivery     *float64     `json:"cpu_us_per_delivery"`
	PSSMaxMiB            *float64     `json:"pss_max_mib"`

	CPUPercentPerNode   *float64 `json:"cpu_percent_per_node"`
	IngressMbitSPerNode *float64 `json:"ingress_mbit_s_per_node"`
	UploadMbitSPerNode  *float64 `json:"upload_mbit_s_per_node"`

	// AcceptedBroadcasts names the senders, so it is not part of the report file.
	AcceptedBroadcasts []AcceptedBroadcast `json:"-"`
	// ColluderUptimes lists the processes whose observations a complete log has.
	ColluderUptimes []Uptime `json:"-"`
	Anonymity
	MaxChannelLength uint32 `json:"max_channel_length"`

	WallS float64 `json:"wall_s"`
	// SimulatedS includes the warm-up and the drain.
	SimulatedS float64 `json:"simulated_s"`

	// rootCellCount is Measurements.MaxSenderCopies.
	rootCellCount int
}

// BuildReport checks the record against every promise but P4, which
// Report.AddAnonymity checks.
func (checker *Checker) BuildReport(measurements Measurements) *Report {
	plan := checker.plan
	report := &Report{
		Scenario: plan.Name, Driver: measurements.Driver, Seed: plan.Seed, Peers: plan.PeerCount,
		Fanout: plan.Parameters.Fanout, TreesPerRound: plan.Parameters.TreesPerRound,
		Violations: []Violation{}, NotChecked: []Omission{},
		NotApplied:       append([]string{}, slices.Concat(plan.NotApplied, checker.listKillOverlaps(), measurements.NotApplied)...),
		MaxChannelLength: plan.Parameters.MaxChannelLength,
		WallS:            measurements.Wall.Seconds(), SimulatedS: (measurements.End + plan.WarmUp.Duration()).Seconds(),
	}
	checker.checkInvariants(report)
	reaches, excesses := checker.computeReaches(), checker.findExcesses()
	checker.addService(report, reaches, measurements.End)
	checker.checkDeadlines(report, reaches, excesses, measurements.End)
	checker.checkCatchUp(report, excesses, measurements.End)
	checker.checkLateCatchUp(report, excesses, measurements.End)
	checker.checkMinorityAcceptance(report)
	checker.checkSkips(report, excesses, measurements.End)
	checker.checkIntegrity(report)
	checker.checkOrder(report, excesses)
	report.AcceptedBroadcasts = checker.collectAcceptedBroadcasts(reaches)
	checker.checkAnswers(report, reaches, excesses)
	checker.checkRecovery(report)
	report.ColluderUptimes, report.rootCellCount = checker.listColluderUptimes(measurements.End), measurements.MaxSenderCopies
	report.CheckSenderCopies(plan.Parameters, measurements.MaxMergedCopies)
	for _, failure := range measurements.Failures {
		report.Violations = append(report.Violations, Violation{"health", failure})
	}
	checker.addOmissions(report)
	report.addCosts(plan, reaches, measurements)
	report.addNodeRates(plan, measurements)
	return report
}

func (report *Report) addCosts(plan *scenario.Plan, reaches []reach, measurements Measurements) {
	var deliveryCount, payloadBytes, totalLoad, maxLoad float64
	for number, result := range reaches {
		deliveryCount += float64(result.measuredCount)
		payloadBytes += float64(result.measuredCount) * float64(plan.Submissions[number].PayloadSize)
	}
	for _, load := range measurements.RelayLoads {
		totalLoad, maxLoad = totalLoad+float64(load), max(maxLoad, float64(load))
	}
	report.IngressRatio = computeRatio(float64(measurements.IngressBytes), payloadBytes)
	report.UploadRatio = computeRatio(float64(measurements.UploadBytes), payloadBytes)
	report.RelayLoadMaxOverMean = computeRatio(maxLoad*float64(len(measurements.RelayLoads)), totalLoad)
	report.CPUUsPerDelivery = computeRatio(float64(measurements.CPU.Microseconds()), deliveryCount)
	report.PSSMaxMiB = computeRatio(float64(measurements.MaxPSSBytes), 1<<20)
}

// addNodeRates adds the costs that are defined without deliveries, so also for an idle network.
func (report *Report) addNodeRates(plan *scenario.Plan, measurements Measurements) {
	var nodeSeconds float64
	for _, peer := range plan.Peers {
		if !peer.IsAdversary && !peer.IsInitiallyOffline {
			nodeSeconds += (plan.MeasureUntil - plan.MeasureFrom).Seconds()
		}
	}
	report.CPUPercentPerNode = computeRatio(100*measurements.CPU.Seconds(), nodeSeconds)
	report.IngressMbitSPerNode = computeRatio(8e-6*float64(measurements.IngressBytes), nodeSeconds)
	report.UploadMbitSPerNode = computeRatio(8e-6*float64(measurements.UploadBytes), nodeSeconds)
}

// computeRatio returns nil if either value was not measured.
func computeRatio(numerator, denominator float64) *float64 {
	if numerator == 0 || denominator == 0 {
		return nil
	}
	return new(math.Round(numerator/denominator*1e4) / 1e4)
}
