package daemon

import (
	"context"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// restoreConflict keeps a restarted node from serving members that the network's roster may have revoked.
// It does nothing for a core that Options.WrapCore has replaced.
func (updater *rosterUpdater) restoreConflict() {
	if core, isUnwrapped := updater.driver.core.(*node.Node); isUnwrapped {
		if updater.storedConflict = updater.directory.ReadConflict(); updater.storedConflict != nil {
			updater.driver.runEvent(func(clock.Local) { core.RestoreConflictingRoster(updater.storedConflict) })
		}
	}
}

// runConflictWrites stores each change of the core's conflicting roster until ctx ends.
func (updater *rosterUpdater) runConflictWrites(ctx context.Context) {
	core, isUnwrapped := updater.driver.core.(*node.Node)
	for hasFailed := false; isUnwrapped && wait.SleepAligned(ctx, rosterPollInterval) == nil; {
		var conflict *roster.Certificate
		updater.driver.runEvent(func(clock.Local) { conflict = core.GetConflictingRoster() })
		if conflict == updater.storedConflict {
			continue
		}
		err := updater.directory.WriteConflict(conflict)
		if err == nil {
			updater.storedConflict = conflict
		} else if !hasFailed {
			updater.logger.Warn("cannot store the certificate of the conflicting roster; retrying", "error", err)
		}
		hasFailed = err != nil
	}
}
