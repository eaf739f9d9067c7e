package outbox

import (
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// phase is the stage of a pending broadcast. Apart from a burst's own progress, it changes only at
// entry.decideAt, because neighbors know when a message has reached this node.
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

// entry is one broadcast: its durable Record and what this process knows beyond that.
type entry struct {
	Record
	// transmission is zero once the broadcast is final.
	transmission
	// networkTipCount is Inbox.CountFirstMessages at its latest burst, or else when the entry was added.
	networkTipCount uint64
	// isLinkable: it is a one-shot broadcast that its time may link to earlier ones (linkable.go).
	isLinkable bool
	// isOutcomeUnstored: the entry is final, but would be pending after a restart.
	isOutcomeUnstored bool
	// beforeAcceptance is the entry as it was before an acceptance that is not stored yet, or nil.
	beforeAcceptance *entry
	// closureID is that of the closure of its channel in this process, or 0.
	closureID ClosureID
	// forgetAt is when a final entry is erased.
	forgetAt clock.Local
}

// transmission is the volatile state of a pending broadcast.
type transmission struct {
	phase      phase
	decideAt   clock.Local
	acceptance acceptanceTimer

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
	// admissionProbability applied to the submission. It is 0 after a restart.
	admissionProbability float64

	// No burst starts before deferredUntil (backoff.go) or heldUntil (hold.go).
	deferredUntil, heldUntil clock.Local
	deferral                 deferral
	draw                     drawID
	// isResumed: it has waited through a restart or a stalled write, and has yet to get its deferral.
	isResumed bool
	// awaitsPredecessor: Outbox.holdsSuccessors applies to an earlier broadcast of its channel, or to one of amendedIDs.
	awaitsPredecessor bool
	// amendedIDs is Submission.AmendedIDs.
	amendedIDs []message.ID
	// isRenewalUnstored: a restart would resume from an earlier version of Message.
	isRenewalUnstored bool
	// hourBeforeEpoch is at least the hour of every version that was signed before the latest change of the epoch or the branch.
	hourBeforeEpoch message.Hour
	// firstSentAt is when this process cleared Renewal.IsUnsent, or 0.
	firstSentAt clock.Local

	// sharers are the successors in the cells of the latest burst.
	sharers []*entry
	// carrierID is that of the latest message whose tree it has shared.
	carrierID message.ID
	// prepaidBits is what its channel has paid for a first attempt that is still to come.
	prepaidBits float64

	// withToken is the message with its token, if it has one.
	withToken *message.Message
	// hasTokenBurst: the latest burst carries withToken.
	hasTokenBurst bool
}

// burst is the progress of an entry's latest burst. Its turns are those of relay.Offer.
type burst struct {
	size, sentCount int
	lastTurn        uint64
}

// rejection is a chain.Rejection with the height of its checkpoint.
type rejection struct {
	reason chain.Reason
	height chain.Height
}

func (e *entry) isStoring() bool { return e.Receipt.State == StateStoring }

func (e *entry) isFinal() bool { return e.Receipt.State > StatePending }

// getReportedState hides an outcome until it is stored, so that no client sees it change.
func (e *entry) getReportedState() State {
	if e.isOutcomeUnstored {
		return StatePending
	}
	return e.Receipt.State
}

// getReportedReceipt returns the receipt as clients may see it.
func (outbox *Outbox) getReportedReceipt(e *entry) Receipt {
	receipt := e.Receipt
	receipt.State = e.getReportedState()
	// A public message enters this node's pool without leaving the node. No reader gets one whose predecessor is deferred.
	hasReturned := e.phase == phaseReturned && !e.awaitsPredecessor && (!e.IsPublic || e.Search.Result == SearchListed || outbox.Inbox.HasOtherHolder(receipt.ID))
	receipt.HasSpread = receipt.State == StatePending && (hasReturned || e.Receipt.State == StateAccepted)
	return receipt
}

// getContent returns the message as the latest burst carries it.
func (e *entry) getContent() *message.Message {
	if e.hasTokenBurst {
		return e.withToken
	}
	return e.Message
}
