package scenario

import "treecast/internal/format/roster"

// FaultTally compares a set of faulty or adversarial peers with the fault bound.
type FaultTally struct {
	plan                              *Plan
	relayCount                        int
	faultyPeerCount, faultyRelayCount int
}

// NewFaultTally returns a tally without faulty peers.
func (plan *Plan) NewFaultTally() FaultTally {
	relays := plan.selectPeers(func(peer roster.Index) bool { return plan.Peers[peer].IsRelay() })
	return FaultTally{plan: plan, relayCount: len(relays)}
}

// Add counts peer as faulty if change is 1, and no longer if change is -1.
func (tally *FaultTally) Add(peer roster.Index, change int) {
	tally.faultyPeerCount += change
	if tally.plan.Peers[peer].IsRelay() {
		tally.faultyRelayCount += change
	}
}

// IsBelowBound reports whether the faulty peers are below the fault bound, both
// among all peers and among the relays.
func (tally *FaultTally) IsBelowBound() bool {
	bound := tally.plan.Parameters.FaultBound
	return float64(tally.faultyPeerCount)/float64(len(tally.plan.Peers)) < bound &&
		float64(tally.faultyRelayCount)/float64(tally.relayCount) < bound
}
