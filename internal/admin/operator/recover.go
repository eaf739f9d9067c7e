package operator

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/rosterfile"
)

// ErrNothingToRecover is the result of Recover for a registry that is current.
var ErrNothingToRecover = errors.New("there is nothing to recover: the directory node knows no roster or change that this registry lacks")

// Recovery describes what Recover did.
type Recovery struct {
	// Serial is 0 if the network has no roster that the registry lacked.
	Serial uint64
	// LastSerial is the highest that was used before the recovery's roster, if that exceeds Serial.
	LastSerial uint64
	// IsAdopted: the registry now has the roster's members. Otherwise it keeps its own,
	// and the roster's added members are revoked.
	IsAdopted bool
	// IsFork: the roster is older than the registry's, which has taken only its revocations and its added members.
	IsFork     bool
	AddedCount int
	// UnnamedCount is the number of members that Identify has to name.
	UnnamedCount int
	// UnnamedRevocations are the placeholders of the added members that the roster revokes.
	UnnamedRevocations []string
	// UnconfirmedNames are the desks that an undone roster revokes, or lists with another key. The
	// operator may have made that change, so they are shut out until Readmit or Rotate.
	UnconfirmedNames []string
	// RevokedNames are the active members of an adopted or forked roster whose revocation the registry keeps.
	RevokedNames []string
	// ForkRevokedNames are the desks whose revocation the registry has taken from a fork.
	ForkRevokedNames []string
	// SuspendedNames are the placeholders of a fork's added members, which are shut out until Readmit.
	SuspendedNames []string
	// ReleasedNames are the desks that have lost their index, because the roster may list another desk there.
	ReleasedNames []string
	// CancelledNames are the desks that the roster's signer may have revoked, and whose invitations are cancelled. No import invites them before Readmit.
	CancelledNames []string
	// DroppedIndexes are those at which a fork admits a key that the next roster lacks.
	DroppedIndexes []roster.Index
	// DroppedValues are the parameters of a fork that the next roster lacks. Either copy may have the later value.
	DroppedValues []Override
	// ChangedOverrides are the changes by which the next roster keeps parameters of the merged one.
	ChangedOverrides []Override
	// LacksRelays: no roster can be signed until more desks relay.
	LacksRelays bool
	// NeedsSigningKey: the network has retired the registry's signing key.
	NeedsSigningKey bool
	// IsDirectoryShutOut: members refuse the directory node until they have the next
	// roster, which therefore cannot reach them by gossip.
	IsDirectoryShutOut bool
	// ReplacesLaterRosters: members accept the next roster even if theirs is later than Serial.
	ReplacesLaterRosters bool
}

// Readmission is the basis of a roster that is signed without contact to the network.
type Readmission struct {
	// Serial is that of the merged roster, until the next roster is written, and then 0.
	Serial uint64 `json:"serial,omitempty"`
	// IsAdopted is that of the Recovery.
	IsAdopted bool `json:"adopted,omitempty"`
	// ReplacedSerials is set by a repeated undo, whose roster replaces these serials instead of
	// naming them as unknown. The first roster after that one clears it.
	ReplacedSerials roster.SerialRange `json:"replaced_serials,omitzero"`
	// SpareCount is the number of revoked entries that addSpareEntries added last.
	SpareCount int `json:"spare_count,omitempty"`
}

