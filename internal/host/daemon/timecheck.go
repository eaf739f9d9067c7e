package daemon

import (
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// A virtual machine can resume with both clocks stopped, which only later probes show. A broadcast
// that is signed before those would carry an old hour, and could not be sent without revealing its sender.

const timeConfirmationTimeout = 4 * time.Second

var errTimeUnconfirmed = &outbox.BusyError{Reason: "too few relays have confirmed this node's time", RetryAfter: 2 * time.Second}

// confirmTime reports whether submission may be signed. If it can be anonymous, that waits for probes that are sent after requestedAt.
func (backend *backend) confirmTime(submission outbox.Submission, requestedAt clock.Local) bool {
	if submission.IsPublic || submission.IsLookup {
		return true
	}
	for ; ; time.Sleep(activePollInterval) {
		switch status := backend.getCoreStatus(); {
		case status.MemberCount < roster.MinAnonymousMemberCount, status.TimeConfirmedAt >= requestedAt:
			return true
		case !status.IsReady && status.MayBeCutOff():
			return true // the core refuses a submission while the node is cut off
		case status.Time.Local.Sub(requestedAt) >= timeConfirmationTimeout:
			return false
		}
	}
}
