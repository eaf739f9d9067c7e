package roster

// IsLarge reports whether the rules apply that only protect senders. Networks under
// MinAnonymousMemberCount skip them, because they cannot hide a sender anyway.
func (roster *Roster) IsLarge() bool {
	return roster.isSimulatedAsLarge || roster.ActiveCount() >= MinAnonymousMemberCount
}

// SimulateAsLarge returns a copy for which IsLarge is true, so that the simulator can test those
// rules in small networks. The encoding is unchanged, so no parsed roster has this property.
func (roster *Roster) SimulateAsLarge() *Roster {
	copied := *roster
	copied.isSimulatedAsLarge = true
	return &copied
}

// simulatedMemberCount is the size of the network whose rules SimulateAsLarge applies.
const simulatedMemberCount = 50_000

// GetAnonymitySetSize returns the number of members for the rules that depend on it.
func (roster *Roster) GetAnonymitySetSize() int {
	if roster.isSimulatedAsLarge && roster.ActiveCount() < MinAnonymousMemberCount {
		return simulatedMemberCount
	}
	return roster.ActiveCount()
}
