package operator

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"treecast/internal/admin/enrollment"
)

// Limits on an invitation's lifetime.
const (
	minInvitationLifetime = time.Second
	maxInvitationLifetime = 90 * 24 * time.Hour
)

// Invitee is a desk to invite. A zero field keeps the value that the desk has.
type Invitee struct {
	Name, Email, Domain           string
	IsRelayBarred, IsRelayAllowed bool
}

// applyTo reports whether it has changed desk.
func (invitee Invitee) applyTo(desk *Desk) bool {
	before := *desk
	desk.Email, desk.Domain = cmp.Or(invitee.Email, desk.Email), cmp.Or(invitee.Domain, desk.Domain)
	if invitee.Domain != "" {
		desk.AdoptedDomain = nil
	}
	desk.IsRelayBarred = invitee.IsRelayBarred || desk.IsRelayBarred && !invitee.IsRelayAllowed
	if desk.IsRelayBarred && desk.Joined != nil {
		desk.Joined.Address, desk.Joined.IsOutbound = netip.AddrPort{}, false
	}
	return desk.Email != before.Email || desk.Domain != before.Domain || desk.IsRelayBarred != before.IsRelayBarred ||
		before.AdoptedDomain != nil && desk.getDomain() != *before.AdoptedDomain
}

func (invitee *Invitee) normalize() error {
	invitee.Name, invitee.Email, invitee.Domain = collapseSpaces(invitee.Name), collapseSpaces(invitee.Email), collapseSpaces(invitee.Domain)
	switch {
	case invitee.Name == "":
		return errors.New("the name is empty")
	case IsDirectoryName(invitee.Name):
		return fmt.Errorf("the name %q is reserved for the operator's own node", invitee.Name)
	case isPlaceholder(invitee.Name):
		return fmt.Errorf("the name %q is reserved for members that recover has added", invitee.Name)
	}
	return cmp.Or(checkField("name", invitee.Name), checkField("email", invitee.Email), checkField("domain", invitee.Domain))
}

// Issued is the result for one desk.
type Issued struct {
	*Desk
	// Invitation is nil if the desk was skipped.
	Invitation *enrollment.Invitation
	// IsRepeat: the desk's earlier invitations stay valid, and so does their expiry.
	IsRepeat bool
	// HasCancelled: Invitation replaces one that could still admit a key.
	HasCancelled bool
	// IsCorrected: the desk existed, and its Invitee has changed it.
	IsCorrected bool
}

// Invite issues an invitation to each invitee that is new or whose invitation has
// expired, and with isRenewal also to those whose invitation is open. It skips the
// others. The registry keeps no secret.
func (operator *Operator) Invite(invitees []Invitee, lifetime time.Duration, isRenewal bool) ([]Issued, error) {
	return operator.issueInvitations(invitees, lifetime, isRenewal, false)
}

// InviteList is Invite for a list that may have been imported before. Its result has an
// invitation for every desk that has yet to join, because it may replace the only copy
// of the earlier result. It applies each invitee's fields even if it skips that desk. The caller
// passes the result to ConfirmPrinted once the user has it.
func (operator *Operator) InviteList(invitees []Invitee, lifetime time.Duration, isRenewal bool) ([]Issued, error) {
	return operator.issueInvitations(invitees, lifetime, isRenewal, true)
}

func (operator *Operator) issueInvitations(
	invitees []Invitee, lifetime time.Duration, isRenewal, repeatsOpen bool,
) (results []Issued, err error) {
	now := time.Now()
	err = operator.update(func(registry *registry) error {
		if repeatsOpen {
			if err := operator.checkRevocationsAreNamed(registry); err != nil {
				return err
			}
		}
		for _, invitee := range invitees {
			if err := invitee.normalize(); err != nil {
				return err
			}
			desk, err := registry.findDeskByName(invitee.Name)
			if err != nil {
				return err
			}
			result := Issued{Desk: cmp.Or(desk, &Desk{Name: invitee.Name})}
			if desk == nil {
				invitee.applyTo(result.Desk)
				registry.recordFounder(result.Desk)
				if err := cmp.Or(registry.reserveName(invitee.Name), registry.recordUnknownRevocation(result.Desk)); err != nil {
					return err
				}
			}
			switch state := result.GetState(now); {
			case state == StateExpired, isRenewal && state == StateInvited:
				result.Invitation, result.IsUnprinted = registry.drawInvitation(), repeatsOpen
			case state == StateInvited && repeatsOpen:
				result.Invitation, result.IsRepeat = registry.drawInvitation(), true
			}
			if result.Invitation != nil || repeatsOpen {
				result.IsCorrected = invitee.applyTo(result.Desk) && desk != nil
			}
			if result.IsCorrected && result.Invitation == nil {
				if err := registry.putDesk(desk); err != nil {
					return err
				}
			}
			results = append(results, result)
		}
		return registry.storeInvitations(results, now, lifetime)
	})
	return results, err
}

