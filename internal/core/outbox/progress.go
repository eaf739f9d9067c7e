package outbox

import (
	"errors"
	"time"

	"treecast/internal/format/message"
)

// ErrNotDeferred is wrapped by every error of an early release.
var ErrNotDeferred = errors.New("the tip cannot be released")

// Reason is what a pending tip waits for.
type Reason uint8

// The values of Reason. None depends on the node's other tips, apart from those that the tip follows.
const (
	// ReasonNone is that of a failed tip.
	ReasonNone Reason = iota
	// ReasonOffline: the node cannot send.
	ReasonOffline
	// ReasonPredecessor: an earlier tip of its channel, or the one that it amends, must leave first.
	ReasonPredecessor
	// ReasonDeferred: it follows an outage, and leaves at a random time.
	ReasonDeferred
	// ReasonRetryLimit: it has had so many attempts that it gets one burst an hour.
	ReasonRetryLimit
	// ReasonOverload: the network limits the rate of tips.
	ReasonOverload
	// ReasonDirectories: no checkpoints arrive, or the pools have no room.
	ReasonDirectories
	// ReasonSending: it awaits a tree, or the result of one.
	ReasonSending
	// ReasonConfirmation: it has spread, and awaits its acceptance.
	ReasonConfirmation
	// ReasonUDPBlocked: the node reads over TCP, and the tip needs a tree.
	ReasonUDPBlocked
)

// String returns the reason's name in the API.
func (reason Reason) String() string {
	return [...]string{"", "offline", "predecessor", "deferred", "retry_limit", "overload", "directories", "sending", "confirmation", "udp_blocked"}[reason]
}

// Progress describes a pending or failed tip to its submitter. None of it is stored beyond the Record.
type Progress struct {
	Receipt Receipt
	// Message is nil unless the tip is pending.
	Message *message.Message
	Reason  Reason
	// MaxWait bounds the remaining wait for ReasonDeferred and ReasonRetryLimit. The drawn time would identify the tip.
	MaxWait       time.Duration
	IsCancellable bool
}
