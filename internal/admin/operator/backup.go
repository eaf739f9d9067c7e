package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/diskio"
	"treecast/internal/host/rosterfile"
)

// backupRevision is the content of a backup's revision file. It also replaces the file of a
// directory into which the backup is copied.
const backupRevision = "backup\n"

// ErrDirectoryKeyUnpublished refuses a backup whose directory node could not reach the network later.
var ErrDirectoryKeyUnpublished = errors.New("no roster lists the directory node's new key yet, " +
	"so the backup could not reach the network; repeat the command once the service has published one")

// Backup copies the state, without the operator key and its node's log and database, to
// a new directory that can replace the operator's.
func (operator *Operator) Backup(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists; a backup needs a new directory", path)
	}
	files, err := operator.readBackupFiles()
	if err != nil {
		return err
	}
	for _, file := range files {
		destination := filepath.Join(path, file.name)
		if err := diskio.CreateDirectory(filepath.Dir(destination)); err != nil {
			return err
		}
		if err := diskio.WriteFileAtomically(destination, file.content, config.SecretFileMode); err != nil {
			return err
		}
	}
	return nil
}

// readBackupFiles copies the state to memory, so that a slow destination does not hold the registry's lock.
func (operator *Operator) readBackupFiles() (files []backupFile, err error) {
	err = operator.view(func(registry *registry) error {
		newest, err := operator.findRosterToBackUp(registry)
		if err != nil {
			return err
		}
		if files, err = operator.readNodeFiles(); err != nil {
			return err
		}
		if newest != nil {
			files = append(files, backupFile{rosterFileName, newest.Bytes()})
		}
		// newest may be pending, and neighbors offer no earlier roster.
		for _, earlier := range operator.listEarlierRosters(newest) {
			files = append(files, backupFile{getBackupRosterDirectory("", registry.Operator).GetRosterPath(earlier.Serial), bytes.Clone(earlier.Bytes())})
			runtime.KeepAlive(earlier)
		}
		// It keeps a restored state from signing that epoch's number again.
		if recorded, err := appointment.Record(operator.path).Read(registry.Operator); err != nil {
			return err
		} else if recorded != nil {
			files = append(files, backupFile{appointment.RecordFileName, recorded.Bytes()})
		}
		if uptime, err := os.ReadFile(operator.getPath(uptimeFileName)); err == nil { // The service can measure it again.
			files = append(files, backupFile{uptimeFileName, uptime})
		}
		var content bytes.Buffer
		if _, err := registry.transaction.WriteTo(&content); err != nil {
			return err
		}
		// The registry is written last, so that its presence marks completion.
		files = append(files, backupFile{revisionFileName, []byte(backupRevision)}, backupFile{registryFileName, content.Bytes()})
		return nil
	})
	return files, err
}

// getBackupRosterDirectory returns the rosters under the default data_dir, where a backup has them whatever its configuration says.
func getBackupRosterDirectory(stateDirectory string, operatorKey keys.OperatorPublic) rosterfile.Directory {
	return rosterfile.NewDirectory(filepath.Join(stateDirectory, directoryName, desk.NewSettings(operatorKey, 0).DataDir), operatorKey)
}

// restoreRosters copies a backup's rosters to the configured data_dir, unless that has later ones.
func (operator *Operator) restoreRosters() error {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return err
	}
	configured := rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey)
	present := configured.MapAll()
	for _, copied := range getBackupRosterDirectory(operator.path, settings.OperatorKey).MapAll() {
		if !slices.ContainsFunc(present, func(stored *roster.Roster) bool { return !isNewer(copied, stored) }) {
			err = errors.Join(err, configured.WriteRoster(copied))
		}
	}
	return err
}

// backupFile has a name that is relative to the backup's directory.
type backupFile struct {
	name    string
	content []byte
}

