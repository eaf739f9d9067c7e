package operator

import "fmt"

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
