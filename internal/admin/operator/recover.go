package operator

import (
	"bytes"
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

// Backup copies the state, without the operator key and the directory node's log, to
// a new directory that can replace the operator's.
func (operator *Operator) Backup(path string) error {
	backup := New(path)
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists; a backup needs a new directory", path)
	}
	if err := store.CreateDirectory(filepath.Dir(backup.GetNodeConfigFile())); err != nil {
		return err
	}
	return operator.view(func(registry *registry) error {
		settings := desk.NewSettings(registry.Operator, 0)
		for _, file := range []struct {
			name string
			read func(path string) ([]byte, error)
		}{
			{rosterFileName, os.ReadFile},
			{nodeConfigFileName, os.ReadFile},
			// In this order, a key that stops being pending meanwhile is copied.
			{filepath.Join(directoryName, desk.GetPendingKeyFile(settings)), readWithoutOnionKeys},
			{filepath.Join(directoryName, settings.KeyFile), readWithoutOnionKeys},
		} {
			content, err := file.read(operator.getPath(file.name))
			if err == nil {
				err = store.WriteFileAtomically(backup.getPath(file.name), content, config.SecretFileMode)
			}
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		var content bytes.Buffer
		if _, err := registry.transaction.WriteTo(&content); err != nil {
			return err
		}
		return store.WriteFileAtomically(backup.getPath(registryFileName), content.Bytes(), config.SecretFileMode)
	})
}

// readWithoutOnionKeys returns a key file that opens no recorded cell. A node that
// starts with it gets a new onion key listed.
func readWithoutOnionKeys(keyFile string) ([]byte, error) {
	secrets, err := config.ReadMemberSecrets(keyFile)
	return config.MemberSecrets{LongTermSeed: secrets.LongTermSeed}.Format(), err
}

// Recovery describes what Recover did.
type Recovery struct {
	Serial uint64
	// IsAdopted: the registry now has the roster's members. Otherwise the roster is
	// from a retired signing key, and its added members are revoked.
	IsAdopted  bool
	AddedCount int
}

// Recover lets a registry publish again after the network got a roster that it did not sign.
func (operator *Operator) Recover() (recovery Recovery, err error) {
	newest, err := operator.findNewestRoster()
	if err != nil {
		return recovery, err
	}
	err = operator.update(func(registry *registry) error {
		if newest == nil || newest.Serial <= registry.Serial && newest.MemberCount() <= registry.MemberCount {
			return errors.New("there is nothing to recover: the directory node knows no roster that this registry did not sign")
		}
		recovery = Recovery{Serial: newest.Serial, IsAdopted: newest.Serial >= registry.MinSerial, AddedCount: max(newest.MemberCount()-registry.MemberCount, 0)}
		desks, err := registry.listDesks()
		if err != nil {
			return err
		}
		for index := registry.MemberCount; index < newest.MemberCount(); index++ {
			added := &Desk{Name: fmt.Sprintf("recovered %d of roster %d", index, newest.Serial), Index: roster.Index(index), IsRevoked: true}
			// A revoked entry keeps no key of the roster, which could be a real desk's.
			added.Entry = &Entry{Keys: enrollment.MemberKeys{Identity: drawSeed()}}
			desks = append(desks, added)
		}
		// Skipping a serial makes the service publish, even if the members are unchanged.
		registry.Serial, registry.MemberCount = max(registry.Serial, newest.Serial)+1, registry.MemberCount+recovery.AddedCount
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
				return err
			}
		}
		return nil
	})
	return recovery, err
}

// adoptEntry also cancels the desk's invitation, which may have been used since.
func (registry *registry) adoptEntry(desk *Desk, newest *roster.Roster) error {
	if desk.InvitationDigest, desk.Joined = nil, nil; desk.Entry == nil || !newest.Contains(desk.Index) {
		return nil
	}
	member := newest.Member(desk.Index)
	// A revocation that was not published yet stays.
	desk.IsRevoked = member.IsRevoked || desk.IsRevoked && desk.Entry.Keys.Identity == member.Keys.Identity
	desk.Entry = &Entry{enrollment.MemberKeys(member.Keys), member.Address}
	return registry.claimEntry(desk, *desk.Entry)
}
