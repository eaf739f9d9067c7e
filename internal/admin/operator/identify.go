package operator

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"treecast/internal/format/roster"
)

// A roster has no names, so a member that joined after a backup gets a placeholder.
const placeholderFormat = "recovered %d of roster %d"

var placeholderPattern = regexp.MustCompile(`^recovered \d+ of roster \d+$`)

func isPlaceholder(name string) bool { return placeholderPattern.Match(normalizeName(name)) }

// listUnnamedMembers returns the members that have a placeholder, in the order of their indexes.
func listUnnamedMembers(desks []*Desk) []*Desk {
	unnamed := slices.DeleteFunc(slices.Clone(desks), func(desk *Desk) bool {
		return !desk.isMember() || !placeholderPattern.MatchString(desk.Name)
	})
	slices.SortFunc(unnamed, func(a, b *Desk) int { return cmp.Compare(a.Index, b.Index) })
	return unnamed
}

// CountUnnamedMembers returns the number of members that Identify has to name.
func CountUnnamedMembers(desks []*Desk) int { return len(listUnnamedMembers(desks)) }

// listUnnamedRevocations returns the placeholders of the members that joined and were revoked since a backup.
func listUnnamedRevocations(desks []*Desk) (names []string) {
	for _, desk := range desks {
		if desk.IsUnconfirmed && isPlaceholder(desk.Name) && !desk.IsFromFork {
			names = append(names, desk.Name)
		}
	}
	return names
}

// checkRevocationsAreNamed returns an error if any desk of a list may have been revoked since a backup.
func (operator *Operator) checkRevocationsAreNamed(registry *registry) error {
	if err := operator.checkIsRecovered(registry, "the list could invite a revoked desk"); err != nil {
		return err
	}
	desks, err := registry.listDesks()
	if registry.recordUnconfirmedInvitations(desks); registry.HasUnconfirmedInvitations {
		return fmt.Errorf("the list could invite a revoked desk: %w", errUnconfirmedInvitations)
	}
	if names := listUnnamedRevocations(desks); len(names) > 0 {
		return fmt.Errorf("the list could invite a revoked desk: %d that joined and were revoked since the backup have no name, "+
			"such as %q. Name each with \"treecast operator identify INDEX NAME\", or revoke it if it is in no list", len(names), names[0])
	}
	if index := slices.IndexFunc(desks, func(desk *Desk) bool { return desk.IsUnconfirmed && desk.Entry == nil }); index >= 0 {
		return fmt.Errorf("the list could invite a revoked desk, such as %q, because a roster shows only the latest revocations. "+
			"Repeat each revoke of a desk that had not joined, and then run \"treecast operator readmit --all\"", desks[index].Name)
	}
	return err
}

// Identify gives a name to the recovered member at index. If a desk has that name and
// has never been a member, it becomes that member, and a revocation since the restoration applies.
func (operator *Operator) Identify(index roster.Index, name string) (named *Desk, err error) {
	invitee := Invitee{Name: name}
	if err := invitee.normalize(); err != nil {
		return nil, err
	}
	err = operator.update(func(registry *registry) error {
		desks, err := registry.listDesks()
		if err != nil {
			return err
		}
		position := slices.IndexFunc(desks, func(desk *Desk) bool {
			return desk.Entry != nil && desk.Index == index && isPlaceholder(desk.Name)
		})
		if position < 0 {
			return fmt.Errorf("no recovered member without a name has the index %d; see \"treecast operator list\"", index)
		}
		recovered := desks[position]
		if named, err = registry.findDeskByName(invitee.Name); err != nil {
			return err
		}
		named = cmp.Or(named, &Desk{Name: invitee.Name})
		if named.Entry != nil {
			return fmt.Errorf("the desk %q has the index %d already; if it also has the index %d, revoke %q",
				named.Name, named.Index, index, recovered.Name)
		}
		named, err = registry.mergeDesks(named, recovered)
		return err
	})
	return named, err
}

