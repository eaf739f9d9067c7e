package roster

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"treecast/internal/format/clock"
)

// Errors that a refused update wraps.
var (
	// ErrUpdatePending: the update must wait until the pending roster is in force.
	ErrUpdatePending = errors.New("an earlier roster update is still pending")
	// ErrMemberChanged: the update is valid, but this process cannot be its member.
	ErrMemberChanged = errors.New("this node's entry has changed")
	// ErrRevocationsUnchecked: the update may have evicted the branches of the roster's revocations.
	ErrRevocationsUnchecked = errors.New("is too far ahead to show that it has the revocations")
	// ErrFewerMembers: the update is valid apart from its number of entries.
	ErrFewerMembers = errors.New("a member is revoked and never removed")
)

// GetActivation returns the start of ActivationRound. Unlike round numbers, it is
// comparable between rosters that differ in round_ms.
func (header Header) GetActivation() clock.Network {
	roundDuration := uint64(ToDuration(max(header.Parameters.RoundMs, 1)))
	return clock.Network(min(header.ActivationRound, math.MaxInt64/roundDuration) * roundDuration)
}

// CheckUpdate returns why running nodes cannot move from roster to next, or nil.
// A node may skip serials.
func (roster *Roster) CheckUpdate(next *Certificate) error {
	if next.Serial <= roster.Serial {
		return fmt.Errorf("the update has serial %d; expected more than %d", next.Serial, roster.Serial)
	}
	if next.UnknownSerials.Contains(roster.Serial) {
		return fmt.Errorf("the update was recovered from roster %d, and would undo roster %d; "+
			"the operator must run recover again with this node's rosters", next.UnknownSerials.Start-1, roster.Serial)
	}
	if !next.Revocations.Covers(roster.Header) {
		if next.Revocations.MayCover(roster.Header) {
			return fmt.Errorf("roster %d %w of roster %d; a desk takes it from the operator's service once most of its neighbors use it, "+
				"and the operator's node through recover --roster with a connected member's rosters", next.Serial, ErrRevocationsUnchecked, roster.Serial)
		}
		return newUndoneRevocationError(next.Serial, roster.Serial)
	}
	err := CheckParameterChange(roster.Parameters, next.Parameters)
	if err == nil && next.memberCount < roster.MemberCount() {
		err = fmt.Errorf("the update has %d members; expected at least %d, because %w", next.memberCount, roster.MemberCount(), ErrFewerMembers)
	}
	return err
}

// ConflictsWith reports whether neither roster can replace the other.
func (roster *Roster) ConflictsWith(other *Certificate) bool {
	return roster.checkConflict(other) != nil
}

func (roster *Roster) checkConflict(other *Certificate) error {
	switch {
	case other.Serial > roster.Serial:
		return roster.CheckUpdate(other)
	case !roster.Revocations.Covers(other.Header):
		return newUndoneRevocationError(roster.Serial, other.Serial)
	}
	return nil
}

func newUndoneRevocationError(outdatedSerial, revokingSerial uint64) error {
	return fmt.Errorf("roster %d %w in roster %d; the operator must run recover --roster with this node's rosters",
		outdatedSerial, ErrRevocationUndone, revokingSerial)
}

// CheckParameterChange returns an error if from and to differ in a fixed parameter.
func CheckParameterChange(from, to Parameters) error {
	for _, fixed := range []struct {
		name     string
		from, to uint32
		reason   string
	}{
		{"message_lifetime_hours", from.MessageLifetimeHours, to.MessageLifetimeHours, "nodes would disagree on which messages have expired"},
		{"parity_fragments", from.ParityFragments, to.ParityFragments, "a datagram does not say which value its sender used"},
	} {
		if fixed.from != fixed.to {
			return fmt.Errorf("the update changes %s from %d to %d; running nodes cannot apply it, because %s", fixed.name, fixed.from, fixed.to, fixed.reason)
		}
	}
	return nil
}

// checkMemberUpdate returns why the process of member self cannot move from
// roster to next, or nil. CheckUpdate must hold.
func (roster *Roster) checkMemberUpdate(next *Roster, self Index) error {
	var reason string
	switch from, to := roster.Member(self), next.Member(self); {
	case to.IsRevoked:
		reason = "revokes its membership"
	case !to.Keys.IsSameMember(from.Keys):
		reason = "lists other keys; the node changes to a pending key by itself, and otherwise needs a restart with the new key file"
	case to.IsListening() && (!from.IsListening() || to.Address.Port() != from.Address.Port()):
		reason = fmt.Sprintf("makes it a relay at %s; restart it to bind that port", to.Address)
	default:
		return nil
	}
	return fmt.Errorf("%w: roster %d %s", ErrMemberChanged, next.Serial, reason)
}

// SelectInitial returns the roster from which a process starts, given those that
// list its keys in ascending order of serial; self is its index in the last. It
// prefers the second newest, because only network time can tell whether the newest
// is in force. The caller passes the newer ones on as updates.
func SelectInitial(rosters []*Roster, self Index) *Roster {
	newest := rosters[len(rosters)-1]
	for _, older := range slices.Backward(rosters) {
		if older.Serial == newest.Serial {
			continue
		}
		if older.Contains(self) && older.CheckUpdate(newest.certificate) == nil && older.checkMemberUpdate(newest, self) == nil {
			return older
		}
		break
	}
	return newest
}
