package conversation

import (
	"math"

	"treecast/client"
	"treecast/internal/format/message"
)

// checkAuthor refuses a second tip with one secret, which would be linked to the first. The caller holds Log.mutex.
func (draft *Draft) checkAuthor() error {
	if draft.log.index.getRecentRank(draft.Secret.deriveAuthor()) != (rank{}) || draft.budget.channelLength > 0 || draft.latest != (rank{}) {
		return newError(client.CodeSecretInUse, "a tip with this secret has been submitted already; each tip needs a new secret")
	}
	return nil
}

// chargeBudget returns the next marker and revision, unless the budget is spent. It counts a broadcast
// that costs bits as several if the pools are small. The caller holds Log.mutex.
func (draft *Draft) chargeBudget(bits float64) (fields linkedFields, err error) {
	index := &draft.log.index
	recent := index.getRecentRank(draft.Secret.deriveAuthor())
	linkedCount := max(index.discountClaim(draft.Secret.deriveAuthor(), draft.LinkedCount), draft.countLinked(index.newRecentMarkerTest()))
	limit, status := draft.limit, max(draft.latest.kind, recent.kind)
	if draft.Kind == client.KindAnswer && status != frameRetraction && draft.getNextRevision(recent) == 1 {
		limit-- // The last broadcast is reserved for the first correction.
	}
	if err := draft.checkBudget(linkedCount, limit, status == frameRetraction); err != nil {
		return fields, err
	}
	draft.LinkedCount = linkedCount + max(min(int(math.Round(bits/draft.slowBits)), limit-linkedCount), 1)
	draft.charge = charge{draft.Secret.deriveAuthor(), linkedCount, draft.LinkedCount}
	index.consumeRefund(draft.charge)
	fields.Marker = draft.budget.deriveMarker(draft.LinkedCount, draft.limit)
	if draft.Kind != client.KindAnswer {
		// The revision is public, so it depends neither on the answers nor on whether the desk has the tip.
		draft.revision = draft.getNextRevision(recent)
		fields.Revision = draft.revision
	}
	if draft.Kind == client.KindRetraction {
		fields.Revision = retractionRevision
	}
	return fields, nil
}

// retractionRevision is in the frame of every retraction, which outranks all corrections by its kind. The
// revision of its receipt would show a correction that it has superseded before that left the desk.
const retractionRevision = 1

// getNextRevision takes the result of index.getRecentRank.
func (draft *Draft) getNextRevision(recent rank) uint32 {
	return max(draft.latest.getCorrectionRevision(), recent.revision, uint32(draft.LastRevision)) + 1
}

func (r rank) getCorrectionRevision() uint32 {
	if r.kind != frameCorrection {
		return 0
	}
	return r.revision
}

// mayLackTip reports whether an amendment could be public without its tip. A cancellation leaves no trace on the
// disk, so the text of an amendment needs evidence for its tip: this node's record of it, or the sender's assertion.
func (draft *Draft) mayLackTip() bool {
	return draft.budget.channelLength == 0 && !draft.IsTipPublished
}

func (draft *Draft) checkBudget(linkedCount, limit int, isRetracted bool) error {
	_, isCancelled := draft.log.index.cancelledTips.Get(draft.Secret.deriveAuthor())
	switch {
	case isRetracted && draft.Kind != client.KindAnswer:
		return newError(client.CodeTipRetracted, "the tip is retracted already, or this node is still sending its retraction")
	case draft.Kind == client.KindRetraction:
		return nil
	case isCancelled && draft.Kind == client.KindCorrection && draft.budget.channelLength == 0:
		return newError(client.CodeTipRetracted, "the tip was cancelled before it left this node")
	case linkedCount == 0 || draft.budget.isArchived && draft.LinkedCount == 0:
		return newError(client.CodeNotFound, "this node stores no tip with this secret, and linked_count is absent, so its leak budget is unknown; "+
			"only a retraction can be sent")
	case draft.Kind == client.KindCorrection && draft.mayLackTip():
		return newError(client.CodeTipUnknown, "this node has no tip with this secret, so the tip may be cancelled or still wait at another desk; "+
			"the correction would publish text about it")
	case linkedCount >= draft.limit && draft.budget.channelKind != channelUnlimited:
		return newError(client.CodeBudgetExhausted, "%d broadcasts are linked to the tip, and more than %d would endanger its sender; "+
			"only a retraction can be sent", linkedCount, draft.limit)
	case linkedCount >= limit && draft.budget.channelKind != channelUnlimited:
		return newError(client.CodeBudgetExhausted, "%d broadcasts are linked to the tip, and more than %d would endanger its sender; "+
			"the last is reserved for a correction, and a retraction can be sent too", linkedCount, draft.limit)
	}
	return nil
}

// CompleteReceipt sets the fields of receipt that describe the tip and its leak budget.
func (draft *Draft) CompleteReceipt(receipt *client.Receipt) {
	switch draft.Kind {
	case client.KindQuestion:
	case client.KindTip:
		if receipt.LinkedCount = 1; draft.isInChannel && receipt.Remaining != nil {
			receipt.LinkedCount = draft.log.getChannelPart()
		}
	default:
		if draft.Kind != client.KindAnswer {
			id, _ := message.ParseID(receipt.ID) // The node has formatted it.
			receipt.Revision = int(draft.findRevision(id))
		}
		draft.log.mutex.Lock()
		defer draft.log.mutex.Unlock()
		receipt.LinkedCount, receipt.Remaining = max(draft.LinkedCount, draft.countLinked(draft.log.index.newRecentMarkerTest())), nil
		if receipt.IsTipUnknown = draft.budget.channelLength == 0; draft.budget.channelKind != channelUnlimited {
			receipt.Remaining = new(max(draft.limit-receipt.LinkedCount, 0))
		}
	}
}

// findRevision returns the revision of the amendment id. If the draft is a repeat and the node has lost that amendment, it returns an upper bound.
func (draft *Draft) findRevision(id message.ID) uint32 {
	log, revision := draft.log, draft.revision
	log.mutex.Lock()
	recent := log.index.getRecentRank(draft.Secret.deriveAuthor())
	for key, reserved := range log.index.reservations {
		if reserved.id == id {
			revision = key.linked.Revision
		}
	}
	log.mutex.Unlock()
	if draft.Kind == client.KindRetraction {
		return draft.getNextRevision(recent)
	}
	if revision > 0 {
		return revision
	}
	entry, _, _ := log.Store.FindEntry(id) // After an error the bound applies.
	if f := log.getFrame(entry.Message); f != nil {
		return f.linked.Revision
	}
	return max(draft.latest.revision, recent.revision, uint32(draft.LastRevision)+1)
}
