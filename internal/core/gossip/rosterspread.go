package gossip

import "slices"

// GetNeighborRosterSerial returns the highest serial that at least half of the outbound
// neighbors claim to hold, and the number of those that claim at least it. Both are 0 without such a link.
func (gossip *Gossip) GetNeighborRosterSerial() (serial uint64, holderCount int) {
	var serials []uint64
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound {
			serials = append(serials, neighbor.status.RosterSerial)
		}
	}
	if len(serials) == 0 {
		return 0, 0
	}
	slices.Sort(serials)
	serial = serials[len(serials)/2]
	return serial, len(serials) - slices.Index(serials, serial)
}
