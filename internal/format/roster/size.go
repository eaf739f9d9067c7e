package roster

// IsLarge reports whether the rules apply that only protect senders. Networks under
// MinAnonymousMemberCount skip them, because they cannot hide a sender anyway.
func (roster *Roster) IsLarge() bool {
	return roster.simulatedMemberCount > 0 || roster.ActiveCount() >= MinAnonymousMemberCount
}

// HasRenewableMessages reports whether senders sign anonymous messages as renewable.
func (roster *Roster) HasRenewableMessages() bool {
	return roster.simulatedMemberCount > 0 || roster.Parameters.RenewableMessages != 0
}

// SimulateAsLarge returns a copy for which IsLarge is true, so that the simulator can test those
// rules in small networks. The encoding is unchanged, so no parsed roster has this property.
func (roster *Roster) SimulateAsLarge(memberCount int) *Roster {
	copied := *roster
	copied.simulatedMemberCount = memberCount
	copied.deriveChannelBudget()
	return &copied
}

// GetAnonymitySetSize returns the number of members for the rules that depend on it.
func (roster *Roster) GetAnonymitySetSize() int {
	if roster.simulatedMemberCount > 0 && roster.ActiveCount() < MinAnonymousMemberCount {
		return roster.simulatedMemberCount
	}
	return roster.ActiveCount()
}

// SimulateThinning is SimulateAsLarge, and also thins the cover as among memberCount members.
func (roster *Roster) SimulateThinning(memberCount int) *Roster {
	copied := roster.SimulateAsLarge(memberCount)
	copied.isThinningSimulated = true
	return copied
}

// GetThinningMemberCount returns the memberCount argument of Parameters.GetCoverShare.
func (roster *Roster) GetThinningMemberCount() int {
	if roster.isThinningSimulated {
		return roster.simulatedMemberCount
	}
	return roster.ActiveCount()
}
