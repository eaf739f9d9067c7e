package appointment

import (
	"cmp"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// The directories count a majority of the roster in force, which can have other relays than the newest. So a loss is ruled
// out only if the relays that have run are half of each roster since the head, including those that the registry has never seen.

// UnknownRelayCount is a Count of which no relays are half.
const UnknownRelayCount = 2*roster.MaxMemberCount + 1

// RelayCount states that half of Count relays must have run since any head before Until.
type RelayCount struct {
	Count int           `json:"count"`
	Until clock.Network `json:"until"`
}

// RelayCounts are those of replaced rosters, without any that a later one reaches. They are in descending order of Count.
type RelayCounts []RelayCount

// GetUnseenCount returns the Count for unknown rosters that list any of relayCount relays. The relays that have not run must
// be no majority even of the smallest roster. A cut-off host cannot add others, because a new relay gets no roster
// before most earlier relays have one that lists it.
func GetUnseenCount(relayCount int) int { return 2 * (relayCount - roster.MinRelayCount/2) }

// Add returns counts with each of rosters that a smaller one has replaced. rosters are newest first.
func (counts RelayCounts) Add(rosters []*roster.Roster) RelayCounts {
	for index := 1; index < len(rosters); index++ {
		next := rosters[index-1]
		if count := countRelaysBefore(next, rosters[index]); count > next.RelayCount() {
			counts = counts.AddCount(count, next.GetActivation())
		}
	}
	return counts
}

// AddCount returns counts with a RelayCount.
func (counts RelayCounts) AddCount(count int, until clock.Network) (kept RelayCounts) {
	counts = append(slices.Clone(counts), RelayCount{count, until})
	slices.SortFunc(counts, func(a, b RelayCount) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(b.Until, a.Until)) })
	for _, count := range counts {
		if len(kept) == 0 || count.Until > kept[len(kept)-1].Until {
			kept = append(kept, count)
		}
	}
	return kept
}

// countRelaysBefore returns the Count for earlier, and for any unknown roster between it and next.
func countRelaysBefore(next, earlier *roster.Roster) int {
	switch earlier.Serial {
	case next.Serial - 1, next.PreviousSerial:
		if hasPromotion(next, earlier) {
			// A standby that has run was in no majority of earlier, so it must not count toward that half.
			return earlier.RelayCount() + 2*earlier.StandbyCount()
		}
		return earlier.RelayCount()
	case next.Serial - 1 - roster.RestorationSerialGap:
		return GetUnseenCount(earlier.RelayCount() + earlier.StandbyCount())
	}
	// A member needs a new key to become a relay.
	count := 0
	for member := roster.Index(0); next.Contains(member) || earlier.Contains(member); member++ {
		if earlier.CanRelay(member) || next.CanRelay(member) || !earlier.Contains(member) || !next.Contains(member) || next.Member(member).Keys.Identity != earlier.Member(member).Keys.Identity {
			count++
		}
	}
	return GetUnseenCount(count)
}

func hasPromotion(next, earlier *roster.Roster) bool {
	for rank := range next.RelayCount() {
		if relay := next.Relay(rank); earlier.Contains(relay) && earlier.Member(relay).IsStandby {
			return true
		}
	}
	return false
}

// FindMaxSince returns the largest Count that may have been in force after start, or 0.
func (counts RelayCounts) FindMaxSince(start clock.Network) int {
	if index := slices.IndexFunc(counts, func(count RelayCount) bool { return count.Until > start }); index >= 0 {
		return counts[index].Count
	}
	return 0
}
