package operator

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// Members refuse a roster whose roster.RevocationLog lacks a revocation of their own roster. The registry
// adds another roster's log to its own only together with that roster's revocations.

// recordRevocation precedes the revocation of desk. The keys that the next roster revokes do not identify
// the desk, because another copy of the registry may have admitted it with another key.
func (network *Network) recordRevocation(desk *Desk) {
	// An invitation that a restoration has cancelled here may be open at another copy.
	isEffective := !desk.IsRevoked || desk.IsUnconfirmed || !desk.InvitationExpiry.IsZero()
	network.recordCancellation(isEffective)
	if desk.IsCancellationLogged = isEffective; isEffective {
		network.PendingCancellations = append(network.PendingCancellations, network.getCancellationSecret(desk))
	}
	desk.InvitationExpiry = time.Time{}
}

// recordReplacement precedes a change of the desk's key. The next roster cannot show one that no roster has listed.
func (network *Network) recordReplacement(desk *Desk) {
	if desk.Entry != nil && desk.SerialBeforeEntry == network.Serial {
		network.PendingCancellations = append(network.PendingCancellations, desk.Entry.Keys.Identity[:])
	}
}

// recordUnlistedReplacement precedes the adoption of a roster that lacks the desk's index. The
// next roster is compared with that one, and so cannot show a change of key since lastSerial.
func (network *Network) recordUnlistedReplacement(desk *Desk, lastSerial uint64) {
	if count := len(desk.RetiredKeys); count > 0 && desk.SerialBeforeEntry == lastSerial {
		network.PendingCancellations = append(network.PendingCancellations, desk.RetiredKeys[count-1][:])
	}
}

// getCancellationSecret returns a value that identifies desk in all copies of the registry, and from which no member can guess its name.
func (network *Network) getCancellationSecret(desk *Desk) []byte {
	if desk.Entry != nil && isPlaceholder(desk.Name) {
		return slices.Clone(desk.Entry.Keys.Identity[:])
	}
	digest := hmac.New(sha256.New, network.NameKey[:])
	digest.Write([]byte(foldName(desk.Name)))
	return digest.Sum(nil)
}

// recordRevocations adds the changes since newest, which may be nil, to the log. It continues ownBranch only if that
// is still the log's head, because any other branch may go on in another copy of the registry. It returns the next ownBranch.
func (network *Network) recordRevocations(newest *roster.Roster, members []roster.Member, ownBranch *roster.RevocationBranch) *roster.RevocationBranch {
	// An earlier release drops the log from the registry. Members would accept its roster unchecked, so they accept its successors too.
	if newest != nil {
		if network.setRevocations(network.Revocations.Merge(newest.Header)); !newest.Revocations.IsPresent {
			network.Revocations.ReplacedEnd = max(network.Revocations.ReplacedEnd, newest.Serial)
		}
	}
	log := network.Revocations
	if ownBranch == nil || *ownBranch != log.GetHead() {
		seed := drawSeed()
		log = log.StartBranch(binary.BigEndian.Uint32(seed[:]))
	}
	for _, secret := range network.PendingCancellations {
		log = log.AddCancellation(secret)
	}
	if network.PendingCancellations = nil; newest != nil {
		log = addKeyChanges(log, newest, members)
	}
	if log.Count == network.Revocations.Count {
		return ownBranch
	}
	network.setRevocations(log)
	return new(log.GetHead())
}

// setRevocations takes a descendant of the present log, and keeps the branches that it has evicted.
func (network *Network) setRevocations(log roster.RevocationLog) {
	// The head is among the Branches, unless the log has none.
	for _, branch := range append(slices.Clone(network.Revocations.Branches), network.Revocations.GetHead()) {
		if !slices.Contains(network.EarlierBranches, branch) {
			network.EarlierBranches = append(slices.DeleteFunc(network.EarlierBranches, func(earlier roster.RevocationBranch) bool { return earlier.ID == branch.ID }), branch)
		}
	}
	network.Revocations = log
}

// mergeRevocations takes the log of a successor as it is if that has evicted the registry's branches. A join
// would put one back, by which desks with a roster between the two would take the result for a fork.
func (network *Network) mergeRevocations(newest *roster.Roster, isSuccessor bool) {
	own := network.Revocations
	if isSuccessor && !network.isStolen(newest) && newest.Revocations.MayHaveEvicted(own) {
		own = roster.RevocationLog{IsPresent: true, ReplacedEnd: own.ReplacedEnd}
	}
	network.setRevocations(own.Merge(newest.Header))
}

