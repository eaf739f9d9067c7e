package observation

import (
	"time"

	"treecast/internal/core/follower"
)

// replicationDelay is the usual time from a message's release to the checkpoint that replicates it.
const replicationDelay = 1100 * time.Millisecond

// reportDelay is the longest wait for the outbox's next scheduled write.
const reportDelay = time.Second

// AcceptanceDelay is the usual time from a channel's release to the report of its acceptance.
const AcceptanceDelay = replicationDelay + follower.EffectDelay + reportDelay

// SingleAcceptanceDelay is AcceptanceDelay for a single tip, which is reported by the first write after follower.MinAcceptanceDelay.
const SingleAcceptanceDelay = replicationDelay + follower.MinAcceptanceDelay + reportDelay/2
