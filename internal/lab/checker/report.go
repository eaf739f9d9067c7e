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

// Report is the result of a run. A value that was not measured is null. MarshalJSON adds the fields verdict and
// headline_p99_s. The latter is submit_to_99_p99_s, but null unless no promise is broken, nothing is lost, at most
// 1% is refused and P4 is shown to hold.
type Report struct {
	Scenario      string       `json:"scenario"`
	Driver        string       `json:"driver"`
	Seed          uint64       `json:"seed"`
	Peers         int          `json:"peers"`
	Fanout        shape.Fanout `json:"fanout"`
	TreesPerRound uint32       `json:"trees_per_round"`
	// Violations has one entry for each kind of violation, with its count and its first case.
	Violations []Violation `json:"violations"`
	// NotChecked has the reasons for which the run is inconclusive.
	NotChecked []Omission `json:"not_checked"`
	// NotApplied names the settings and faults that the driver ignored.
	NotApplied []string `json:"not_applied"`
	// RelayChanges has the promotions and demotions, beginning with those before the run.
	RelayChanges []RelayChange `json:"relay_changes,omitempty"`

	Outcomes
	// ChannelsEndedEarly counts the channels that ended before max_channel_length, and whose client continued in a new
	// one. Only an end that the client learned of by a refusal is in RefusedShare.
	ChannelsEndedEarly int `json:"channels_ended_early,omitempty"`

	// Lost and Late count the accepted broadcasts that reached 99% of the peers that count never, or after more than 30
	// s (P1).
	Lost int `json:"lost"`
	Late int `json:"late"`
	// Undecided counts the accepted broadcasts below 99% whose 30 s had not passed at the drain limit.
	Undecided int `json:"undecided"`
	// BeyondBound counts those that missed the 30 s, and that an excess over the fault bound excuses.
	BeyondBound int `json:"beyond_bound"`
	// Erased counts those that no peer can restore, because lost disks and the adversary reached the fault bound. Every
	// peer must show a gap for them.
	Erased int `json:"erased"`
	// Duplicates counts the repeated deliveries in one log (P2). An empty or rolled-back disk begins a new log.
	Duplicates int `json:"duplicates"`
	// Corrupt counts the cases in which a payload, ID, tag or sequence differs from the sender's (P2).
	Corrupt int `json:"corrupt"`
	// Reordered counts the deliveries that are out of order, skip a predecessor without a gap, or follow a gap that
	// ruled them out (P3). A sender that lost its disk may reuse a sequence that it could not learn of.
	Reordered int `json:"reordered"`
	// RefusedButDelivered counts the refused submissions that a peer delivered (P5).
	RefusedButDelivered int `json:"refused_but_delivered"`
	// NotCaughtUp counts the cases in which a peer that has been back for 30 s has neither an accepted broadcast nor a
	// gap that covers it (P1).
	NotCaughtUp int `json:"not_caught_up"`
	// Deliveries counts the broadcasts that honest peers' applications read.
	Deliveries int `json:"deliveries"`
	// MissedDeliveries counts the pairs of an accepted broadcast and a peer that counts for it but never delivered it.
	MissedDeliveries int `json:"missed_deliveries"`
	// Gaps counts the gaps that those applications read, and Skips the broadcasts that download budgets skipped.
	Gaps  int `json:"gaps"`
	Skips int `json:"skips,omitempty"`

	Service
	ByPhase       []PhaseReport  `json:"by_phase"`
	LatencyGroups []LatencyGroup `json:"latency_groups,omitempty"`
	// WarningShares has the share of the honest nodes' sampled statuses that show each warning code.
	WarningShares map[string]float64 `json:"warning_shares,omitempty"`

	// IngressRatio and UploadRatio are the honest peers' bytes, cover included, per payload byte that they delivered.
	// All costs cover the measurement interval: the phases, delayed by one round and one tree, so that neither the wait
	// for the first deliveries nor the drain counts.
	IngressRatio *float64 `json:"ingress_ratio"`
	UploadRatio  *float64 `json:"upload_ratio"`
	// RelayLoadMaxOverMean is the cell count of the busiest honest relay divided by the mean.
	RelayLoadMaxOverMean *float64 `json:"relay_load_max_over_mean"`
	// SenderCopiesMax is the most cells that a sender uploaded for one attempt, which is a tree or a window.
	SenderCopiesMax *int         `json:"sender_copies_max"`
	Pools           []PoolSample `json:"pools,omitempty"`
	// CPUUsPerDelivery is the honest nodes' user and system time per delivery. PSSMaxMiB is their largest proportional
	// set size, sampled every 5 s. Only the runner measures these, on Linux.
	CPUUsPerDelivery *float64 `json:"cpu_us_per_delivery"`
	PSSMaxMiB        *float64 `json:"pss_max_mib"`

	// These are the same CPU time, in percent of one core, and the same bytes per second. They are divided by the
	// honest peers that are online at the start, so an idle run has them too.
	CPUPercentPerNode   *float64 `json:"cpu_percent_per_node"`
	IngressMbitSPerNode *float64 `json:"ingress_mbit_s_per_node"`
	UploadMbitSPerNode  *float64 `json:"upload_mbit_s_per_node"`

	// StoredBroadcasts names the senders, so it is not part of the report file.
	StoredBroadcasts []StoredBroadcast `json:"-"`
	// ColluderUptimes lists the processes whose observations a complete log has.
	ColluderUptimes []Uptime `json:"-"`
	Anonymity
	MaxChannelLength uint32 `json:"max_channel_length"`

	// WallS is the real time that the run took.
	WallS float64 `json:"wall_s"`
	// SimulatedS includes the warm-up and the drain.
	SimulatedS float64 `json:"simulated_s"`

	milestones []milestones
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
		MaxChannelLength: plan.Parameters.MaxChannelLength, RelayChanges: checker.listRelayChanges(),
		WallS: measurements.Wall.Seconds(), SimulatedS: (measurements.End + plan.WarmUp.Duration()).Seconds(),
	}
	checker.checkInvariants(report)
	reaches, excesses := checker.computeReaches(), checker.findExcesses()
	checker.losses = checker.findLosses(excesses)
	checker.addService(report, reaches, measurements.End)
	checker.checkDeadlines(report, reaches, excesses, measurements.End)
	checker.checkCatchUp(report, excesses, measurements.End)
	checker.checkLateCatchUp(report, excesses)
	checker.checkMinorityAcceptance(report)
	checker.checkSkips(report, excesses, measurements.End)
	checker.checkIntegrity(report)
	checker.checkOrder(report, excesses)
	report.StoredBroadcasts = checker.collectStoredBroadcasts(reaches)
	checker.checkAnswers(report, reaches, excesses, measurements.End)
	checker.checkRecovery(report, reaches, excesses, measurements.End)
	report.ColluderUptimes = checker.listColluderUptimes(measurements.End)
	report.checkSenderCopies(plan.Parameters.Fanout.BranchingFactor(), measurements.MaxSenderCopies)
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
