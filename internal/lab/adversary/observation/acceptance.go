package observation

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/roster"
)

// replicationDelay is the usual time from a message's release to the checkpoint that replicates it.
const replicationDelay = 700 * time.Millisecond

// ComputeCheckDelay returns the usual time from a broadcast's release to its acceptance.
func ComputeCheckDelay(*roster.Roster) time.Duration { return replicationDelay + follower.EffectDelay }
