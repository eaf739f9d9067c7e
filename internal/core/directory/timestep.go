package directory

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// Network time stands still while most relays are suspended, and steps forward after they have resumed. The checkpoints
// between the two have too early a Time. In the log, that step looks like an outage, so the directories report it.

const (
	timeStepBit = 1 << 7
	// timeStepReportDuration outlasts a leader that omits the reports.
	timeStepReportDuration = time.Minute
)

// stepDetector compares the network times of this process's reports with its local clock.
type stepDetector struct {
	previous      clock.Instant
	reportedUntil clock.Local
}

// recordReport returns timeStepBit or 0 for a report at now.
func (detector *stepDetector) recordReport(now clock.Instant) uint8 {
	if previous := detector.previous; previous != (clock.Instant{}) && now.Network.Sub(previous.Network)-now.Local.Sub(previous.Local) > maxReplicationDelay {
		detector.reportedUntil = now.Local.Add(timeStepReportDuration)
	}
	if detector.previous = now; now.Local < detector.reportedUntil {
		return timeStepBit
	}
	return 0
}

// discountTimeStep keeps a step of network time out of the ages. One report suffices, because a liar can only have the history outlast an outage.
func (s *state) discountTimeStep(previous *chain.Header) {
	step := s.header.Time.Sub(previous.Time) - maxReplicationDelay
	if step <= 0 || !slices.ContainsFunc(s.reporters, func(known reporter) bool { return s.isRecent(&known) && known.Report.FaultyMonitors&timeStepBit != 0 }) {
		return
	}
	for index, kept := range s.history {
		if kept.ReplicatedAt != 0 {
			s.history[index].ReplicatedAt = min(kept.ReplicatedAt.Add(step), s.header.Time)
		}
	}
}
