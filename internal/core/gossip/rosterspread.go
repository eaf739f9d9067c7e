package gossip

import "slices"

// GetNeighborRosterSerial returns the highest serial that at least half of the outbound
// neighbors claim to hold, or 0 without such a link.
func (gossip *Gossip) GetNeighborRosterSerial() uint64 {
	var serials []uint64
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound {
			serials = append(serials, neighbor.status.RosterSerial)
		}
	}
	if len(serials) == 0 {
		return 0
	}
	slices.Sort(serials)
	return serials[len(serials)/2]
}
