package operator

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// Members refuse a roster whose roster.RevocationLog lacks a revocation of their own roster. The registry
// adds another roster's log to its own only together with that roster's revocations.

// recordRevocations adds the keys that members lacks and newest, which may be nil, lists. It
// also adds those that newest revokes if an earlier release has signed that.
func (network *Network) recordRevocations(newest *roster.Roster, members []roster.Member) {
	if newest == nil {
		return
	}
	// An earlier release drops the log from the registry. Members would accept its roster unchecked, so they accept its successors too.
	if network.Revocations = network.Revocations.Merge(newest.Header); !newest.Revocations.IsPresent {
		network.Revocations.ReplacedEnd = max(network.Revocations.ReplacedEnd, newest.Serial)
	}
	var earlier, revoked, replaced []keys.IdentityPublic
	for index := roster.Index(0); newest.Contains(index); index++ {
		switch listed := newest.Member(index); {
		case listed.IsRevoked && !newest.Revocations.IsPresent:
			earlier = append(earlier, listed.Keys.Identity)
		case listed.IsRevoked:
		case members[index].IsRevoked:
			revoked = append(revoked, listed.Keys.Identity)
		case members[index].Keys.Identity != listed.Keys.Identity:
			replaced = append(replaced, listed.Keys.Identity)
		}
	}
	network.Revocations = network.Revocations.AddRevocation(earlier).AddRevocation(revoked).AddReplacement(replaced)
}

// isStolen reports whether the operator has declared the key of signed stolen.
func (network Network) isStolen(signed *roster.Roster) bool {
	return signed.Serial < network.Revocations.ReplacedEnd
}

// retireKey precedes a change of the desk's Entry to one with the identity next.
func (desk *Desk) retireKey(next keys.IdentityPublic) {
	if desk.Entry != nil && desk.Entry.Keys.Identity != next {
		desk.RetiredKeys = append(desk.RetiredKeys, desk.Entry.Keys.Identity)
	}
}

func (desk *Desk) hasRetiredKey(identity keys.IdentityPublic) bool {
	return slices.Contains(desk.RetiredKeys, identity)
}

// recoverFromFork leaves a restored registry restored, because the network may have later rosters than forked.
func (operator *Operator) recoverFromFork(forked, newest *roster.Roster, isUndo bool) (recovery Recovery, err error) {
	err = operator.update(func(registry *registry) (err error) {
		if registry.lacksRoster(newest) {
			return fmt.Errorf("the directory node has roster %d, which the registry lacks; run the command without --roster first", newest.Serial)
		}
		if isUndo && forked.Serial >= registry.MinSerial {
			return newValidKeyError(forked.Serial)
		} else if isUndo {
			registry.Revocations.ReplacedEnd = registry.MinSerial
		}
		if registry.isStolen(forked) {
			recovery, registry.NeedsRoster = Recovery{Serial: forked.Serial, AddedCount: max(forked.MemberCount()-registry.MemberCount, 0)}, true
			err = registry.addSpareEntries(max(minSpareCount, 2*recovery.AddedCount), forked.Serial)
		} else {
			recovery, err = registry.mergeForkedRoster(forked)
		}
		if err != nil {
			return err
		}
		// The relays and the directories may all be those of forked, which refuse this registry's rosters.
		registry.Readmission = Readmission{Serial: registry.Serial, IsAdopted: recovery.IsFork}
		registry.Listing.markRecovered()
		listedKey := forked.Member(directoryIndex).Keys.Identity
		recovery.IsDirectoryShutOut = listedKey != newest.Member(directoryIndex).Keys.Identity
		if claimant, err := registry.findClaimant(listedKey[:]); err != nil || claimant != nil {
			return err
		}
		return operator.replaceDirectoryKey(registry) // The other copy has retired the present one.
	})
	return recovery, err
}

// mergeForkedRoster applies the revocations and the further members of forked, which
// another copy of the registry has signed with a lower serial than that of the newest roster.
func (registry *registry) mergeForkedRoster(forked *roster.Roster) (Recovery, error) {
	recovery := Recovery{Serial: forked.Serial, IsFork: true, ChangedOverrides: registry.mergeParameters(forked, false)}
	firstAdded := roster.Index(registry.MemberCount)
	for ; registry.MemberCount < forked.MemberCount(); registry.MemberCount++ {
		if err := registry.addRecoveredDesk(forked, roster.Index(registry.MemberCount), true); err != nil {
			return recovery, err
		}
		recovery.AddedCount++
	}
	desks, err := registry.listDesks()
	for _, desk := range desks {
		if desk.Entry == nil || desk.isDirectory() || !forked.Contains(desk.Index) {
			continue
		}
		switch member := forked.Member(desk.Index); {
		case desk.Index >= firstAdded:
			err = errors.Join(err, registry.adoptEntry(desk, member))
		case desk.IsRevoked:
			if member.IsRevoked && member.Keys.Identity == desk.Entry.Keys.Identity {
				desk.IsUnconfirmed = false
			} else if !member.IsRevoked {
				recovery.RevokedNames = append(recovery.RevokedNames, desk.Name)
			}
		case member.Keys.Identity == desk.Entry.Keys.Identity:
			if desk.IsRevoked = member.IsRevoked; desk.IsRevoked {
				desk.cancelInvitations()
				recovery.ForkRevokedNames = append(recovery.ForkRevokedNames, desk.Name)
			}
		case !desk.hasRetiredKey(member.Keys.Identity) && desk.SerialBeforeEntry <= forked.Serial,
			desk.hasRetiredKey(member.Keys.Identity) && member.IsRevoked && !desk.WasRevoked:
			// The other copy has replaced the desk's key, given its index to another desk, or revoked its earlier key.
			desk.IsRevoked, desk.IsUnconfirmed = true, true
			recovery.UnconfirmedNames = append(recovery.UnconfirmedNames, desk.Name)
		}
		err = errors.Join(err, registry.putDesk(desk))
	}
	err = errors.Join(err, registry.suspendForkedMembers(forked, firstAdded, desks, &recovery))
	registry.Revocations = registry.Revocations.Merge(forked.Header)
	registry.recordCancellation(true)
	recovery.describeMembers(registry, desks)
	return recovery, err
}

// suspendForkedMembers shuts out the unnamed members from firstAdded on as unconfirmed, if the registry
// has revoked a desk that forked may list among them with another key. It takes all desks.
func (registry *registry) suspendForkedMembers(forked *roster.Roster, firstAdded roster.Index, desks []*Desk, recovery *Recovery) (err error) {
	if !slices.ContainsFunc(desks, func(desk *Desk) bool {
		return (desk.WasRevoked || desk.IsRevoked && !desk.IsUnconfirmed) && !desk.isKnownTo(forked)
	}) {
		return nil
	}
	for _, desk := range listUnnamedMembers(desks) {
		if desk.Index >= firstAdded {
			desk.IsRevoked, desk.IsUnconfirmed, desk.IsFromFork = true, true, true
			recovery.SuspendedNames, err = append(recovery.SuspendedNames, desk.Name), errors.Join(err, registry.putDesk(desk))
		}
	}
	return err
}

// isKnownTo reports whether other has the desk's present or an earlier key at its index.
func (desk *Desk) isKnownTo(other *roster.Roster) bool {
	if desk.Entry == nil || !other.Contains(desk.Index) {
		return false
	}
	identity := other.Member(desk.Index).Keys.Identity
	return identity == desk.Entry.Keys.Identity || desk.hasRetiredKey(identity)
}