// ConfirmPrinted clears Desk.IsUnprinted for the invitations of results that are still valid.
func (operator *Operator) ConfirmPrinted(results []Issued) error {
	return operator.update(func(registry *registry) error {
		for _, result := range results {
			if result.Invitation == nil || !result.IsUnprinted {
				continue
			}
			desk, err := registry.getDesk(result.Name)
			if err == nil && desk.hasInvitation(result.InvitationDigest) {
				desk.IsUnprinted = false
				err = registry.putDesk(desk)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Rotate issues an invitation with which a desk replaces its key. A member's old key
// works until the new one is in force, and a revoked desk returns with its new key.
func (operator *Operator) Rotate(name string, lifetime time.Duration) (Issued, error) {
	return operator.reinvite(Invitee{Name: name}, lifetime)
}

// RotateAsRelay is Rotate for a desk that may relay from now on.
func (operator *Operator) RotateAsRelay(name string, lifetime time.Duration) (Issued, error) {
	return operator.reinvite(Invitee{Name: name, IsRelayAllowed: true}, lifetime)
}

func (operator *Operator) reinvite(invitee Invitee, lifetime time.Duration) (result Issued, err error) {
	err = operator.update(func(registry *registry) error {
		if result.Desk, err = registry.getDesk(invitee.Name); err != nil {
			return err
		}
		if err := registry.checkKeyIsKnown(result.Desk); err != nil {
			return err
		}
		if result.IsRevoked { // Its name was free meanwhile.
			if err := registry.reserveName(result.Name); err != nil {
				return err
			}
		}
		invitee.applyTo(result.Desk)
		result.Invitation, result.IsUnconfirmed, result.IsUnprinted = registry.drawInvitation(), false, false
		result.HasCancelled = result.canBeAdmitted(time.Now())
		return registry.storeInvitations([]Issued{result}, time.Now(), lifetime)
	})
	return result, err
}

func (network Network) drawInvitation() *enrollment.Invitation {
	invitation := &enrollment.Invitation{Service: enrollment.Service{Address: network.Addresses.Join, Operator: network.Operator, MinSerial: network.MinSerial}}
	_, _ = rand.Read(invitation.Secret[:]) // crypto/rand.Read never fails.
	return invitation
}

// storeInvitations writes in key order. bbolt splits pages only when it commits, so
// any other order takes quadratic time.
func (registry *registry) storeInvitations(results []Issued, now time.Time, lifetime time.Duration) (err error) {
	if lifetime < minInvitationLifetime || lifetime > maxInvitationLifetime {
		return fmt.Errorf("the invitation's lifetime is %v; expected %v to %v", lifetime, minInvitationLifetime, maxInvitationLifetime)
	}
	type keyedDesk struct {
		key []byte
		*Desk
	}
	var desks []keyedDesk
	for index, result := range results {
		if result.Invitation == nil {
			continue
		}
		if result.IsRepeat {
			result.EarlierDigests = result.listInvitationDigests()
		} else {
			results[index].HasCancelled = result.canBeAdmitted(now)
			registry.recordCancellation(results[index].HasCancelled)
			result.cancelInvitations()
			result.InvitationExpiry, result.IsRedeemed = now.Add(lifetime).UTC(), false
			result.InvitationRevision = registry.Revision + 1
		}
		result.InvitationDigest = digestSecret(result.Invitation.Secret)
		desks = append(desks, keyedDesk{normalizeName(result.Name), result.Desk})
	}
	slices.SortFunc(desks, func(a, b keyedDesk) int { return bytes.Compare(a.key, b.key) })
	for _, desk := range desks {
		err = cmp.Or(err, registry.putDesk(desk.Desk))
	}
	slices.SortFunc(desks, func(a, b keyedDesk) int { return bytes.Compare(a.InvitationDigest, b.InvitationDigest) })
	for _, desk := range desks {
		err = cmp.Or(err, registry.putClaim(desk.InvitationDigest, desk.Desk))
	}
	return err
}

func digestSecret(secret enrollment.Secret) []byte {
	digest := sha256.Sum256(secret[:])
	return digest[:]
}
