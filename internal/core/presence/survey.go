package presence

import "treecast/internal/format/roster"

// Role is what a member is in the surveyed roster.
type Role uint8

// The values of Role.
const (
	// RoleRevoked does not count as a member.
	RoleRevoked Role = iota
	// RoleDesk is a member that cannot relay.
	RoleDesk
	RoleStandby
	RoleRelay
	// RoleDirectory is a directory or the operator's node. It stays a relay.
	RoleDirectory
)

// CanRelay reports whether surveys probe a member with role.
func (role Role) CanRelay() bool { return role >= RoleStandby }

// IsRelay reports whether a member with role counts in majorities.
func (role Role) IsRelay() bool { return role >= RoleRelay }

// State is what one survey has found out about a member that can relay.
type State uint8

// The values of State. A member is absent in each but StatePresent.
const (
	// StateSilent has answered none of its probes.
	StateSilent State = iota
	// StateLagging lacks tips that were replicated a survey earlier.
	StateLagging
	// StateDistant has a round trip of more than maxExcessRoundTrip above the median.
	StateDistant
	StatePresent
)

// Member is one entry of a Survey.
type Member struct {
	Role  Role
	State State
	// IsOutbound: it has no address, and so does not count toward roster.MinRelayCount.
	IsOutbound bool
}

// Survey is indexed by roster.Index.
type Survey []Member

// count returns the members whose role passes isCounted, and how many of those are present.
func (survey Survey) count(isCounted func(Role) bool) (memberCount, presentCount int) {
	for _, member := range survey {
		if isCounted(member.Role) {
			if memberCount++; member.State == StatePresent {
				presentCount++
			}
		}
	}
	return memberCount, presentCount
}

// HasMajority reports whether more than half of the relays are present.
func (survey Survey) HasMajority() bool {
	relayCount, presentCount := survey.count(Role.IsRelay)
	return 2*presentCount > relayCount
}

// Change lists the members whose role the next roster changes.
type Change struct{ Promoted, Demoted []roster.Index }

// IsEmpty reports whether no role changes.
func (change Change) IsEmpty() bool { return len(change.Promoted)+len(change.Demoted) == 0 }

// Apply gives the members of change their new roles.
func (survey Survey) Apply(change Change) {
	for _, member := range change.Promoted {
		survey[member].Role = RoleRelay
	}
	for _, member := range change.Demoted {
		survey[member].Role = RoleStandby
	}
}
