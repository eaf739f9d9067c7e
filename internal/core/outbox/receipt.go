package outbox

import (
	"time"

	"treecast/internal/format/message"
)

// How long the node keeps running with a Receipt after the broadcast left the
// pending state. A restart begins the interval again. An accepted broadcast's
// receipt marks the node as its sender, so it is kept briefly.
const (
	AcceptedReceiptLifetime = 2 * time.Minute
	FailedReceiptLifetime   = 24 * time.Hour
)

// State is the stage of a stored broadcast.
type State uint8

// The states of a broadcast, which are stored. Those after StatePending are final.
const (
	// StateStoring: the outbox write is in progress. Nothing has been sent.
	StateStoring State = iota
	// StatePending: durable, and being sent.
	StatePending
	// StateAccepted: the network no longer needs the sender.
	StateAccepted
	// StateFailed: the chain cannot list the message any more, or this node cannot
	// learn whether it has. Other nodes may have delivered it.
	StateFailed
	// StateRefused: the outbox write failed. The message is never sent.
	StateRefused
	// StateCancelled: its submitter has withdrawn or retracted it before it left.
	StateCancelled
	// StateListed: the chain lists it, but the floor has passed it before this node could accept it.
	// It has been delivered, except at nodes that have a gap for it.
	StateListed
)

// String returns the state's name in the API.
func (state State) String() string {
	return [...]string{"storing", "pending", "accepted", "failed", "refused", "cancelled", "listed"}[state]
}

// UnlimitedRemaining is Receipt.Remaining for an unlimited channel.
const UnlimitedRemaining = -1

// Receipt describes a stored broadcast to its submitter.
type Receipt struct {
	ID       message.ID
	Tag      message.Tag
	Sequence uint32
	// Remaining is the number of broadcasts that the channel allows after this one.
	Remaining int
	State     State
	// HasSpread: the broadcast is pending, and gossip had carried it at the latest decision. It is never stored.
	HasSpread bool
	// WasSkipped: its first attempt was sent as cover. Only GetReceipt reports it.
	WasSkipped bool
	Owner      Owner
}

func getReceiptLifetime(state State) time.Duration {
	if state == StateFailed {
		return FailedReceiptLifetime
	}
	return AcceptedReceiptLifetime
}
