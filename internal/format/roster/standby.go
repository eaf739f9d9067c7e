package roster

import "net/netip"

// A standby is a relay that the operator has demoted. It is in no pool and no majority, but keeps its class, its port, its
// onion key and the history of tips, so that a later roster can promote it without a restart.

// CanRelay reports whether member is a relay or a standby.
func (member Member) CanRelay() bool { return member.IsRelay || member.IsStandby }

// IsListening reports whether member is a public relay, or a standby of that class.
func (member Member) IsListening() bool { return member.CanRelay() && member.Address.IsValid() }

// CanRelay reports whether index names a relay or a standby.
func (roster *Roster) CanRelay(index Index) bool {
	return roster.Contains(index) && roster.readRank(index) <= standbyRank
}

// GetListenAddress returns the address of a member that IsListening, and otherwise the zero value.
func (roster *Roster) GetListenAddress(index Index) netip.AddrPort {
	if !roster.CanRelay(index) {
		return netip.AddrPort{}
	}
	return roster.Member(index).Address
}

// StandbyCount returns the number of standbys.
func (roster *Roster) StandbyCount() int { return roster.standbyCount }
