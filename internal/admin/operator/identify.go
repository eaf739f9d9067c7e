package operator

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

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

// Identify gives a name to the recovered member at index. If a desk has that name and
// has never been a member, it becomes that member, and a revocation of it applies.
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
		if named, err = registry.findDesk(invitee.Name); err != nil {
			return err
		}
		named = cmp.Or(named, &Desk{Name: invitee.Name})
		if named.Entry != nil {
			return fmt.Errorf("the desk %q has the index %d already; if it also has the index %d, revoke %q",
				named.Name, named.Index, index, recovered.Name)
		}
		named.cancelInvitations()
		named.Entry, named.Index, named.IsRecovered = recovered.Entry, index, true
		named.IsRevoked = named.IsRevoked || recovered.IsRevoked
		return errors.Join(registry.transaction.Bucket(deskBucket).Delete(normalizeName(recovered.Name)),
			registry.claimEntry(named, *named.Entry), registry.putDesk(named))
	})
	return named, err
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