// includesRevocations reports whether the registry and newest together have the revocations of other, however old that is.
func (network Network) includesRevocations(newest, other *roster.Roster) bool {
	merged := network.Revocations.Merge(newest.Header)
	merged.Branches = slices.Concat(merged.Branches, []roster.RevocationBranch{merged.GetHead()}, network.Revocations.Branches, network.EarlierBranches)
	return merged.Covers(other.Header)
}

// addKeyChanges adds the keys that members lacks and newest lists. It also adds those that newest revokes if an earlier release has signed that.
func addKeyChanges(log roster.RevocationLog, newest *roster.Roster, members []roster.Member) roster.RevocationLog {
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
	return log.AddRevocation(earlier).AddRevocation(revoked).AddReplacement(replaced)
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

// hasHeldKey reports whether identity is a retired key of the desk, or another that belongs to its index.
func (desk *Desk) hasHeldKey(identity keys.IdentityPublic) bool {
	return desk.hasRetiredKey(identity) ||
		desk.Entry != nil && (desk.Entry.Keys.Identity == identity || desk.Joined != nil && desk.Joined.Keys.Identity == identity)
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
		if err = cmp.Or(err, registry.checkMerge()); err != nil {
			return err
		}
		// The relays and the directories may all be those of forked, which refuse this registry's rosters.
		registry.Readmission = Readmission{Serial: registry.Serial, IsAdopted: recovery.IsFork && registry.hasRecoveryToRepeat()}
		registry.Listing.markRecovered()
		recovery.LastSerial = registry.Serial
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
	recovery.DroppedValues = registry.listDroppedValues(forked)
	firstAdded := roster.Index(registry.MemberCount)
	for ; registry.MemberCount < forked.MemberCount(); registry.MemberCount++ {
		if err := registry.addRecoveredDesk(forked, roster.Index(registry.MemberCount), true); err != nil {
			return recovery, err
		}
		recovery.AddedCount++
	}
	memberByIdentity := make(map[keys.IdentityPublic]roster.Member, forked.MemberCount())
	for index := roster.Index(0); forked.Contains(index); index++ {
		member := forked.Member(index)
		memberByIdentity[member.Keys.Identity] = member
		if claimant, err := registry.findClaimant(member.Keys.Identity[:]); err != nil {
			return recovery, err
		} else if index < firstAdded && index != directoryIndex && !member.IsRevoked && (claimant == nil || claimant.Entry == nil) {
			recovery.DroppedIndexes = append(recovery.DroppedIndexes, index)
		}
	}
	desks, err := registry.listDesks()
	for _, desk := range desks {
		if desk.Entry == nil || desk.isDirectory() {
			continue
		}
		// Both copies can have admitted one key, at different indexes.
		member, isListed := memberByIdentity[desk.Entry.Keys.Identity]
		if !isListed && !forked.Contains(desk.Index) {
			continue
		} else if !isListed {
			member = forked.Member(desk.Index)
		}
		switch {
		case desk.Index >= firstAdded:
			desk.ExtraTreeRate, err = member.ExtraTreeRate, errors.Join(err, registry.adoptEntry(desk, member))
			desk.cancelInvitations() // The other copy has used them.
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
			member.IsRevoked && (desk.hasRetiredKey(member.Keys.Identity) && !desk.WasRevoked || isPlaceholder(desk.Name) && !desk.hasRetiredKey(member.Keys.Identity)):
			// The other copy has replaced the desk's key, given its index to another desk, or revoked another key of it.
			recovery.contestDesk(desk)
		}
		err = errors.Join(err, registry.putDesk(desk))
	}
	err = errors.Join(err, registry.suspendForkedMembers(forked, desks, &recovery), registry.applyCancellations(forked, desks, &recovery))
	registry.setRevocations(registry.Revocations.Merge(forked.Header))
	registry.recordCancellation(true)
	recovery.describeMembers(registry, desks)
	return recovery, err
}

// contestDesk shuts a member out until the operator names it.
func (recovery *Recovery) contestDesk(desk *Desk) {
	desk.IsRevoked, desk.IsUnconfirmed, desk.IsContested = true, true, true
	desk.cancelInvitations()
	recovery.UnconfirmedNames = append(recovery.UnconfirmedNames, desk.Name)
}

// suspendInvitee cancels the invitations of a desk that may be revoked, and keeps an import from issuing another.
func (recovery *Recovery) suspendInvitee(desk *Desk) {
	desk.IsUnconfirmed = desk.IsUnconfirmed || desk.Entry == nil && !desk.IsRevoked
	desk.cancelInvitations()
	recovery.CancelledNames = append(recovery.CancelledNames, desk.Name)
}

// applyCancellations shuts out the desks that only this registry admits, if other's signer has revoked
// them with other keys or none. It takes all desks, and precedes the merge of the logs.
func (registry *registry) applyCancellations(other *roster.Roster, desks []*Desk, recovery *Recovery) (err error) {
	unknown, isComplete := registry.Revocations.ListUnknown(other.Revocations)
	forked, _ := registry.Revocations.ListForked(other.Revocations)
	// A roster whose branches are evicted is most likely an ancestor, which must not shut out all later members.
	isComplete = isComplete || recovery.IsFork && registry.Revocations.MayCover(other.Header)
	for _, desk := range desks {
		secret := registry.getCancellationSecret(desk)
		isListed := desk.Entry != nil && other.IsActive(desk.Index) && other.Member(desk.Index).Keys.Identity == desk.Entry.Keys.Identity
		hasOnlyPending := other.Revocations.CountCancellations(forked, secret) <= registry.countPendingCancellations(secret)
		isCancelled := other.Revocations.HasCancellation(unknown, secret) && !hasOnlyPending
		// If both copies have revoked the desk, the other may have done so after its return here.
		mayBeCancelled := !isComplete || !hasOnlyPending
		hasReturned := desk.IsContested && other.IsActive(desk.Index)
		switch {
		case isListed || desk.isDirectory():
			continue
		case isCancelled && !hasReturned:
			if !desk.IsRevoked || desk.IsUnconfirmed {
				recovery.ForkRevokedNames = append(recovery.ForkRevokedNames, desk.Name)
			}
			recovery.UnconfirmedNames = slices.DeleteFunc(recovery.UnconfirmedNames, func(name string) bool { return name == desk.Name })
			desk.IsRevoked, desk.WasRevoked, desk.IsUnconfirmed = true, true, false
			desk.cancelInvitations()
		case desk.isMember() && mayBeCancelled:
			recovery.contestDesk(desk)
		case desk.IsUnconfirmed && desk.Entry != nil && other.Contains(desk.Index) && (len(unknown) > 0 || !isComplete):
			desk.IsContested = true
			desk.cancelInvitations()
		case mayBeCancelled && (recovery.IsFork && desk.canBeAdmitted(time.Now()) || desk.GetState(time.Now()) == StateExpired):
			recovery.suspendInvitee(desk)
		default:
			continue
		}
		err = errors.Join(err, registry.putDesk(desk))
	}
	// A backup can precede the roster with its cancellations.
	registry.PendingCancellations = slices.DeleteFunc(registry.PendingCancellations, func(secret []byte) bool { return other.Revocations.HasCancellation(unknown, secret) })
	return err
}

// recordUnknownRevocation stores desk, which the registry lacks, as revoked if another copy has revoked its name.
func (registry *registry) recordUnknownRevocation(desk *Desk) error {
	if !registry.Revocations.HasCancellation(registry.Revocations.IDs, registry.getCancellationSecret(desk)) {
		return nil
	}
	desk.IsRevoked, desk.WasRevoked, desk.IsCancellationLogged = true, true, true
	return registry.putDesk(desk)
}

func (network Network) countPendingCancellations(secret []byte) (count int) {
	for _, pending := range network.PendingCancellations {
		if slices.Equal(pending, secret) {
			count++
		}
	}
	return count
}

// suspendForkedMembers shuts out the unnamed members that forked has added as unconfirmed, if the registry has
// revoked a desk that forked may list among them with another key. It takes all desks, and precedes the merge of the logs.
func (registry *registry) suspendForkedMembers(forked *roster.Roster, desks []*Desk, recovery *Recovery) (err error) {
	unknown, isComplete := forked.Revocations.ListForked(registry.Revocations)
	if !slices.ContainsFunc(desks, func(desk *Desk) bool {
		secret := registry.getCancellationSecret(desk)
		forkHasCancellation := desk.IsCancellationLogged && isComplete && !registry.Revocations.HasCancellation(unknown, secret) && registry.countPendingCancellations(secret) == 0
		return (desk.WasRevoked || desk.IsRevoked && !desk.IsUnconfirmed) && !desk.isKnownTo(forked) && !forkHasCancellation
	}) {
		return nil
	}
	for _, desk := range listUnnamedMembers(desks) {
		if desk.Name == fmt.Sprintf(placeholderFormat, desk.Index, forked.Serial) {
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