// mergeDesks replaces both records with one that has the name and settings of named, and the keys and
// invitations of recovered. A revocation of named applies unless it is older than the backup, and so than the membership.
func (registry *registry) mergeDesks(named, recovered *Desk) (*Desk, error) {
	merged := new(*recovered)
	merged.Name, merged.Email, merged.Domain, merged.IsUnconfirmed = named.Name, named.Email, named.Domain, recovered.IsFromFork && recovered.IsUnconfirmed && !named.IsRevoked
	merged.WasRevoked, merged.IsContested = merged.WasRevoked || named.WasRevoked, merged.IsContested || named.WasRevoked
	Invitee{IsRelayBarred: named.IsRelayBarred}.applyTo(merged)
	registry.recordCancellation(named.IsNewlyRevoked || named.canBeAdmitted(time.Now()))
	if recovered.IsFromFork && recovered.IsUnconfirmed && named.IsRevoked {
		registry.recordRevocation(&Desk{Name: named.Name}) // The other copy may have admitted it after the earlier one.
	}
	if named.IsNewlyRevoked {
		merged.IsRevoked, merged.IsNewlyRevoked = true, true
		merged.cancelInvitations()
	}
	err := errors.Join(registry.transaction.Bucket(deskBucket).Delete(normalizeName(recovered.Name)),
		registry.claimEntry(merged, *merged.Entry), registry.putDesk(merged))
	for _, digest := range merged.listInvitationDigests() {
		err = errors.Join(err, registry.putClaim(digest, merged))
	}
	if merged.Joined != nil {
		err = errors.Join(err, registry.claimEntry(merged, *merged.Joined))
	}
	return merged, err
}

// checkRevocationIsComplete returns an error if one of the revoked desks may still be a
// member under an index that the registry does not know as that desk's.
func (operator *Operator) checkRevocationIsComplete(network Network, revoked, desks []*Desk) error {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return err
	}
	unnamed := listUnnamedMembers(desks)
	for _, desk := range revoked {
		if desk.Entry == nil && (network.IsRestored || network.lacksRoster(newest)) {
			return fmt.Errorf("the desk %q may have joined since the backup, and so may still be a member; "+
				"run \"treecast operator recover\", then repeat this command", desk.Name)
		}
		// Indexes are assigned in order, and a desk keeps its index.
		hasKnownIndex := desk.Entry != nil && (desk.IsRecovered || isPlaceholder(desk.Name))
		if len(unnamed) > 0 && !hasKnownIndex && (desk.Entry == nil || desk.Index > unnamed[0].Index) {
			return fmt.Errorf("the desk %q may still be a member: %d that joined since the backup have no name, "+
				"such as %q. Name each with \"treecast operator identify INDEX NAME\", or revoke it",
				desk.Name, len(unnamed), unnamed[0].Name)
		}
	}
	return nil
}

// checkKeyIsKnown returns an error if desk may be a member under a placeholder, whose key a rotation would leave valid.
// For a desk that was revoked since the recovery, checkRevocationIsComplete has reported that.
func (registry *registry) checkKeyIsKnown(desk *Desk) error {
	if desk.Entry != nil || desk.IsNewlyRevoked {
		return nil
	}
	desks, err := registry.listDesks()
	if unnamed := listUnnamedMembers(desks); len(unnamed) > 0 {
		alternative := ". If the desk has never joined, use \"treecast operator invite --renew\""
		if desk.IsRevoked || desk.IsUnconfirmed {
			alternative = "" // That command skips such a desk.
		}
		return fmt.Errorf("the desk %q may have a key that would stay valid: %d that joined since the backup have no name, such as %q. "+
			"Name each with \"treecast operator identify INDEX NAME\"%s", desk.Name, len(unnamed), unnamed[0].Name, alternative)
	}
	return err
}

// Readmit lists unconfirmed desks again, with the keys that the registry has: those with
// names, or all that are not contested if names is empty. It returns their number.
func (operator *Operator) Readmit(names []string) (count int, err error) {
	isReadmissible := func(desk *Desk) bool { return desk.IsUnconfirmed && (desk.IsFromFork || !isPlaceholder(desk.Name)) }
	err = operator.update(func(registry *registry) (err error) {
		var desks []*Desk
		if len(names) == 0 {
			desks, err = registry.listDesks()
			desks = slices.DeleteFunc(desks, func(desk *Desk) bool { return desk.IsContested })
		}
		for _, name := range names {
			desk, err := registry.getDesk(name)
			if err != nil {
				return err
			}
			if !isReadmissible(desk) {
				return fmt.Errorf("%q is not an unconfirmed desk with a name; for a new invitation run: treecast operator rotate %[1]q", desk.Name)
			}
			desks = append(desks, desk)
		}
		for _, desk := range desks {
			if err == nil && isReadmissible(desk) {
				count++
				err = registry.readmitDesk(desk)
			}
		}
		return err
	})
	return count, err
}

// readmitDesk only lets a desk without an entry be invited again.
func (registry *registry) readmitDesk(desk *Desk) (err error) {
	if desk.IsRevoked, desk.IsUnconfirmed = false, false; desk.Entry == nil {
		return registry.putDesk(desk)
	}
	registry.NeedsRoster = true
	// Another desk may have taken the address while this one was shut out.
	if err = registry.checkAddressIsFree(desk.Entry.Address, desk); errors.Is(err, errAddressTaken) {
		desk.Entry.Address, err = netip.AddrPort{}, nil
	}
	return errors.Join(err, registry.claimEntry(desk, *desk.Entry), registry.putDesk(desk))
}
