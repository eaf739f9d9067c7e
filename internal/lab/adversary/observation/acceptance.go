package observation

import (
	"time"

	"treecast/internal/core/follower"
)

// replicationDelay is the usual time from a message's release to the checkpoint that replicates it.
const replicationDelay = 1100 * time.Millisecond

// AcceptanceDelay is the usual time from a broadcast's release to its acceptance.
const AcceptanceDelay = replicationDelay + follower.EffectDelay
