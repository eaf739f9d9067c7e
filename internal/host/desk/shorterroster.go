package desk

import (
	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/store"
)

// The operator's host can be lost after a roster with new members has reached only a few nodes. All rosters of the
// restored registry are then shorter than theirs. A running node cannot drop indexes, so it reopens with the network's roster.

// shorterRosterError wraps roster.ErrFewerMembers for the service's roster.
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
	directory := store.NewRosterDirectory(settings.DataDir, settings.OperatorKey)
	if err := directory.WriteRoster(shorter.newest); err != nil {
		return err
	}
	return directory.RemoveOthers(shorter.newest.Serial)
}