// ImportRoster gives the directory node the roster of a member. path is a roster file,
// or a directory of them, of which the newest counts.
func (operator *Operator) ImportRoster(path string) error {
	network, err := operator.ReadNetwork()
	if err = cmp.Or(err, operator.checkOwner()); err != nil {
		return err
	}
	paths := []string{path}
	if entries, err := os.ReadDir(path); err == nil {
		paths = nil
		for _, entry := range entries {
			paths = append(paths, filepath.Join(path, entry.Name()))
		}
	}
	var imported *roster.Roster
	for _, path := range paths {
		var candidate *roster.Roster
		if candidate, err = rosterfile.ReadRoster(path, network.Operator); err == nil && isNewer(candidate, imported) {
			imported = candidate
		}
	}
	if imported == nil {
		return errors.Join(fmt.Errorf("%s holds no roster of this network", path), err)
	}
	newest, err := operator.findNewestRoster()
	if err != nil {
		return err
	}
	if newest != nil && newest.UnknownSerials.Contains(imported.Serial) || network.Readmission.ReplacedSerials.Contains(imported.Serial) {
		operator.skippedRoster.Store(imported)
		return nil
	}
	if newest != nil && isNewer(newest, imported) {
		if !network.includesRevocations(newest, imported) || imported.MemberCount() > max(newest.MemberCount(), network.MemberCount) {
			operator.forkedRoster.Store(imported)
			return nil
		}
		return fmt.Errorf("%s has roster %d, but the directory node already has roster %d; "+
			"expected the directory data/rosters of a member that is connected", path, imported.Serial, newest.Serial)
	}
	return operator.writeRoster(imported)
}

// isNewer takes nil for other as no roster.
func isNewer(candidate, other *roster.Roster) bool {
	return other == nil || candidate.Serial > other.Serial
}

// lacksRoster reports whether newest, which may be nil, was signed by another registry.
func (network Network) lacksRoster(newest *roster.Roster) bool {
	return newest != nil && (newest.Serial > network.Serial || newest.MemberCount() > network.MemberCount ||
		newest.Serial == network.Serial && network.RosterDigest != "" && network.RosterDigest != digestRoster(newest))
}

// checkIsRecovered returns an error that names consequence if Recover has yet to run.
func (operator *Operator) checkIsRecovered(registry *registry, consequence string) error {
	newest, err := operator.findNewestRoster()
	if err == nil && (registry.IsRestored || registry.lacksRoster(newest)) {
		err = fmt.Errorf("the registry may lack later changes, so %s; run \"treecast operator recover\" first", consequence)
	}
	return err
}

// Recover lets a registry continue after it was restored, or after the network got a
// roster that it did not sign. The caller ensures that the directory node has the
// network's present roster. Recover adopts that roster's members and parameters, unless isUndo is set
// or this registry has held and retired the key that signed it.
func (operator *Operator) Recover(isUndo bool) (recovery Recovery, err error) {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return recovery, err
	}
	forked, skipped := operator.forkedRoster.Swap(nil), operator.skippedRoster.Swap(nil)
	if skipped != nil && !isUndo && operator.loadedNetwork.Load().isSkippedByPlainRotation(skipped, newest) {
		forked = skipped
	}
	if forked != nil {
		return operator.recoverFromFork(forked, newest, isUndo)
	}
	err = operator.update(func(registry *registry) (err error) {
		if isUndo {
			registry.Revocations.ReplacedEnd = max(registry.Revocations.ReplacedEnd, registry.MinSerial)
		}
		isSuperseded := registry.Listing.IsSuperseded
		if registry.Listing.markRecovered(); skipped != nil {
			recovery, err = registry.mergeSkippedRoster(skipped, isUndo)
			return err
		}
		if registry.lacksRoster(newest) {
			registry.RelayCounts, registry.RelayCountsSerial = operator.addRelayCounts(registry.Network, newest), newest.Serial
			recovery, err = registry.mergeRoster(newest, isUndo)
		} else if isSuperseded && !registry.IsRestored {
			err = registry.cancelAllInvitations()
		} else if !registry.IsRestored {
			err = ErrNothingToRecover
		} else if newest == nil {
			err = errors.New("the registry has no roster and may be a backup or snapshot, so the network may have started since, and nothing was changed. " +
				"Get the directory data/rosters from a connected member, and pass it as --roster. " +
				"If the network has never started, pass --no-network")
		}
		if err != nil {
			return err
		}
		if registry.IsRestored = false; recovery.Serial == 0 {
			return nil
		}
		registry.IsRangeShared = newest.Serial >= registry.MinSerial && newest.GetSigningKey() != registry.Delegation.Key
		recovery.NeedsSigningKey = registry.Serial >= registry.Delegation.MaxSerial || registry.IsRangeShared
		if recovery.IsAdopted && registry.IsRangeShared {
			// The network may have later rosters of that key, which a second Recover must adopt too.
			registry.FirstSkippedSerial = cmp.Or(registry.FirstSkippedSerial, newest.Serial)
		}
		if recovery.IsDirectoryShutOut, err = operator.readmitDirectory(registry, newest); recovery.IsDirectoryShutOut {
			registry.Readmission = Readmission{Serial: recovery.Serial, IsAdopted: recovery.IsAdopted}
		}
		return err
	})
	return recovery, err
}

