package record

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// SampleInterval is the time between two KindSample events, and the length of a
// timeline's row.
const SampleInterval = 5 * time.Second

// timeline has the rows of one host by their start time.
type timeline map[time.Duration]*timelineRow

type timelineRow struct {
	submittedCount, acceptedCount, refusedCount, deliveryCount int
	sample                                                     Sample
}

// getRow counts the warm-up towards the first row.
func (rows timeline) getRow(at time.Duration) *timelineRow {
	start := max(at, 0).Truncate(SampleInterval)
	if rows[start] == nil {
		rows[start] = &timelineRow{}
	}
	return rows[start]
}

func (merged *Merged) computeWarningShares() map[string]float64 {
	shares, statusCount := map[string]float64{}, 0
	for _, rows := range merged.timelines {
		for _, row := range rows {
			statusCount += row.sample.NodeCount
			for code, count := range row.sample.WarningCounts {
				shares[code] += float64(count)
			}
		}
	}
	for code := range shares {
		shares[code] /= float64(max(statusCount, 1))
	}
	return shares
}

// FormatTimeline returns one line of CSV for each host and SampleInterval.
func (merged *Merged) FormatTimeline() string {
	var text strings.Builder
	text.WriteString("host,time_s,nodes,submitted,accepted,refused,deliveries,pss_mean_mib,pss_max_mib,disk_max_mib,warnings," +
		"slot_extension_s,user_percent,kernel_percent,disk_wait_percent,steal_percent,idle_percent\n")
	for hostIndex, rows := range merged.timelines {
		for _, start := range slices.Sorted(maps.Keys(rows)) {
			row, sample := rows[start], rows[start].sample
			var warnings []string
			for _, code := range slices.Sorted(maps.Keys(sample.WarningCounts)) {
				warnings = append(warnings, fmt.Sprintf("%s=%d", code, sample.WarningCounts[code]))
			}
			fmt.Fprintf(&text, "%d,%.0f,%d,%d,%d,%d,%d,%.1f,%.1f,%.1f,%q,%.3f,%s\n", hostIndex, start.Seconds(), sample.NodeCount,
				row.submittedCount, row.acceptedCount, row.refusedCount, row.deliveryCount,
				toMiB(sample.TotalPSSBytes)/float64(max(sample.NodeCount, 1)), toMiB(sample.MaxPSSBytes), toMiB(sample.MaxDiskBytes),
				strings.Join(warnings, " "), sample.SlotExtensionSeconds, sample.CoreTime.formatPercentages())
		}
	}
	return text.String()
}

// formatPercentages returns five fields of CSV, which are empty if no time was measured.
func (total CoreTime) formatPercentages() string {
	parts := []float64{total.UserSeconds, total.KernelSeconds, total.DiskWaitSeconds, total.StealSeconds, total.IdleSeconds}
	sum, fields := 0.0, make([]string, len(parts))
	for _, part := range parts {
		sum += part
	}
	for index, part := range parts {
		if sum > 0 {
			fields[index] = fmt.Sprintf("%.1f", 100*part/sum)
		}
	}
	return strings.Join(fields, ",")
}

func toMiB(byteCount uint64) float64 { return float64(byteCount) / (1 << 20) }
