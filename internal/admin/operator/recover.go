package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/store"
)

// Recovery describes what Recover did.
type Recovery struct {
	// Serial is 0 if the network has no roster that the registry lacked.
	Serial uint64
	// IsAdopted: the registry now has the roster's members. Otherwise it keeps its own,
	// and the roster's added members are revoked.
	IsAdopted  bool
	AddedCount int
	// UnnamedCount is the number of members that Identify has to name.
	UnnamedCount int
	// NeedsSigningKey: the network has retired the registry's signing key.
	NeedsSigningKey bool
	// IsDirectoryShutOut: members refuse the directory node until they have the next
	// roster, which therefore cannot reach them by gossip.
	IsDirectoryShutOut bool
}

// ImportRoster gives the directory node the roster of a member. path is a roster file,
// or a directory of them, of which the newest counts.
func (operator *Operator) ImportRoster(path string) error {
	network, err := operator.ReadNetwork()
	if err != nil {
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
		if candidate, err = store.MapRoster(path, network.Operator); err == nil && isNewer(candidate, imported) {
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
	if newest != nil && isNewer(newest, imported) {
		return fmt.Errorf("%s has roster %d, but the directory node already has roster %d; "+
			"expected the directory data/rosters of a member that is connected", path, imported.Serial, newest.Serial)
	}
	return store.WriteFileAtomically(operator.GetRosterFile(), imported.Bytes(), config.SecretFileMode)
}

// isNewer takes nil for other as no roster.
func isNewer(candidate, other *roster.Roster) bool {
	return other == nil || candidate.Serial > other.Serial
}

// lacksRoster reports whether newest, which may be nil, was signed by another registry.
func (network Network) lacksRoster(newest *roster.Roster) bool {
	return newest != nil && (newest.Serial > network.Serial || newest.MemberCount() > network.MemberCount)
}

// Recover lets a registry continue after it was restored, or after the network got a
// roster that it did not sign. The caller ensures that the directory node has the
// network's present roster. Recover adopts that roster's members, unless isUndo is set
// or this registry has held and retired the key that signed it.
func (operator *Operator) Recover(isUndo bool) (recovery Recovery, err error) {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return recovery, err
	}
	err = operator.update(func(registry *registry) (err error) {
		if registry.lacksRoster(newest) {
			recovery, err = registry.mergeRoster(newest, isUndo)
		} else if !registry.IsRestored {
			err = errors.New("there is nothing to recover: " +
				"the directory node knows no roster that this registry did not sign. If this state directory is " +
				"a snapshot, its cancelled invitations are open again; run \"treecast operator backup\" on it, " +
				"and restore that copy")
		}
		if err != nil {
			return err
		}
		registry.IsRestored, registry.FirstSkippedSerial = false, 0
		if recovery.Serial == 0 {
			return nil
		}
		recovery.NeedsSigningKey = registry.Serial >= registry.Delegation.MaxSerial
		recovery.IsDirectoryShutOut, err = operator.readmitDirectory(registry, newest)
		return err
	})
	return recovery, err
}

// mergeRoster gives each index of newest a desk, and moves the registry past its serial.
func (registry *registry) mergeRoster(newest *roster.Roster, isUndo bool) (Recovery, error) {
	isRetired := newest.Serial < registry.MinSerial
	if isUndo && !isRetired {
		return Recovery{}, fmt.Errorf("the key that signed roster %d is still valid; "+
			"run \"treecast operator rotate-signing-key\" first", newest.Serial)
	}
	isKeyNewer := registry.FirstSkippedSerial != 0 && newest.Serial >= registry.FirstSkippedSerial
	recovery := Recovery{Serial: newest.Serial, IsAdopted: !isUndo && (!isRetired || isKeyNewer)}
	for ; registry.MemberCount < newest.MemberCount(); registry.MemberCount++ {
		if err := registry.addRecoveredDesk(newest, roster.Index(registry.MemberCount), recovery.IsAdopted); err != nil {
			return recovery, err
		}
		recovery.AddedCount++
	}
	// Skipping a serial makes the service publish, even if the members are unchanged.
	registry.Serial = max(registry.Serial, newest.Serial) + 1
	desks, err := registry.listDesks()
	if err != nil {
		return recovery, err
	}
	for _, desk := range desks {
		if recovery.IsAdopted {
			err = registry.adoptEntry(desk, newest)
		} else if desk.Entry != nil && newest.Contains(desk.Index) {
			// Relays have erased their earlier onion keys, and replace one that is not theirs.
			if listed := newest.Member(desk.Index).Keys; listed.Identity == desk.Entry.Keys.Identity {
				desk.Entry.Keys.Onion = listed.Onion
			}
		}
		if err = errors.Join(err, registry.putDesk(desk)); err != nil {
			return recovery, err
		}
	}
	recovery.UnnamedCount = len(listUnnamedMembers(desks))
	return recovery, nil
}

// addRecoveredDesk gives index to the desk that had joined with its key before the
// backup, or else to a desk without a name. adoptEntry fills in the entry.
func (registry *registry) addRecoveredDesk(newest *roster.Roster, index roster.Index, isAdopted bool) error {
	identity := newest.Member(index).Keys.Identity
	added, err := registry.findClaimant(identity[:])
	if err != nil {
		return err
	}
	if !isAdopted || added == nil || added.Entry != nil {
		added = &Desk{Name: fmt.Sprintf(placeholderFormat, index, newest.Serial), IsRevoked: !isAdopted}
	}
	if !isAdopted {
		identity = drawSeed() // A revoked entry keeps no key of the roster, which could be a real desk's.
	}
	added.Index, added.Entry, added.IsRecovered = index, &Entry{Keys: enrollment.MemberKeys{Identity: identity}}, true
	return registry.putDesk(added)
}

// adoptEntry also cancels the desk's invitations, which may have been used since. If
// the registry is marked as restored, all are newer than the roster, and stay.
func (registry *registry) adoptEntry(desk *Desk, newest *roster.Roster) error {
	if !registry.IsRestored {
		desk.cancelInvitations()
	}
	if desk.Entry == nil || !newest.Contains(desk.Index) {
		return nil
	}
	member := newest.Member(desk.Index)
	// A revocation that was not published yet stays.
	hasSameKey := desk.Entry.Keys.Identity == member.Keys.Identity
	desk.IsRevoked = member.IsRevoked || desk.IsNewlyRevoked || desk.IsRevoked && hasSameKey
	desk.Entry = &Entry{enrollment.MemberKeys(member.Keys), member.Address}
	return registry.claimEntry(desk, *desk.Entry)
}

// readmitDirectory makes the next roster list the directory node as a relay with a key
// that this host has. isShutOut: newest does not.
func (operator *Operator) readmitDirectory(registry *registry, newest *roster.Roster) (isShutOut bool, err error) {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return false, err
	}
	listed := newest.Member(directoryIndex)
	for _, keyFile := range []string{settings.KeyFile, desk.GetPendingKeyFile(settings)} {
		member, err := config.ReadMemberKey(keyFile)
		if err == nil && listed.IsRelay && member.Public().IsSameMember(listed.Keys) {
			return false, nil
		}
	}
	return true, operator.replaceDirectoryKey(registry)
}
