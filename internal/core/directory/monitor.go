package directory

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// A change of the monitor pauses the measurements for several seconds. So the preferred one, once it has failed as the
// monitor, must be eligible for monitorReturnDelay without interruption. That doubles with each failure, up to maxMonitorFailureCount.
const (
	monitorReturnDelay     = 30 * time.Second
	maxMonitorFailureCount = 6
)

// candidacy is a directory's record for the election of the monitor.
type candidacy struct {
	// IneligibleAt is the latest steadyClock.Now at which it was down or faulty, and FailedAt the latest at which that ended its time as the monitor.
	IneligibleAt, FailedAt clock.Network
	FailureCount           uint8
}

// monitorPriority is in ascending order.
type monitorPriority int

const (
	priorityIneligible monitorPriority = iota
	priorityEligible
	priorityIncumbent
	priorityPreferred
)

// isEligible keeps a corrupt directory from replacing a working monitor: by its own vote or, as the leader, by omitting that one's reports.
func (s *state) isEligible(signer int) bool {
	return (s.isRecent(&s.reporters[signer]) || s.hasTwoVotes(signer, func(vote *report) uint8 { return vote.BitmapSigners })) &&
		!s.hasTwoVotes(signer, func(vote *report) uint8 { return vote.FaultyMonitors })
}

func (s *state) hasTwoVotes(signer int, getMask func(*report) uint8) bool {
	return getSecondHighest(s.reporters, func(voter *reporter) int64 {
		if !s.isRecent(voter) {
			return 0
		}
		return int64(getMask(&voter.Report) >> signer & 1)
	}) > 0
}

func (s *state) getMonitorPriority(signer int, directory chain.Directory) monitorPriority {
	known := &s.reporters[signer]
	record := known.Candidacy
	switch {
	case !s.isEligible(signer):
		return priorityIneligible
	case known.Report == report{} && directory.Member != s.header.Monitor:
		return priorityIneligible // At the start of an epoch, a directory without a report can only remain the monitor.
	case s.parameters.HasPreferredMonitor && directory.Member == s.parameters.PreferredMonitor &&
		(record.FailureCount == 0 || s.steady.Now.Sub(record.IneligibleAt) >= monitorReturnDelay<<(record.FailureCount-1)):
		return priorityPreferred
	case directory.Member == s.header.Monitor:
		return priorityIncumbent
	}
	return priorityEligible
}

// electMonitor sets header.Monitor. Among equal priorities it takes the directory whose last failure is the oldest.
func (s *state) electMonitor(directories []chain.Directory) {
	elected, electedPriority := noSigner, priorityIneligible
	for signer, directory := range directories {
		record := &s.reporters[signer].Candidacy
		switch priority := s.getMonitorPriority(signer, directory); {
		case priority == priorityIneligible:
			record.IneligibleAt = s.steady.Now
		case priority > electedPriority, priority == electedPriority && record.FailedAt < s.reporters[elected].Candidacy.FailedAt:
			elected, electedPriority = signer, priority
		}
	}
	if elected == noSigner {
		return
	}
	if previous := findSigner(directories, s.header.Monitor); previous != noSigner && !s.isEligible(previous) {
		record := &s.reporters[previous].Candidacy
		record.FailedAt, record.FailureCount = s.steady.Now, min(record.FailureCount+1, maxMonitorFailureCount)
	}
	s.header.Monitor = directories[elected].Member
}

func (g *group) buildDirectoryMask(isSet func(clock.Instant, roster.Index) bool) (mask uint8) {
	for signer, directory := range g.directories {
		if isSet(g.now, directory.Member) {
			mask |= 1 << signer
		}
	}
	return mask
}
