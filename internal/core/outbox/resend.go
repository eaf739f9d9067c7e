package outbox

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// resendFailedPredecessors unblocks a channel. Nodes hold blocked back until they
// have its predecessors, so if it does not spread, a failed one may never have arrived.
//
// If isLastBurst, blocked may fail before a predecessor's retryAt, so that does not apply. The
// predecessors that have had their last bursts together with blocked get no more.
func (outbox *Outbox) resendFailedPredecessors(now clock.Instant, blocked *entry, earlier []*entry, isLastBurst bool) {
	for _, failed := range earlier {
		isDue := now.Local >= failed.retryAt
		if isLastBurst {
			isDue = failed.Receipt.Sequence <= blocked.earlierFailedSequence
		}
		if failed.Receipt.State == StateFailed && failed.Receipt.Tag == blocked.Receipt.Tag && failed.Message != nil &&
			failed.attemptsLeft == 0 && isDue && now.Local >= failed.deferredUntil && !outbox.isExpiring(now.Network, failed) {
			if failed.isBurstDue = true; failed.IsWithheld {
				outbox.failWithheld(now.Local, failed)
			}
		}
	}
}

// reviewFailedMessages cancels the resends of channels without a pending broadcast, and erases
// the failed messages that expire, have an accepted successor or can have no further one.
func (outbox *Outbox) reviewFailedMessages(now clock.Network) {
	var pendingTags map[message.Tag]bool
	var acceptedSequences map[message.Tag]uint32
	for _, failed := range outbox.entries {
		if failed.Receipt.State != StateFailed || failed.Message == nil || failed.attemptsLeft > 0 {
			continue
		}
		if pendingTags == nil {
			pendingTags, acceptedSequences = outbox.listPendingTags(), outbox.listAcceptedSequences()
		}
		hasSuccessor := pendingTags[failed.Receipt.Tag]
		failed.isBurstDue = failed.isBurstDue && hasSuccessor
		isObsolete := acceptedSequences[failed.Receipt.Tag] > failed.Receipt.Sequence
		if outbox.isExpiring(now, failed) || isObsolete || !hasSuccessor && !outbox.mayContinue(failed.Receipt.Tag) {
			failed.eraseMessage()
			outbox.writer.isDirty = true
		}
	}
}

// listPendingTags returns the tags of the broadcasts that are not final.
func (outbox *Outbox) listPendingTags() map[message.Tag]bool {
	tags := map[message.Tag]bool{}
	for _, candidate := range outbox.entries {
		if !candidate.isFinal() {
			tags[candidate.Receipt.Tag] = true
		}
	}
	return tags
}

// listAcceptedSequences returns the sequence of each tag's latest broadcast whose acceptance is stored.
func (outbox *Outbox) listAcceptedSequences() map[message.Tag]uint32 {
	sequences := map[message.Tag]uint32{}
	for _, candidate := range outbox.entries {
		if candidate.getReportedState() == StateAccepted {
			sequences[candidate.Receipt.Tag] = candidate.Receipt.Sequence
		}
	}
	return sequences
}

// mayContinue reports whether the stored channel with tag has its key.
func (outbox *Outbox) mayContinue(tag message.Tag) bool {
	index := findTag(outbox.writer.storedChannels, tag)
	return index >= 0 && outbox.writer.storedChannels[index].hasKey()
}
