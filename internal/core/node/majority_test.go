package node_test

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

const (
	// splitStart and splitEnd count from the start of a node.
	splitStart, splitEnd = 12 * time.Second, 24 * time.Second
	// promisedStopDelay is how long a node may still accept after a partition has begun.
	promisedStopDelay = 5 * time.Second
	// maxWarningDelay counts from the first listing that the partition leaves unreplicated, which can be a round after its start.
	maxWarningDelay = 5300 * time.Millisecond
	// maxListingDelay bounds the time from the partition's start to that listing, so that no node escapes the check.
	maxListingDelay = 1200 * time.Millisecond
)

// probeSplitter drops the probe replies of half of the relays from splitStart to splitEnd. All
// links stay up, as for a node whose neighbors are all on its own side of a partition.
type probeSplitter struct {
	node.Core
	config             node.Config
	startedAt          clock.Local
	uptime             time.Duration
	isSubmittedInSplit map[message.ID]bool
	counts             *splitCounts
}

type splitCounts struct {
	submittedInSplit, unprovenWarnings int
	violationCounts
}

type violationCounts struct{ wronglyAccepted, missingWarnings, earlyWarnings int }

func (s *probeSplitter) isSplitFor(duration time.Duration) bool {
	return s.uptime >= splitStart+duration && s.uptime < splitEnd
}

func (s *probeSplitter) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if packet.ProbeReply == nil || !s.isSplitFor(0) || from%2 == s.config.Self%2 {
		s.Core.HandlePacket(now, from, packet)
	}
}

func (s *probeSplitter) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	receipt, err := s.Core.Submit(now, submission)
	if err == nil && s.isSplitFor(0) {
		s.isSubmittedInSplit[receipt.ID] = true
		s.counts.submittedInSplit++
	}
	return receipt, err
}

func (s *probeSplitter) Tick(now clock.Local) {
	s.startedAt = min(s.startedAt, now)
	s.uptime = now.Sub(s.startedAt)
	s.Core.Tick(now)
	hasWarning := func(code string) bool {
		return slices.ContainsFunc(s.GetStatus(now).Warnings, func(warning node.Warning) bool { return warning.Code == code })
	}
	switch isUnproven := hasWarning("majority_unproven"); {
	case isUnproven && s.uptime < splitStart:
		s.counts.earlyWarnings++
	case isUnproven:
		s.counts.unprovenWarnings++
	case s.isSplitFor(promisedStopDelay) && !hasWarning("no_majority") && (s.isSplitFor(maxListingDelay+maxWarningDelay) || isWarningDue(s.GetStatus(now))):
		s.counts.missingWarnings++
	}
}

func isWarningDue(status node.Status) bool {
	return slices.ContainsFunc(status.Chain.Unreplicated, func(checkpoint *chain.Checkpoint) bool {
		return checkpoint.Listed.End > status.Chain.Head.ReplicatedEnd && status.Time.Network.Sub(checkpoint.Time) > maxWarningDelay
	})
}

func (s *probeSplitter) TakeActions() node.Actions {
	actions := s.Core.TakeActions()
	for _, receipt := range actions.Receipts {
		if receipt.State == outbox.StateAccepted && (s.isSplitFor(promisedStopDelay) || s.isSplitFor(0) && s.isSubmittedInSplit[receipt.ID]) {
			s.counts.wronglyAccepted++
		}
	}
	return actions
}

func TestNodesAcceptNothingAndWarnWhileTheDirectoriesLackAProof(t *testing.T) {
	plan := scenariotest.ParsePlan(t, `
		peers = 16
		cipher_suite = "fast"
		warm_up_s = 5
		require_recovery = true
		[network]
		round_trip_ms = [10, 60]
		[[phase]]
		duration_s = 12
		rate = 10
		payload_size = 64
		[parameters]
		fanout = [2]`)
	var counts splitCounts
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		return &probeSplitter{Core: core, config: config, startedAt: clock.Never, isSubmittedInSplit: map[message.ID]bool{}, counts: &counts}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if counts.submittedInSplit == 0 || counts.unprovenWarnings == 0 || counts.violationCounts != (violationCounts{}) {
		t.Errorf("the counts are %+v; expected only submittedInSplit and unprovenWarnings above 0", counts)
	}
	if report := result.Report; len(report.Violations) > 0 || report.Accepted <= counts.submittedInSplit {
		t.Errorf("expected no violation, and the pending broadcasts accepted after the split:\n%s", report.FormatSummary())
	}
}

// warningCounter counts the ticks at which its node warns majority_unproven.
type warningCounter struct {
	node.Core
	count *int
}

func (counter warningCounter) Tick(now clock.Local) {
	counter.Core.Tick(now)
	if slices.ContainsFunc(counter.GetStatus(now).Warnings, func(warning node.Warning) bool { return warning.Code == "majority_unproven" }) {
		*counter.count++
	}
}

func TestLongRoundTripsCauseNoWarningOfAnUnprovenMajority(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 16
		cipher_suite = "fast"
		warm_up_s = 15
		[network]
		round_trip_ms = [450, 600]
		[[phase]]
		duration_s = 30
		rate = 0.2
		payload_size = 64
		[[phase]]
		duration_s = 15
		rate = 5
		payload_size = 64
		[parameters]
		first_slot_ms = 1000
		fanout = [2]`)
	warningCount := 0
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, _ node.Config) node.Core {
		return warningCounter{core, &warningCount}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if report := result.Report; warningCount > 0 || report.Accepted == 0 || len(report.Violations) > 0 {
		t.Errorf("nodes warn at %d ticks; expected 0, acceptances and no violation:\n%s", warningCount, report.FormatSummary())
	}
}
