package observation

import (
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
)

// maxPromptRelayCount is the largest number of relays of which a sender's 8 outbound neighbors are half.
const maxPromptRelayCount = 16

// ComputeCheckDelay returns the time from an anonymous broadcast's release to its first acceptance
// check that the wait for hanging disks does not fail.
func ComputeCheckDelay(members *roster.Roster) time.Duration {
	delay := roster.ToDuration(members.Parameters.AcceptDelayMs)
	if members.IsLarge() || members.RelayCount() <= maxPromptRelayCount {
		return delay
	}
	return max(delay, roster.ToDuration(members.Parameters.RetryDelayMs)+outbox.HangDetectionDelay)
}
