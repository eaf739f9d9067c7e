package checker

import (
	"fmt"
	"strings"
)

// FormatSummary returns the report's main figures and its verdict for a terminal.
func (report *Report) FormatSummary() string {
	lines := []string{
		fmt.Sprintf("%s %s: %d peers, seed %d, fanout %s, %.1f s in %.1f s of wall time",
			report.Driver, report.Scenario, report.Peers, report.Seed, report.Fanout, report.SimulatedS, report.WallS),
		fmt.Sprintf("  submitted %d: accepted %d, busy %d, otherwise refused %d, failed %d, pending %d, unanswered %d; skipped %d",
			report.Submitted, report.Accepted, report.Busy, report.ChannelExhausted+report.RefusedOther,
			report.Failed, report.Pending, report.Unanswered, report.Skipped),
		fmt.Sprintf("  deliveries %d: lost %d, late %d, duplicates %d, corrupt %d, reordered %d, gaps %d",
			report.Deliveries, report.Lost, report.Late, report.Duplicates, report.Corrupt, report.Reordered, report.Gaps),
	}
	for _, figure := range []struct {
		format string
		values []*float64
	}{
		{"submit to 99%% of peers: p50 %.2f s, p99 %.2f s, max %.2f s",
			[]*float64{report.SubmitTo99P50S, report.SubmitTo99P99S, report.SubmitTo99MaxS}},
		{"submit to acceptance: p50 %.2f s, p99 %.2f s, max %.2f s",
			[]*float64{report.SubmitToAcceptP50S, report.SubmitToAcceptP99S, report.SubmitToAcceptMaxS}},
		{"bytes per payload byte: ingress %.2f, upload %.2f", []*float64{report.IngressRatio, report.UploadRatio}},
		{"busiest relay: %.2f times the mean", []*float64{report.RelayLoadMaxOverMean}},
		{"CPU per delivery %.0f µs, largest PSS %.1f MiB", []*float64{report.CPUUsPerDelivery, report.PSSMaxMiB}},
	} {
		var arguments []any
		for _, value := range figure.values {
			if value != nil {
				arguments = append(arguments, *value)
			}
		}
		if len(arguments) == len(figure.values) {
			lines = append(lines, "  "+fmt.Sprintf(figure.format, arguments...))
		}
	}
	if report.NamedShareDetails != nil {
		lines = append(lines, report.NamedShareDetails.formatLines()...)
	}
	if report.Undecided > 0 {
		lines = append(lines, fmt.Sprintf("  undecided: the run ended within the deadline of %d accepted broadcasts", report.Undecided))
	}
	if report.BeyondBound > 0 || report.Erased > 0 {
		lines = append(lines, fmt.Sprintf("  beyond the fault bound: %d accepted broadcasts had no deadline, and %d were erased with the disks",
			report.BeyondBound, report.Erased))
	}
	if len(report.NotApplied) > 0 {
		lines = append(lines, "  not applied: "+strings.Join(report.NotApplied, ", "))
	}
	for _, violation := range report.Violations {
		lines = append(lines, fmt.Sprintf("BROKEN %s: %s", violation.Promise, violation.Message))
	}
	if len(report.Violations) == 0 {
		lines = append(lines, "No promise was broken.")
	}
	if report.NamedShare == nil {
		lines = append(lines, "Anonymity (P4) was not measured.")
	}
	return strings.Join(lines, "\n") + "\n"
}
