package record

import (
	"maps"
	"slices"
	"time"

	"treecast/internal/lab/checker"
)

// PoolCounts sums up what running relays with a current availability bitmap read in
// it about themselves.
type PoolCounts struct {
	SampledHonestCount   int `json:"sampled_honest_count"`
	LeftOutHonestCount   int `json:"left_out_honest_count"`
	SampledColluderCount int `json:"sampled_colluder_count"`
	// HopSuccessSum is over the honest relays.
	HopSuccessSum float64 `json:"hop_success_sum"`
}

// AddRelay counts one relay's status.
func (counts *PoolCounts) AddRelay(isColluder, isLeftOut bool, hopSuccess float64) {
	switch {
	case isColluder && isLeftOut:
	case isColluder:
		counts.SampledColluderCount++
	case isLeftOut:
		counts.add(PoolCounts{LeftOutHonestCount: 1, HopSuccessSum: hopSuccess})
	default:
		counts.add(PoolCounts{SampledHonestCount: 1, HopSuccessSum: hopSuccess})
	}
}

func (counts *PoolCounts) add(other PoolCounts) {
	counts.SampledHonestCount += other.SampledHonestCount
	counts.LeftOutHonestCount += other.LeftOutHonestCount
	counts.SampledColluderCount += other.SampledColluderCount
	counts.HopSuccessSum += other.HopSuccessSum
}

func (merged *Merged) listPoolSamples() (samples []checker.PoolSample) {
	totals := map[time.Duration]PoolCounts{}
	for _, rows := range merged.timelines {
		for start, row := range rows {
			total := totals[start]
			total.add(row.sample.Pool)
			totals[start] = total
		}
	}
	for _, start := range slices.Sorted(maps.Keys(totals)) {
		if total := totals[start]; total.SampledHonestCount > 0 {
			honestCount := float64(total.SampledHonestCount + total.LeftOutHonestCount)
			samples = append(samples, checker.PoolSample{
				Seconds:             start.Seconds(),
				ColluderShare:       float64(total.SampledColluderCount) / float64(total.SampledColluderCount+total.SampledHonestCount),
				HonestExcludedShare: float64(total.LeftOutHonestCount) / honestCount,
				HopSuccess:          total.HopSuccessSum / honestCount,
			})
		}
	}
	return samples
}
