package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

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

// isRolledBack reports whether a registry with this revision is older than one that has
// been in use. A backup has neither the revision file nor the lock file, and a
// directory of the first release has only the latter.
func (operator *Operator) isRolledBack(revision uint64) (bool, error) {
	text, err := os.ReadFile(operator.getPath(revisionFileName))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(operator.getPath(serveLockFileName)); errors.Is(err, fs.ErrNotExist) {
			return true, nil
		}
		return false, err
	}
	latest, parseErr := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 64)
	return parseErr != nil || latest > revision, err
}

// prepareRevision precedes a commit, so that a full disk fails the transaction as a whole.
func (operator *Operator) prepareRevision(revision uint64) error {
	text := fmt.Appendln(nil, revision)
	return store.WriteFileAtomically(operator.getPath(revisionDraftFileName), text, config.SecretFileMode)
}

// recordRevision follows a commit, so a crash leaves the file behind and never ahead.
// An error has the same effect, and the next commit repairs it.
func (operator *Operator) recordRevision() {
	_ = store.RenameFile(operator.getPath(revisionDraftFileName), operator.getPath(revisionFileName))
}

// markRestored cancels every invitation, and every join whose node has not run. Any of
// them may have been cancelled or used since the backup, and no roster would show that.
func (registry *registry) markRestored() error {
	desks, err := registry.listDesks()
	if err != nil {
		return err
	}
	registry.IsRestored = true
	for _, desk := range desks {
		desk.cancelInvitations()
		desk.IsNewlyRevoked = false
		if err := registry.putDesk(desk); err != nil {
			return err
		}
	}
	return nil
}
