package operator

import (
	"errors"
	"fmt"

	"treecast/internal/format/roster"
)

// A host that is cut off keeps signing rosters, which may reach no member or only a few. A restored registry must
// not reuse their serials, because members compare only serials, and such a roster would then undo later revocations.
// So a service signs a bounded number of rosters that do not spread, and a restored registry skips more serials than that.

const (
	maxUnspreadRosterCount = 100
	restorationSerialGap   = 2 * maxUnspreadRosterCount
)

var errRostersUnspread = fmt.Errorf("none of the last %d rosters has reached a majority of the relays; "+
	"check this host's connection, and see --no-network in \"treecast operator recover --help\"", maxUnspreadRosterCount)

// allocateSerial returns the next roster's serial. An isolated service postpones the gap,
// because its roster would otherwise replace the network's later ones.
func (network *Network) allocateSerial(isIsolated bool) uint64 {
	serial := network.Serial + 1
	if network.NeedsSerialGap && !isIsolated {
		serial, network.NeedsSerialGap = min(serial+restorationSerialGap, network.Delegation.MaxSerial), false
		network.NeedsRoster = true // A gap that waited until this host is cut off would exceed maxUnspreadRosterCount.
	}
	return max(serial, network.MinSerial)
}

// checkRostersSpread enforces maxUnspreadRosterCount.
func (state *publication) checkRostersSpread(contact contact) error {
	if contact.spreadSerial > state.spreadSerial || state.isAlone {
		state.spreadSerial, state.unspreadCount = contact.spreadSerial, 0
	}
	if state.unspreadCount >= maxUnspreadRosterCount {
		return errRostersUnspread
	}
	return nil
}

// releaseContestedIndexes gives a placeholder each index that another copy of the registry may have assigned to
// another desk, and returns their number. The name's desk may merely have a new key, which only Identify can tell.
func (registry *registry) releaseContestedIndexes(newest *roster.Roster) (count int, err error) {
	desks, err := registry.listDesks()
	for _, desk := range desks {
		index := desk.Index
		isUnspread := desk.Entry != nil && registry.FirstUnspreadIndex != 0 && index >= registry.FirstUnspreadIndex && !desk.IsRecovered
		mayFollowGap := newest.Serial > desk.SerialBeforeEntry+restorationSerialGap-maxUnspreadRosterCount
		if err == nil && isUnspread && mayFollowGap && newest.Contains(index) && newest.Member(index).Keys.Identity != desk.Entry.Keys.Identity {
			desk.Entry, desk.Index, desk.AdoptedDomain = nil, 0, nil
			err = errors.Join(registry.putDesk(desk), registry.addRecoveredDesk(newest, index, true))
			count++
		}
	}
	return count, err
}
