package relay

import (
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// AppendParents appends the relays that may send this node cells in the rounds from start to end, in which it is an outbound relay.
func (relay *Relay) AppendParents(parents []roster.Index, start, end clock.Network) []roster.Index {
	var previous *schedule.Schedule
	for at, previousEpoch := start, uint64(0); at <= end; at = at.Add(previous.RoundDuration()) {
		duties := relay.findSchedule(at)
		round := duties.GetRound(at)
		if (duties != previous || duties.GetEpoch(round) != previousEpoch) && duties.Roster().IsOutboundRelay(relay.Self) {
			parents = append(parents, duties.ListParents(round, relay.Self)...)
		}
		previous, previousEpoch = duties, duties.GetEpoch(round)
	}
	return parents
}

// findSchedule returns the schedule in force at a time, or the newest if the time precedes every roster.
func (relay *Relay) findSchedule(at clock.Network) *schedule.Schedule {
	if relay.successor != nil && at >= relay.successor.Roster.GetActivation() {
		return relay.successor.Schedule
	}
	if generation := relay.findGeneration(relay.Schedule.GetRound(at)); generation != nil {
		return generation.schedule
	}
	return relay.Schedule
}
