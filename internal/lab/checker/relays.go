package checker

import (
	"slices"
	"time"

	"treecast/internal/format/roster"
)

// RelayChange is a roster of the run with other relays than its predecessor.
type RelayChange struct {
	AtSeconds    float64 `json:"at_s"`
	RelayCount   int     `json:"relay_count"`
	StandbyCount int     `json:"standby_count"`
}

type activation struct {
	at      time.Duration
	members *roster.Roster
}

// RecordRoster records that members, which has other relays than the previous roster, comes into force at a time.
func (checker *Checker) RecordRoster(at time.Duration, members *roster.Roster) {
	checker.activations = append(checker.activations, activation{at, members})
}

func (checker *Checker) isRelayAt(peer int, at time.Duration) bool {
	for _, activated := range slices.Backward(checker.activations) {
		if activated.at <= at {
			_, isRelay := activated.members.RelayRank(roster.Index(peer))
			return isRelay
		}
	}
	return checker.plan.Peers[peer].IsRelay()
}

func (checker *Checker) listRelayChanges() (changes []RelayChange) {
	for _, activated := range checker.activations {
		changes = append(changes, RelayChange{activated.at.Seconds(), activated.members.RelayCount(), activated.members.StandbyCount()})
	}
	return changes
}
