package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"treecast/internal/lab/scenario"
)

// LatencyGroup divides the time from submission to 99% of the peers for the one-shot broadcasts, the channels or the
// slowest 1%. Its three means are the times from the submission to the receipt, from there to the release, and from
// there to 99%.
type LatencyGroup struct {
	Name                  string  `json:"name"`
	Count                 int     `json:"count"`
	ChannelTipCount       int     `json:"channel_tips"`
	SubmitTo99P50S        float64 `json:"submit_to_99_p50_s"`
	SubmitTo99P99S        float64 `json:"submit_to_99_p99_s"`
	SubmitToReceiptMeanS  float64 `json:"submit_to_receipt_mean_s"`
	ReceiptToReleaseMeanS float64 `json:"receipt_to_release_mean_s"`
	ReleaseTo99MeanS      float64 `json:"release_to_99_mean_s"`
}

// latencySample has ascending times since the submission.
type latencySample struct {
	receiptDelay, releaseDelay, reachDelay time.Duration
	isInChannel                            bool
}

// hasLatency reports whether a broadcast counts for Service.SubmitTo99P99S.
func (checker *Checker) hasLatency(number int, reachedAt time.Duration) bool {
	record := &checker.broadcasts[number]
	return record.isStored() && checker.getSender(number).isRunningThroughout(interval{record.submittedAt, min(record.getAnswerTime(), reachedAt)})
}

func (checker *Checker) listLatencyGroups(reaches []reach, end time.Duration) (groups []LatencyGroup) {
	var single, inChannels []latencySample
	for number, reached := range reaches {
		record, reachedAt := &checker.broadcasts[number], min(reached.reachedAt, end)
		if !checker.hasLatency(number, reachedAt) {
			continue
		}
		releasedAt := min(reached.releasedAt, reachedAt)
		sample := latencySample{
			min(record.storedAt, releasedAt) - record.submittedAt, releasedAt - record.submittedAt, reachedAt - record.submittedAt,
			checker.plan.Submissions[number].Channel != scenario.None,
		}
		if sample.isInChannel {
			inChannels = append(inChannels, sample)
		} else {
			single = append(single, sample)
		}
	}
	sorted := slices.Concat(single, inChannels)
	slices.SortStableFunc(sorted, func(a, b latencySample) int { return cmp.Compare(a.reachDelay, b.reachDelay) })
	groups = appendLatencyGroup(groups, "single tips", single)
	groups = appendLatencyGroup(groups, "channels", inChannels)
	return appendLatencyGroup(groups, "slowest 1%", sorted[len(sorted)*99/100:])
}

// appendLatencyGroup omits a group without samples.
func appendLatencyGroup(groups []LatencyGroup, name string, samples []latencySample) []LatencyGroup {
	if len(samples) == 0 {
		return groups
	}
	group := LatencyGroup{Name: name, Count: len(samples)}
	var reachDelays []time.Duration
	var receiptSum, releaseSum, reachSum time.Duration
	for _, sample := range samples {
		reachDelays = append(reachDelays, sample.reachDelay)
		receiptSum, releaseSum, reachSum = receiptSum+sample.receiptDelay, releaseSum+sample.releaseDelay, reachSum+sample.reachDelay
		if sample.isInChannel {
			group.ChannelTipCount++
		}
	}
	computeMean := func(sum time.Duration) float64 { return float64(sum.Milliseconds()/int64(len(samples))) / 1000 }
	group.SubmitTo99P50S, group.SubmitTo99P99S = *computePercentile(reachDelays, 50), *computePercentile(reachDelays, 99)
	group.SubmitToReceiptMeanS, group.ReceiptToReleaseMeanS = computeMean(receiptSum), computeMean(releaseSum-receiptSum)
	group.ReleaseTo99MeanS = computeMean(reachSum - releaseSum)
	return append(groups, group)
}

func (group *LatencyGroup) formatFigures() string {
	return fmt.Sprintf("%s (n=%d, %d in channels): p50 %.2f s, p99 %.2f s; mean %.2f s to the receipt + %.2f s to the release + %.2f s",
		group.Name, group.Count, group.ChannelTipCount, group.SubmitTo99P50S, group.SubmitTo99P99S,
		group.SubmitToReceiptMeanS, group.ReceiptToReleaseMeanS, group.ReleaseTo99MeanS)
}
