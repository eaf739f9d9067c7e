package desk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

// supersededInfix marks a key that was pending at a later join. A roster may list it all the same.
const supersededInfix = ".superseded-"

const draftInfix = ".draft"

// getDraftKeyFile differs by invitation, because an earlier draft may have been stolen with the key that is being replaced.
func getDraftKeyFile(settings config.Node, invitation enrollment.Invitation) string {
	digest := sha256.Sum256([]byte(invitation.String()))
	return fmt.Sprintf("%s%s-%x", settings.KeyFile, draftInfix, digest[:8])
}

// listKeyFiles returns the paths that start with key_file and infix.
func listKeyFiles(settings config.Node, infix string) (paths []string) {
	directory := filepath.Dir(settings.KeyFile)
	entries, _ := os.ReadDir(directory) // The next poll or join tries again.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(settings.KeyFile)+infix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}

// replacePendingKey makes the key in draftFile the pending one, and removes all other drafts.
func replacePendingKey(settings config.Node, draftFile string) error {
	pendingFile := GetPendingKeyFile(settings)
	if member, err := config.ReadMemberKey(pendingFile); err == nil {
		identity := member.Public().Identity
		supersededFile := fmt.Sprintf("%s%s%x", settings.KeyFile, supersededInfix, identity[:8])
		// The running node may have promoted the key meanwhile.
		if err := diskio.RenameFile(pendingFile, supersededFile); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if err := diskio.RenameFile(draftFile, pendingFile); err != nil {
		return err
	}
	for _, path := range listKeyFiles(settings, draftInfix) {
		_ = os.Remove(path) // No roster lists such a key.
	}
	return nil
}

// listNewKeyFiles returns the files of the pending key and of those that it has superseded.
func listNewKeyFiles(settings config.Node) map[keys.IdentityPublic]string {
	pathByIdentity := map[keys.IdentityPublic]string{}
	for _, path := range append(listKeyFiles(settings, supersededInfix), GetPendingKeyFile(settings)) {
		if member, err := config.ReadMemberKey(path); err == nil {
			pathByIdentity[member.Public().Identity] = path
		}
	}
	return pathByIdentity
}

// promoteKey moves the new key with this identity to key_file.
func promoteKey(settings config.Node, identity keys.IdentityPublic) error {
	if settings.JoinAddress == "" {
		if err := savePreviousKey(settings, identity); err != nil {
			return err
		}
	}
	pathByIdentity := listNewKeyFiles(settings)
	promoted, exists := pathByIdentity[identity]
	if !exists {
		return fmt.Errorf("the new key is in force, but %s no longer holds it", GetPendingKeyFile(settings))
	}
	for _, path := range pathByIdentity {
		if promoted == GetPendingKeyFile(settings) && path != promoted {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	return diskio.RenameFile(promoted, settings.KeyFile)
}

func listsKey(members *roster.Roster, identity keys.IdentityPublic) bool {
	index, isMember := members.FindMember(identity)
	return isMember && members.IsActive(index)
}
