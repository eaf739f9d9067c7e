package daemon

import (
	"context"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// A virtual machine can resume with both clocks stopped, which only later probes show. A broadcast
// that is signed before those would carry an old hour, and could not be sent without revealing its sender.

const timeConfirmationTimeout = 4 * time.Second

var errTimeUnconfirmed = &outbox.BusyError{Reason: "too few relays have confirmed this node's time", RetryAfter: 2 * time.Second}

// confirmTime reports whether submission may be signed. If it can be anonymous, that waits
// for probes that are sent after this call.
func (backend *backend) confirmTime(ctx context.Context, submission outbox.Submission) bool {
	if submission.IsPublic || submission.IsLookup {
		return true
	}
	status := backend.getCoreStatus()
	if status.MemberCount < roster.MinAnonymousMemberCount || !status.IsReady && status.MayBeCutOff() {
		return true // the core refuses a submission while the node is cut off
	}
	ctx, cancel := context.WithTimeout(ctx, timeConfirmationTimeout)
	defer cancel()
	for wait.Sleep(ctx, activePollInterval) == nil {
		if backend.getCoreStatus().TimeConfirmedAt >= status.Time.Local {
			return true
		}
	}
	return false
}
