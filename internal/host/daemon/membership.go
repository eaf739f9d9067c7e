package daemon

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
	"treecast/internal/host/store"
)

// membership is the local member's keys and the verified rosters on its disk.
type membership struct {
	// roster is the one to start from, and updates are the newer ones, oldest first.
	roster  *roster.Roster
	updates []*roster.Roster
	self    roster.Index
	secrets config.MemberSecrets
	keys    keys.MemberPrivate

	operator  keys.OperatorPublic
	directory rosterfile.Directory
	file      string
	fileInfo  fs.FileInfo
	// fileRoster is the content of file. It is nil if the file is invalid.
	fileRoster *roster.Roster
}

// loadMembership selects among the roster file and the rosters in the data directory.
func loadMembership(settings config.Node, logger *slog.Logger) (*membership, error) {
	member := &membership{
		operator: settings.OperatorKey, directory: rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey), file: settings.RosterFile,
	}
	var err error
	if member.secrets, err = config.ReadMemberSecrets(settings.KeyFile); err != nil {
		return nil, err
	}
	member.keys = member.secrets.GetPrivate()
	member.fileInfo, _ = os.Stat(member.file) // MapRoster reports the error
	rosters := member.directory.MapAll()
	switch member.fileRoster, err = rosterfile.ReadRoster(member.file, settings.OperatorKey); {
	case err != nil && len(rosters) == 0:
		return nil, err
	case err != nil:
		logger.Warn("roster_file is not applied", "roster_file", member.file, "error", err)
	case !slices.ContainsFunc(rosters, member.fileRoster.Equal):
		rosters = slices.DeleteFunc(rosters, func(stored *roster.Roster) bool { return stored.Serial == member.fileRoster.Serial })
		rosters = append(rosters, member.fileRoster)
	}
	slices.SortFunc(rosters, func(a, b *roster.Roster) int { return cmp.Compare(a.Serial, b.Serial) })

	var usable []*roster.Roster
	for _, candidate := range rosters {
		var self roster.Index
		if self, err = findSelf(candidate, member.keys.Public(), settings.KeyFile); err == nil {
			usable, member.self = append(usable, candidate), self
		}
	}
	if len(usable) == 0 {
		return nil, fmt.Errorf("roster %d: %w", rosters[len(rosters)-1].Serial, err)
	}
	member.roster = roster.SelectInitial(usable, member.self)
	member.updates = rosters[slices.Index(rosters, member.roster)+1:]
	return member, nil
}

// copyRosterFile stores the roster file, which a user may overwrite, in the data
// directory if the node uses it. The store must be open.
func (member *membership) copyRosterFile(logger *slog.Logger) {
	if member.roster != member.fileRoster && !slices.Contains(member.updates, member.fileRoster) {
		return
	}
	if err := member.directory.WriteRoster(member.fileRoster); err != nil {
		logger.Warn("cannot copy roster_file to the data directory", "error", err)
	}
}

// newRosterUpdater passes the newer rosters to the driver's core.
func (member *membership) newRosterUpdater(driver *driver, rotator *keyRotator, logger *slog.Logger) *rosterUpdater {
	updater := &rosterUpdater{
		driver: driver, logger: logger, rotator: rotator,
		operator: member.operator, directory: member.directory, file: member.file, examined: member.fileInfo,
	}
	updater.storedUpdates = member.updates
	updater.passStoredUpdates()
	updater.restoreConflict()
	return updater
}

func findSelf(members *roster.Roster, public keys.MemberPublic, keyFile string) (roster.Index, error) {
	self, isMember := members.FindMember(public.Identity)
	if !isMember {
		return 0, fmt.Errorf("the key in %s is not a member; ask the operator for a roster that lists it", keyFile)
	}
	if !members.IsActive(self) {
		return 0, fmt.Errorf("member %d, whose key is in %s, is revoked", self, keyFile)
	}
	if !members.Member(self).Keys.IsSameMember(public) {
		return 0, fmt.Errorf("member %d has the identity key of %s, but a different transport key", self, keyFile)
	}
	return self, nil
}

func (member *membership) newNodeConfig(state *store.Store, noncePath string, rotator *keyRotator, settings config.Node) (node.Config, error) {
	snapshot, err := state.ReadOutbox(noncePath)
	if err != nil {
		return node.Config{}, err
	}
	nodeConfig := node.Config{
		Roster:              member.roster,
		Self:                member.self,
		HeaderCipher:        rotator.newHeaderCipher(member.roster),
		Identity:            member.keys.Identity,
		Log:                 state.Log(),
		DirectoryStorage:    state.Directory(),
		Outbox:              snapshot,
		Entropy:             rand.Reader,
		PollDelay:           activePollInterval,
		UploadMbitPerSecond: settings.UploadMbitsPerSecond, DownloadMbitPerSecond: settings.DownloadMbitsPerSecond,
	}
	_, _ = rand.Read(nodeConfig.Seed[:]) // only Options.WrapCore uses it; crypto/rand.Read never fails
	return nodeConfig, nil
}
