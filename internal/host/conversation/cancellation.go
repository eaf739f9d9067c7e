package conversation

import (
	"context"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// maxCancellationCount bounds the cancellations whose successors stay in memory for a repeat of the request.
const maxCancellationCount = 16

// FindCancellationTarget returns the ID of the tip with secret that this node is sending or has cancelled.
func (log *Log) FindCancellationTarget(secret Secret) (message.ID, error) {
	author := secret.deriveAuthor()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	cancelled, exists := log.index.cancelledTips.Get(author)
	id := cancelled.ID
	if reserved := log.index.reservations[reservationKey{kind: frameTip, author: author}]; reserved != nil {
		id, exists = reserved.id, true
	}
	if !exists {
		return id, newError(client.CodeNotFound, "this node is sending no tip with this secret")
	}
	if logged, isLogged := log.index.recentRanks.Get(author); isLogged && logged.kind == frameTip {
		return id, newError(client.CodeNotCancellable, "the tip with this secret is delivered")
	}
	return id, nil
}

// FindCancelledTip returns the receipt of the tip with secret if this process has cancelled it, and the desk has no other copy.
func (log *Log) FindCancelledTip(ctx context.Context, secret Secret) (outbox.Receipt, bool) {
	log.mutex.Lock()
	receipt, isCancelled := log.index.cancelledTips.Get(secret.deriveAuthor())
	log.mutex.Unlock()
	if !isCancelled {
		return receipt, false
	}
	found, err := log.readBudget(ctx, secret)
	return receipt, err == nil && found.channelLength == 0
}

// RecordSuccessors keeps the tips that have ended with that of secret for CompleteCancellation.
func (log *Log) RecordSuccessors(secret Secret, successors []outbox.Successor) {
	if len(successors) == 0 {
		return
	}
	converted := make([]client.Successor, len(successors))
	for index, successor := range successors {
		converted[index] = client.Successor{ID: successor.Message.ID().String(), State: client.State(successor.State.String()), Payload: successor.Message.Payload()}
		if f := log.getFrame(successor.Message); f != nil {
			converted[index].Payload = f.content
		}
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.index.cancelledSuccessors.Set(secret.deriveAuthor(), converted)
}

// CompleteCancellation adds to the receipt of the cancelled tip with secret what its sender still has to do.
func (log *Log) CompleteCancellation(secret Secret, receipt *client.Receipt) {
	author := secret.deriveAuthor()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	receipt.Successors, _ = log.index.cancelledSuccessors.Get(author)
	receipt.NeedsRetraction = log.index.getRecentRank(author).kind == frameCorrection
}
