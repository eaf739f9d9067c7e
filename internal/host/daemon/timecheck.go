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

// confirmTime reports whether submission may be signed. If it can be anonymous, that waits for probes
// that are sent after this call, and until the earlier such calls' endTurn has been called.
func (backend *backend) confirmTime(submission outbox.Submission) (isConfirmed bool, endTurn func()) {
	if submission.IsPublic || submission.IsLookup {
		return true, func() {}
	}
	status := backend.getCoreStatus()
	if status.MemberCount < roster.MinAnonymousMemberCount || !status.IsReady && status.MayBeCutOff() {
		return true, func() {} // the core refuses a submission while the node is cut off
	}
	turn := make(chan struct{})
	previousTurn := backend.lastTurn.Swap(&turn)
	isConfirmed = backend.waitForProbes(status.Time.Local)
	if previousTurn != nil {
		<-*previousTurn
	}
	return isConfirmed, func() { close(turn) }
}

// waitForProbes has no context, because closing a connection does not cancel its broadcast.
func (backend *backend) waitForProbes(requestedAt clock.Local) bool {
	for {
		time.Sleep(activePollInterval)
		switch status := backend.getCoreStatus(); {
		case status.TimeConfirmedAt >= requestedAt:
			return true
		case status.MemberCount == 0, status.Time.Local.Sub(requestedAt) >= timeConfirmationTimeout:
			return false // the backend is closed, or too few relays answer
		}
	}
}