// readNodeFiles returns the directory node's keys and configuration. The copy has the default
// key_file, because the configured one may be outside the state directory.
func (operator *Operator) readNodeFiles() (files []backupFile, err error) {
	copied, err := config.Read(operator.GetNodeConfigFile())
	if err != nil {
		return nil, err
	}
	settings, err := copied.ResolvePaths(operator.GetNodeConfigFile())
	if err != nil {
		return nil, err
	}
	copied.KeyFile = desk.NewSettings(copied.OperatorKey, 0).KeyFile
	previous, copiedPrevious := desk.GetPreviousSettings(settings), desk.GetPreviousSettings(copied)
	for _, file := range []struct {
		source, name string
		read         func(path string) ([]byte, error)
	}{
		// In this order, a key that stops being pending meanwhile is copied.
		{desk.GetPendingKeyFile(settings), desk.GetPendingKeyFile(copied), readWithoutOnionKeys},
		{settings.KeyFile, copied.KeyFile, readWithoutOnionKeys},
		{previous.RosterFile, copiedPrevious.RosterFile, os.ReadFile},
		{previous.KeyFile, copiedPrevious.KeyFile, readWithoutOnionKeys},
	} {
		if content, err := file.read(file.source); err == nil {
			files = append(files, backupFile{filepath.Join(directoryName, file.name), content})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("the directory node's key_file %s is missing", settings.KeyFile)
	}
	text, err := config.Format(copied)
	return append(files, backupFile{nodeConfigFileName, text}), err
}

// findRosterToBackUp returns a valid roster that lists the directory node's newest key, or nil before the first roster.
func (operator *Operator) findRosterToBackUp(registry *registry) (*roster.Roster, error) {
	directory, err := registry.getDesk(directoryName)
	if err != nil || registry.Serial == 0 {
		return nil, err
	}
	switch newest, err := operator.findOwnRoster(registry.Network); {
	case err != nil:
		return nil, err
	case newest == nil:
		return nil, errRosterLost
	case registry.IsDirectoryKeyDue, newest.Member(directoryIndex).Keys.Identity != directory.Entry.Keys.Identity:
		return nil, ErrDirectoryKeyUnpublished
	default:
		return newest, nil
	}
}

// readWithoutOnionKeys returns a key file that opens no recorded cell. A node that
// starts with it gets a new onion key listed.
func readWithoutOnionKeys(keyFile string) ([]byte, error) {
	secrets, err := config.ReadMemberSecrets(keyFile)
	return config.MemberSecrets{LongTermSeed: secrets.LongTermSeed}.Format(), err
}

// isRolledBack reports whether a registry with this revision is older than one that has
// been in use. A backup has backupRevision. One of an earlier release has neither the revision
// file nor the lock file, and a directory of the first release has only the latter.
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
	return diskio.WriteFileAtomically(operator.getPath(revisionDraftFileName), text, config.SecretFileMode)
}

// recordRevision follows a commit, so a crash leaves the file behind and never ahead.
// An error has the same effect, and the next commit repairs it.
func (operator *Operator) recordRevision() {
	_ = diskio.RenameFile(operator.getPath(revisionDraftFileName), operator.getPath(revisionFileName))
}

// markRestored cancels every invitation, and every join whose node has not run. Any of
// them may have been cancelled or used since the backup, and no roster would show that.
func (registry *registry) markRestored() error {
	desks, err := registry.listDesks()
	if err != nil {
		return err
	}
	registry.IsRestored, registry.IsAlone, registry.Listing.IsRecovered = true, false, false
	registry.RestoredRevision, registry.NeedsSerialGap = registry.Revision, registry.Serial != 0
	registry.NewlySetNames, registry.Board = nil, NoticeBoard{} // A notice may have been withdrawn since.
	hasUnnamedMembers := CountUnnamedMembers(desks) > 0
	for _, desk := range desks {
		// Revoke cancels invitations, so this one is later, and the desk may be a member by now.
		if desk.Entry == nil && desk.InvitationDigest != nil {
			desk.IsRevoked = false
		}
		desk.cancelInvitations()
		desk.IsNewlyRevoked = desk.IsNewlyRevoked && desk.Entry == nil && hasUnnamedMembers // It still waits for Identify.
		if err := registry.putDesk(desk); err != nil {
			return err
		}
	}
	return nil
}
