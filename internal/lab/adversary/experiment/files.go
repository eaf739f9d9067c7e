package experiment

import (
	"fmt"
	"io/fs"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// maxStreamLag is how long before the end of its process a complete stream may end.
const maxStreamLag = 5 * time.Second

// AnalyzeFiles merges the observation files of a real run whose warm-up ended at origin, and adds
// the named shares to its report.
func AnalyzeFiles(plan *scenario.Plan, report *checker.Report, directory fs.FS, origin clock.Local) (*Outcome, error) {
	collector := observation.NewCollector(adversary.NewConfig(plan).IsColluder)
	if err := collector.MergeStreams(directory); err != nil {
		return nil, err
	}
	// A real node does not reveal its bursts, so every broadcast that is slow enough counts as retried.
	burstCounts := map[message.ID]int{}
	for _, stored := range report.StoredBroadcasts {
		if stored.MayBeRetried {
			burstCounts[stored.ID] = 2
		}
	}
	outcome := analyze(plan, report, collector, func(id message.ID) int { return burstCounts[id] })
	if outcome.Log == nil {
		return outcome, nil
	}
	incomplete := slices.DeleteFunc(slices.Clone(report.ColluderUptimes), func(uptime checker.Uptime) bool {
		return uptime.Until-uptime.From < maxStreamLag ||
			collector.HasStream(uptime.Peer, origin.Add(uptime.Until-maxStreamLag), origin.Add(uptime.Until))
	})
	if len(incomplete) > 0 {
		report.NotChecked = append(report.NotChecked, checker.Omission{Promise: "P4", Message: fmt.Sprintf(
			"colluders whose %s is missing or ends early, so that too few senders are named: %d (first: peer %d)",
			observation.StreamPattern, len(incomplete), incomplete[0].Peer)})
	}
	return outcome, nil
}