// hasRecoveryToRepeat is false after a plain rotation of the signing key, which skips serials too.
func (network Network) hasRecoveryToRepeat() bool {
	return network.Readmission.IsAdopted || network.IsRetiredKeyStolen
}

// isSkippedByPlainRotation is false if an earlier release may have skipped that serial, because it stores no sign of an undo. newest may be nil.
func (network Network) isSkippedByPlainRotation(skipped, newest *roster.Roster) bool {
	return !network.hasRecoveryToRepeat() && newest != nil && newest.Revocations.IsPresent && !network.isStolen(skipped)
}

// cancelAllInvitations covers a change that the chain lists and no roster shows.
func (registry *registry) cancelAllInvitations() error {
	desks, err := registry.listDesks()
	for _, desk := range desks {
		desk.cancelInvitations()
		err = errors.Join(err, registry.putDesk(desk))
	}
	registry.recordUnconfirmedInvitations(desks)
	return err
}

// mergeSkippedRoster repeats the last recovery with a later roster, whose members have refused its
// result. The directory node keeps the key that it got then.
func (registry *registry) mergeSkippedRoster(skipped *roster.Roster, isUndo bool) (Recovery, error) {
	directory, err := registry.getDesk(directoryName)
	if err != nil {
		return Recovery{}, err
	}
	recovery, err := registry.mergeMembers(skipped, !isUndo && registry.Readmission.IsAdopted)
	recovery.IsDirectoryShutOut, recovery.LastSerial, registry.IsRestored = true, registry.Serial, false
	readmission := &registry.Readmission
	// skipped is from a connected member, so it includes the operator's own changes. Any later roster is the thief's.
	if recovery.ReplacesLaterRosters = !readmission.IsAdopted; recovery.ReplacesLaterRosters {
		readmission.ReplacedSerials = roster.SerialRange{Start: skipped.Serial + 1, End: registry.MinSerial}
		if err == nil && recovery.AddedCount > 0 {
			readmission.SpareCount = max(minSpareCount, 2*(readmission.SpareCount+recovery.AddedCount))
			err = registry.addSpareEntries(readmission.SpareCount, skipped.Serial)
		}
	}
	readmission.Serial, readmission.IsAdopted = recovery.Serial, recovery.IsAdopted
	return recovery, errors.Join(err, registry.putDesk(directory))
}

const minSpareCount = 16

// addSpareEntries appends count revoked entries. Members refuse a roster with fewer
// entries than theirs, to which a thief can add until the recovery reaches them.
func (registry *registry) addSpareEntries(count int, serial uint64) error {
	for end := min(registry.MemberCount+count, roster.MaxMemberCount); registry.MemberCount < end; registry.MemberCount++ {
		if err := registry.putSpareEntry(roster.Index(registry.MemberCount), serial); err != nil {
			return err
		}
	}
	return nil
}

func (registry *registry) putSpareEntry(index roster.Index, serial uint64) error {
	return registry.putDesk(newSpareDesk(index, serial))
}

func newSpareDesk(index roster.Index, serial uint64, retiredKeys ...keys.IdentityPublic) *Desk {
	return &Desk{
		Name: fmt.Sprintf(placeholderFormat, index, serial), Index: index, IsRevoked: true, IsRecovered: true,
		Entry: &Entry{Keys: enrollment.MemberKeys{Identity: drawSeed()}}, RetiredKeys: retiredKeys,
	}
}

// NoNetworkLifetime is the time after ConfirmNoNetwork within which the service has to run.
const NoNetworkLifetime = 10 * time.Minute

