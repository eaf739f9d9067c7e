package desk

import (
	"context"
	"errors"

	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
	"treecast/internal/host/wait"
)

// The operator's host can be lost after a roster with new members has reached only a few nodes. All rosters of the
// restored registry are then shorter than theirs. A running node cannot drop indexes, so it reopens with the network's roster.
// It does the same after so long an absence that the network's roster no longer lists the branches of its revocations.

// shorterRosterError wraps roster.ErrFewerMembers, roster.ErrRevocationsUnchecked or, for roster_file, roster.ErrRevocationUndone.
type shorterRosterError struct {
	error
	newest       *roster.Roster
	storedSerial uint64
}

// isConfirmedBy reports whether the node's neighbors have left its roster too, and the service's is in force.
func (shorter *shorterRosterError) isConfirmedBy(status node.Status) bool {
	return status.NeighborRosterSerial > shorter.storedSerial && hasWarning(status, "roster_stale") &&
		status.Time.Network >= shorter.newest.GetActivation()
}

// storeRoster makes the next start use the service's roster. The node must not be running.
func (shorter *shorterRosterError) storeRoster(settings config.Node) error {
	directory := rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey)
	if err := directory.WriteRoster(shorter.newest); err != nil {
		return err
	}
	return directory.RemoveOthers(shorter.newest.Serial)
}

// waitForShorterRosterFile serves a node without a join service, such as the directory node after
// "recover --roster". It returns nil if ctx ends first.
func waitForShorterRosterFile(ctx context.Context, settings config.Node, getStatus func() node.Status) *shorterRosterError {
	for wait.SleepAligned(ctx, pollInterval) == nil {
		status := getStatus()
		pending, pendingErr := config.ReadMemberKey(GetPendingKeyFile(settings))
		isRefusing := hasWarning(status, "roster_stale") && hasWarning(status, "roster_refused")
		if !isRefusing && pendingErr != nil {
			continue
		}
		stored := findNewestRoster(mapStoredRosters(settings))
		present, err := rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey)
		if err == nil {
			err = checkConflict(stored, present)
		}
		// The registry has this node's revocations too, and can publish them only from the network's roster.
		if errors.Is(err, roster.ErrFewerMembers) || errors.Is(err, roster.ErrRevocationUndone) || errors.Is(err, roster.ErrRevocationsUnchecked) {
			// No neighbor can confirm the roster of a pending key, because it shuts the old key out.
			shorter := &shorterRosterError{err, present, stored.Serial}
			if isRefusing && shorter.isConfirmedBy(status) || pendingErr == nil && listsKey(present, pending.Public().Identity) {
				return shorter
			}
		}
	}
	return nil
}
