package checker

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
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
	for _, change := range report.RelayChanges {
		lines = append(lines, fmt.Sprintf("  from %.0f s: %d relays and %d standbys", change.AtSeconds, change.RelayCount, change.StandbyCount))
	}
	if report.ChannelsEndedEarly > 0 {
		lines = append(lines, fmt.Sprintf("  %d channels ended early, and their clients continued in new ones", report.ChannelsEndedEarly))
	}
	for _, figure := range []struct {
		format string
		values []*float64
	}{
		{"submit to 99%% of peers: p50 %.2f s, p99 %.2f s, max %.2f s",
			[]*float64{report.SubmitTo99P50S, report.SubmitTo99P99S, report.SubmitTo99MaxS}},
		{"  " + strconv.Itoa(report.SenderStopped) + " more, whose sender stopped: p50 %.2f s, max %.2f s; p99 with them %.2f s",
			[]*float64{report.SenderStoppedTo99P50S, report.SenderStoppedTo99MaxS, report.AllTo99P99S}},
		{"release to 99%% of peers: p50 %.2f s, p99 %.2f s", []*float64{report.ReleaseTo99P50S, report.ReleaseTo99P99S}},
		{"submit to acceptance: p50 %.2f s, p99 %.2f s, max %.2f s",
			[]*float64{report.SubmitToAcceptP50S, report.SubmitToAcceptP99S, report.SubmitToAcceptMaxS}},
		{"submit to the final answer: p99 %.2f s", []*float64{report.AnswerP99S}},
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
	for _, group := range report.LatencyGroups {
		lines = append(lines, "  "+group.formatFigures())
	}
	var warnings []string
	for _, code := range slices.Sorted(maps.Keys(report.WarningShares)) {
		warnings = append(warnings, fmt.Sprintf("%s %.2f%%", code, 100*report.WarningShares[code]))
	}
	if len(warnings) > 0 {
		lines = append(lines, "  warnings, by share of the nodes' time: "+strings.Join(warnings, ", "))
	}
	if report.NamedShareDetails != nil {
		lines = append(lines, report.NamedShareDetails.formatLines()...)
	}
	if len(report.ByPhase) > 1 {
		for index, phase := range report.ByPhase {
			lines = append(lines, fmt.Sprintf("  phase %d: %s", index+1, phase.formatFigures()))
		}
	}
	lines = append(lines, report.formatVerdict()...)
	return strings.Join(lines, "\n") + "\n"
}

func (phase *PhaseReport) formatFigures() string {
	figures := fmt.Sprintf("submitted %d, accepted %d, refused %d", phase.Submitted, phase.Accepted, phase.countRefused())
	if phase.SubmitTo99P99S != nil {
		figures += fmt.Sprintf("; submit to 99%% of peers: p99 %.2f s", *phase.SubmitTo99P99S)
	}
	return figures
}
