package sender

import (
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// phase is the stage of a pending broadcast. Apart from a burst's own progress, it changes only at
// tip.decideAt, because neighbors know when a message has reached this node.
type phase uint8

const (
	// phaseWaiting: a burst, a restart or a deferral awaits the next decision.
	phaseWaiting phase = iota
	// phaseDue: the next suitable tree starts a burst.
	phaseDue
	// phaseSending: a burst has attempts left. It is never cancelled.
	phaseSending
	// phaseReturned: the message is pooled or listed, and needs no more trees.
	phaseReturned
	// phaseDropped: the message has returned, but has left the pool without a listing.
	phaseDropped
)

// tip is the durable entry of one tip, and what this process knows beyond that.
type tip struct {
	outbox.Entry
	*environment
	// transmission is zero once the tip is final.
	transmission
	// beforeAcceptance is the tip as it was before an acceptance that is not stored yet, or nil.
	beforeAcceptance *tip
}

// transmission is the volatile state of a pending broadcast.
type transmission struct {
	phase      phase
	decideAt   clock.Local
	acceptance acceptanceTimer

	seriesRole
	// isCharged: chargeSeries has counted it.
	isCharged bool

	burst      burst
	burstCount int
	// wasSkipped: drawSkip has replaced its first attempt.
	wasSkipped bool
	// burstStartedAt is 0 before this process's first burst.
	burstStartedAt clock.Local
	// repeatCount is the number of times that the broadcast has gone from phaseDropped to phaseDue. It does not before repeatAt.
	repeatCount int
	repeatAt    clock.Local
	// wasPredecessorFinal applied when the latest repeat began.
	wasPredecessorFinal bool
	// orphanedHeight is that of the first chain.ReasonOrphan of such a repeat, or 0.
	orphanedHeight chain.Height
	// rejection is zero unless a checkpoint has set the message aside since the latest repeat.
	rejection rejection
	// The bursts amount to seriesCount series (backoff.go). recoveredSeriesCount and recoveredDecideAt
	// omit those that began beyond the fault bound, and apply once the network is within the bound.
	seriesCount, recoveredSeriesCount float64
	recoveredDecideAt                 clock.Local
	// admissionProbability applied to the submission. It is 0 for a queued tip, and after a restart.
	admissionProbability float64

	// No burst starts before throttledUntil (backoff.go).
	throttledUntil clock.Local
	departure
	// amendedIDs is Submission.AmendedIDs.
	amendedIDs []message.ID
	// hourBeforeEpoch is at least the hour of every version that was signed before the latest change of the epoch or the branch.
	hourBeforeEpoch message.Hour
	// firstSentAt is when this process cleared Renewal.IsUnsent, or 0.
	firstSentAt clock.Local

	// sharers are the successors in the cells of the latest burst.
	sharers []*tip
	// carrierID is that of the latest message whose tree it has shared.
	carrierID message.ID
	// prepaidBits is what its channel has paid for a first attempt that is still to come.
	prepaidBits float64

	// withToken is the message with its token, if it has one.
	withToken *message.Message
	// hasTokenBurst: the latest burst carries withToken.
	hasTokenBurst bool
}

// burst is the progress of a tip's latest burst. Its turns are those of relay.Offer.
type burst struct {
	size, sentCount int
	lastTurn        uint64
}

// rejection is a chain.Rejection with the height of its checkpoint.
type rejection struct {
	reason chain.Reason
	height chain.Height
}

// isAnonymous is false in a network that is too small to hide a sender anyway.
func (t *tip) isAnonymous() bool { return !t.IsUnlimited && t.Roster.IsLarge() }

// getReportedReceipt returns the receipt as clients may see it.
func (t *tip) getReportedReceipt() outbox.Receipt {
	receipt := t.Receipt
	receipt.State = t.GetReportedState()
	// A public message enters this node's pool without leaving the node. No reader gets one whose predecessor is deferred.
	hasReturned := t.phase == phaseReturned && !t.awaitsPredecessor && (!t.IsPublic || t.Search.Result == outbox.SearchListed || t.Inbox.HasOtherHolder(receipt.ID))
	receipt.HasSpread = receipt.State == outbox.StatePending && (hasReturned || t.Receipt.State == outbox.StateAccepted)
	return receipt
}

// getContent returns the message as the latest burst carries it.
func (t *tip) getContent() *message.Message {
	if t.hasTokenBurst {
		return t.withToken
	}
	return t.Message
}

// finish erases the message and leaves only its receipt.
func (t *tip) finish(state outbox.State) {
	t.Finish(state)
	t.transmission = transmission{}
}
