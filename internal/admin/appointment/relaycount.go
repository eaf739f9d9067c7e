package appointment

import (
	"cmp"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// The directories count a majority of the roster in force, which can have more relays than the newest.

// RelayCount states that a roster with Count relays may have been in force up to Until.
type RelayCount struct {
	Count int           `json:"count"`
	Until clock.Network `json:"until"`
}

// RelayCounts are those of replaced rosters, without any that a later one reaches. They are in descending order of Count.
type RelayCounts []RelayCount

// Add returns counts with each of rosters that a smaller one has replaced. rosters are newest first.
func (counts RelayCounts) Add(rosters []*roster.Roster) (kept RelayCounts) {
	counts = slices.Clone(counts)
	for index := 1; index < len(rosters); index++ {
		next := rosters[index-1]
		if count := countRelaysBefore(next, rosters[index]); count > next.RelayCount() {
			counts = append(counts, RelayCount{count, next.GetActivation()})
		}
	}
	slices.SortFunc(counts, func(a, b RelayCount) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(b.Until, a.Until)) })
	for _, count := range counts {
		if len(kept) == 0 || count.Until > kept[len(kept)-1].Until {
			kept = append(kept, count)
		}
	}
	return kept
}

// countRelaysBefore bounds the relays of earlier, and of any unknown roster between it and next. Each member that was revoked meanwhile may have relayed.
func countRelaysBefore(next, earlier *roster.Roster) (count int) {
	if slices.Contains([]uint64{next.Serial - 1, next.Serial - 1 - roster.RestorationSerialGap, next.PreviousSerial}, earlier.Serial) {
		return earlier.RelayCount()
	}
	for member := roster.Index(0); next.Contains(member) || earlier.Contains(member); member++ {
		_, wasRelay := earlier.RelayRank(member)
		_, isRelay := next.RelayRank(member)
		if wasRelay || isRelay || next.Contains(member) && !next.IsActive(member) && (!earlier.Contains(member) || earlier.IsActive(member)) {
			count++
		}
	}
	return count
}

// FindMaxSince returns the largest Count that may have been in force after start, or 0.
func (counts RelayCounts) FindMaxSince(start clock.Network) int {
	if index := slices.IndexFunc(counts, func(count RelayCount) bool { return count.Until > start }); index >= 0 {
		return counts[index].Count
	}
	return 0
}
