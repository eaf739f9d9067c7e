package roster

import (
	"math"
	"time"
)

// TargetBurstFailure is the share of bursts that may fail. A lower target sends
// more attempts that turn out unneeded, and each adds exposure; a higher one makes
// more broadcasts wait for a second burst.
const TargetBurstFailure = 0.01

// maxHopSuccess sizes bursts for the losses that no measurement shows: colluders that withhold only
// messages at the leaves, and the seconds after a host has vanished.
const maxHopSuccess = 0.98

// ComputeBurstSize returns the least number of attempts that meets the target when
// each hop succeeds with probability hopSuccess, up to max_burst_size. With a merge, it returns the trees of
// which about one is released, because overlapping those adds few releases to sending them in turn.
func (parameters Parameters) ComputeBurstSize(hopSuccess float64) int {
	if parameters.HasDecoys() {
		return int(min(math.Round(1/parameters.ComputeTreeSuccess(hopSuccess)), float64(parameters.MaxBurstSize)))
	}
	attemptFailure := 1 - parameters.ComputeTreeSuccess(min(hopSuccess, maxHopSuccess))
	size := 1
	for size < int(parameters.MaxBurstSize) && math.Pow(attemptFailure, float64(size)) > TargetBurstFailure {
		size++
	}
	return size
}

const (
	// PassedHourSpread trades the delay of a tip with a passed hour against the number of desks that
	// have returned meanwhile. It is exceeded only if those would be under minReturnCount.
	PassedHourSpread = time.Hour
	minReturnCount   = 72
	// hourlyReturnShare assumes that 8% of the members are honest and down, for 8 hours on average.
	// It is not measured, because colluders can fake returns.
	hourlyReturnShare = 0.01
)

// ComputeReturnSpread returns the longest deferral of a tip whose hour has not passed, which is 0 in a small network.
func (roster *Roster) ComputeReturnSpread() time.Duration {
	if !roster.IsLarge() {
		return 0
	}
	return time.Duration(minReturnCount / (hourlyReturnShare * float64(roster.GetAnonymitySetSize())) * float64(time.Hour))
}

// ComputeDeferralSpread returns the longest deferral after an outage.
func (roster *Roster) ComputeDeferralSpread() time.Duration {
	if !roster.IsLarge() {
		return 0
	}
	return max(roster.ComputeReturnSpread(), PassedHourSpread)
}
