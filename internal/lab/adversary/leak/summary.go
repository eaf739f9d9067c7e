package leak

import (
	"fmt"
	"strings"
)

// maxPrintedDepth is the number of dots in the longest kind that the summary lists.
const maxPrintedDepth = 2

// FormatSummary returns the report as text, with Markdown tables.
func (report *Report) FormatSummary() string {
	var text strings.Builder
	text.WriteString("With one channel given to another sender, " +
		"these shares of the observations change in number + only in value:\n\n")
	text.WriteString("| Kind | Of the two senders | Of the other peers |\n|---|---|---|\n")
	for _, difference := range report.Differences {
		if strings.Count(difference.Kind, ".") <= maxPrintedDepth && !strings.Contains(difference.Kind, "[") {
			fmt.Fprintf(&text, "| %s | %s | %s |\n", difference.Kind,
				difference.Candidates.formatShares(), difference.Others.formatShares())
		}
	}
	fmt.Fprintf(&text, "\n%d tests on %d channels give %d findings above |z| = %.1f.\n",
		report.TestCount, report.ChannelCount, len(report.Findings), report.Threshold)
	if len(report.Findings) == 0 {
		return text.String()
	}
	text.WriteString("\n| The sender has | For messages with | z | New z | z without outages | Bits per broadcast, at least |\n" +
		"|---|---|---|---|---|---|\n")
	for _, finding := range report.Findings {
		direction := "higher"
		if finding.Z < 0 {
			direction = "lower"
		}
		fmt.Fprintf(&text, "| a %s %s | %s | %.1f | %.1f | %.1f | %.3f |\n",
			direction, finding.PeerFeature, finding.Condition, finding.Z, finding.NewZ, finding.RunningZ, finding.Bits)
	}
	return text.String()
}

func (counts DifferenceCounts) formatShares() string {
	total := float64(max(counts.ObservedCount, 1)) / 100
	return fmt.Sprintf("%.1f%% + %.1f%% of %d",
		float64(counts.NumberChangedCount)/total, float64(counts.ValueChangedCount)/total, counts.ObservedCount)
}