// ConfirmNoNetwork records that no majority of the relays runs, and that none has a newer roster than the
// directory node. The service then publishes and admits without having reached the network, but not without the directories.
func (operator *Operator) ConfirmNoNetwork() error {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return err
	}
	return operator.update(func(registry *registry) error {
		if registry.lacksRoster(newest) {
			return newUnknownRosterError(newest.Serial)
		}
		// No roster is merged here, so the registry still follows only its own versions.
		if registry.Listing.IsSuperseded {
			return errSuperseded
		}
		registry.Listing.IsDue = registry.Listing.IsDue || registry.IsRestored
		registry.IsRestored, registry.IsAlone = false, registry.Serial != 0
		registry.AloneExpiry = time.Now().Add(NoNetworkLifetime).UTC()
		return nil
	})
}

// mergeRoster adopts or undoes newest, depending on the key that signed it.
func (registry *registry) mergeRoster(newest *roster.Roster, isUndo bool) (Recovery, error) {
	isRetired := newest.Serial < registry.MinSerial
	if isUndo && !isRetired {
		return Recovery{}, newValidKeyError(newest.Serial)
	}
	isKeyNewer := registry.FirstSkippedSerial != 0 && newest.Serial >= registry.FirstSkippedSerial &&
		!slices.Contains(registry.HeldGenerations, newest.Serial/serialsPerSigningKey)
	return registry.mergeMembers(newest, !isUndo && (!isRetired || isKeyNewer))
}

func newValidKeyError(serial uint64) error {
	return fmt.Errorf("the key that signed roster %d is still valid; run \"treecast operator rotate-signing-key\" first", serial)
}

// mergeMembers gives each index of newest a desk, and moves the registry to its serial.
func (registry *registry) mergeMembers(newest *roster.Roster, isAdopted bool) (Recovery, error) {
	recovery := Recovery{Serial: newest.Serial, IsAdopted: isAdopted, ChangedOverrides: registry.mergeParameters(newest, isAdopted)}
	if registry.IsRetiredKeyStolen = registry.IsRetiredKeyStolen || !isAdopted; isAdopted {
		var err error
		if recovery.ReleasedNames, err = registry.releaseContestedIndexes(newest); err != nil {
			return recovery, err
		}
	}
	own := roster.Header{Serial: registry.Serial, Revocations: registry.Revocations}
	// A copy that has published nothing since its restoration can be too old for a proof that newest follows it.
	lacksRevocation := !newest.Revocations.MayCover(own) || !registry.NeedsSerialGap && !newest.Revocations.Covers(own)
	isFork := newest.UnknownSerials.Contains(own.Serial) ||
		isAdopted && (lacksRevocation || !registry.IsRestored && len(registry.PendingCancellations) > 0)
	for ; registry.MemberCount < newest.MemberCount(); registry.MemberCount++ {
		if err := registry.addRecoveredDesk(newest, roster.Index(registry.MemberCount), recovery.IsAdopted); err != nil {
			return recovery, err
		}
		recovery.AddedCount++
	}
	if registry.NeedsRoster, registry.NeedsSerialGap = true, true; newest.Serial >= registry.Serial {
		registry.Serial, registry.RosterDigest, registry.RelayCount = newest.Serial, digestRoster(newest), newest.RelayCount()
	}
	desks, err := registry.listDesks()
	if err != nil {
		return recovery, err
	}
	for _, desk := range desks {
		joined := desk.Joined
		// Invitations may have been used or cancelled since. Only those that were issued
		// after the registry was marked as restored are newer than the roster.
		if !registry.IsRestored || desk.IsInvitationUnconfirmed || desk.InvitationRevision <= registry.RestoredRevision {
			desk.cancelInvitations()
		}
		switch {
		case desk.Entry == nil:
		case !newest.Contains(desk.Index):
			registry.recordUnlistedReplacement(desk, own.Serial)
		case recovery.IsAdopted:
			err = registry.adoptDesk(desk, joined, newest, lacksRevocation, &recovery)
		case desk.undoEntry(newest.Member(desk.Index)):
			recovery.UnconfirmedNames = append(recovery.UnconfirmedNames, desk.Name)
		}
		if err = errors.Join(err, registry.putDesk(desk)); err != nil {
			return recovery, err
		}
	}
	if isFork {
		err = registry.suspendForkedMembers(newest, desks, &recovery)
	}
	if isAdopted {
		err = errors.Join(err, registry.applyCancellations(newest, desks, &recovery), registry.mergeOwnAddress(own.Serial))
	}
	registry.mergeRevocations(newest, isAdopted && !lacksRevocation)
	registry.RestoredRevision = registry.Revision
	registry.recordUnconfirmedInvitations(desks)
	recovery.describeMembers(registry, desks)
	registry.AwaitsReadmittedRelays = !isAdopted && recovery.LacksRelays
	return recovery, cmp.Or(err, registry.checkMerge())
}

