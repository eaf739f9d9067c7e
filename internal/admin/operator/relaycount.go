package operator

import (
	"math"
	"slices"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/roster"
)

// The directory node keeps only its last rosters, so the registry records what an appointment needs to know of the earlier ones.

// mayLackUnspreadRosters reports whether another copy of the registry may have signed rosters that no reachable member has.
func (network Network) mayLackUnspreadRosters() bool {
	return network.NeedsSerialGap || network.Readmission.Serial != 0
}

// recordRelayCounts takes nil for newest before the first roster, and mayLackUnspreadRosters from before signed.
// signed may never be written, so only newest is sure to be stored at the next call.
func (operator *Operator) recordRelayCounts(registry *registry, signed, newest *roster.Roster, mayLackRosters bool) {
	if newest == nil {
		return
	}
	registry.RelayCounts, registry.RelayCountsSerial = operator.addRelayCounts(registry.Network, signed), newest.Serial
	if mayLackRosters {
		registry.RelayCounts = registry.RelayCounts.AddCount(appointment.GetUnseenCount(newest.RelayCount()+newest.StandbyCount()), signed.GetActivation())
	}
}

// addRelayCounts returns network.RelayCounts with the later rosters up to newest. The directory node may lack some of those that it covers.
func (operator *Operator) addRelayCounts(network Network, newest *roster.Roster) appointment.RelayCounts {
	rosters := slices.DeleteFunc(operator.listEarlierRosters(newest), func(stored *roster.Roster) bool { return stored.Serial < network.RelayCountsSerial })
	rosters = slices.CompactFunc(slices.Insert(rosters, 0, newest), (*roster.Roster).Equal)
	counts := network.RelayCounts.Add(rosters)
	if oldest := rosters[len(rosters)-1]; oldest.Serial > network.Serial {
		// The directory node has replaced the registry's last roster, with which oldest would be compared.
		return counts.AddCount(appointment.UnknownRelayCount, oldest.GetActivation())
	}
	return counts
}

// listPossibleRelayCounts returns appointment.Appointment.RelayCounts.
func (operator *Operator) listPossibleRelayCounts(network Network, newest *roster.Roster) appointment.RelayCounts {
	counts := operator.addRelayCounts(network, newest)
	switch {
	case network.IsRestored || network.Listing.IsSuperseded || network.lacksRoster(newest):
		// Until Recover has run, newest may be outdated.
		return counts.AddCount(appointment.UnknownRelayCount, math.MaxInt64)
	case network.mayLackUnspreadRosters():
		return counts.AddCount(appointment.GetUnseenCount(newest.RelayCount()+newest.StandbyCount()), math.MaxInt64)
	}
	return counts
}