// adoptDesk gives desk its entry in newest. joined, which may be nil, was the desk's before the merge. lacksRevocation: newest may lack one of the registry's.
func (registry *registry) adoptDesk(desk *Desk, joined *Entry, newest *roster.Roster, lacksRevocation bool, recovery *Recovery) error {
	if joined != nil && joined.Keys.Identity == newest.Member(desk.Index).Keys.Identity {
		desk.IsRevoked, desk.IsNewlyRevoked = false, false // Revoke cancels a join, so this one is later.
	}
	// A roster that may lack the desk's revocation does not end it with a new key.
	desk.IsNewlyRevoked = desk.IsNewlyRevoked || desk.IsRevoked && !desk.IsUnconfirmed && lacksRevocation
	if desk.ExtraTreeRate == 0 || !newest.MayOmitTreeRate(desk.Index) {
		desk.ExtraTreeRate = newest.Member(desk.Index).ExtraTreeRate
	}
	isKeyInDoubt := desk.IsUnconfirmed || !desk.isKnownTo(newest) && !desk.isDirectory()
	err := registry.adoptEntry(desk, newest.Member(desk.Index))
	if desk.IsRevoked && newest.IsActive(desk.Index) {
		recovery.RevokedNames = append(recovery.RevokedNames, desk.Name)
	} else if isKeyInDoubt && desk.isMember() && lacksRevocation {
		recovery.contestDesk(desk) // A roster that the registry has merged earlier may have retired that key.
	}
	return err
}

// describeMembers takes all desks.
func (recovery *Recovery) describeMembers(registry *registry, desks []*Desk) {
	recovery.UnnamedCount, recovery.UnnamedRevocations = CountUnnamedMembers(desks), listUnnamedRevocations(desks)
	recovery.LacksRelays = countPublicRelays(registry.convertDesks(desks)) < roster.MinRelayCount
}

// addRecoveredDesk gives index to the desk that had joined with its key before the
// backup, or else to a desk without a name. adoptEntry fills in the entry.
func (registry *registry) addRecoveredDesk(newest *roster.Roster, index roster.Index, isAdopted bool) error {
	identity := newest.Member(index).Keys.Identity
	added, err := registry.findClaimant(identity[:])
	if err != nil {
		return err
	}
	if isAdopted && added != nil && added.hasHeldKey(identity) {
		// The desk keeps its own index. adoptEntry lists no retired key.
		return registry.putDesk(newSpareDesk(index, newest.Serial, identity))
	}
	if !isAdopted || added == nil || added.Entry != nil {
		added = &Desk{Name: fmt.Sprintf(placeholderFormat, index, newest.Serial), IsRevoked: !isAdopted}
		added.IsUnconfirmed = !newest.IsActive(index)
	}
	if !isAdopted {
		identity = drawSeed() // A revoked entry keeps no key of the roster, which could be a real desk's.
	}
	added.Index, added.Entry, added.IsRecovered = index, &Entry{Keys: enrollment.MemberKeys{Identity: identity}}, true
	added.IsRoleUnknown = true
	return registry.putDesk(added)
}

// adoptEntry gives desk the entry that the network has at its index.
func (registry *registry) adoptEntry(desk *Desk, member roster.Member) error {
	if desk.hasRetiredKey(member.Keys.Identity) {
		desk.IsRevoked = desk.IsRevoked || member.IsRevoked
		return nil
	}
	desk.retireKey(member.Keys.Identity)
	// A revocation that was not published yet stays. If member is active and the desk unconfirmed, Readmit has followed.
	hasSameKey := desk.Entry.Keys.Identity == member.Keys.Identity
	desk.IsRevoked = member.IsRevoked || desk.IsNewlyRevoked || desk.IsRevoked && hasSameKey && !desk.IsUnconfirmed
	desk.IsUnconfirmed = desk.IsUnconfirmed && desk.IsRevoked && hasSameKey
	// A revoked entry has no address, so it does not show whether the desk has relayed.
	desk.IsRoleUnknown = member.IsRevoked && (desk.IsRoleUnknown || !hasSameKey)
	listed, earlier := Entry{enrollment.MemberKeys(member.Keys), member.Address, member.CanRelay() && !member.IsListening()}, desk.Entry
	if desk.Entry = new(listed); member.IsRevoked && hasSameKey {
		desk.Entry.Address, desk.Entry.IsOutbound = earlier.Address, earlier.IsOutbound
	}
	if desk.IsStandby = member.IsStandby; member.CanRelay() && member.Domain != desk.getDomain() {
		desk.AdoptedDomain = &member.Domain
	}
	return registry.claimEntry(desk, listed)
}

// undoEntry keeps the desk's own keys. If the network has revoked or replaced them, it shuts the
// desk out and returns true, because a roster does not show whether the operator or a thief did that.
func (desk *Desk) undoEntry(member roster.Member) (isShutOut bool) {
	hasSameKey := member.Keys.Identity == desk.Entry.Keys.Identity
	if hasSameKey {
		// Relays have erased their earlier onion keys, and replace one that is not theirs.
		desk.Entry.Keys.Onion = member.Keys.Onion
	}
	if desk.IsRevoked || desk.isDirectory() || hasSameKey && !member.IsRevoked {
		return false
	}
	desk.IsRevoked, desk.IsUnconfirmed = true, true
	return true
}

// readmitDirectory makes the next roster list the directory node as a relay with a key
// that this host has. isShutOut: newest does not.
func (operator *Operator) readmitDirectory(registry *registry, newest *roster.Roster) (isShutOut bool, err error) {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return false, err
	}
	if !hasListedKey(settings, newest) {
		return true, operator.replaceDirectoryKey(registry)
	}
	// An undo keeps the registry's key, which this host has erased if only the registry was restored.
	directory, err := registry.getDesk(directoryName)
	if err != nil || hasMemberKey(settings, keys.MemberPublic(directory.Entry.Keys)) {
		return false, err
	}
	directory.Entry.Keys = enrollment.MemberKeys(newest.Member(directoryIndex).Keys)
	return false, errors.Join(registry.claimEntry(directory, *directory.Entry), registry.putDesk(directory))
}

// isAwaitingReadmission reports whether readmitDirectory has created a key that newest lacks.
func (operator *Operator) isAwaitingReadmission(newest *roster.Roster) bool {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err == nil {
		_, err = config.ReadMemberKey(desk.GetPendingKeyFile(settings))
	}
	return err == nil && !hasListedKey(settings, newest)
}

// hasListedKey reports whether newest lists the directory node as a relay with a key that this host has.
func hasListedKey(settings config.Node, newest *roster.Roster) bool {
	listed := newest.Member(directoryIndex)
	return listed.IsRelay && hasMemberKey(settings, listed.Keys)
}

func hasMemberKey(settings config.Node, public keys.MemberPublic) bool {
	// In this order, a key that stops being pending meanwhile is found.
	for _, keyFile := range []string{desk.GetPendingKeyFile(settings), settings.KeyFile} {
		member, err := config.ReadMemberKey(keyFile)
		if err == nil && member.Public().IsSameMember(public) {
			return true
		}
	}
	return false
}
