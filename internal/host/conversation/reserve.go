package conversation

import (
	"math"

	"treecast/client"
	"treecast/internal/core/outbox"
)

// reserveAuthor refuses a second tip with one secret, which would be linked to the first.
func (draft *Draft) reserveAuthor() error {
	index, author := &draft.log.index, draft.Secret.deriveAuthor()
	draft.log.mutex.Lock()
	defer draft.log.mutex.Unlock()
	if _, isPending := index.pending[author]; isPending || draft.budget.channelLength > 0 || draft.latest != (rank{}) {
		return newError(client.CodeSecretInUse, "a tip with this secret has been submitted already; each tip needs a new secret")
	}
	index.pending[author] = rank{kind: frameTip, position: index.end}
	draft.release = func() { delete(index.pending, author) }
	return nil
}

// chargeBudget reserves the next marker and revision, unless the budget is spent.
// It counts a broadcast that costs bits as several if the pools are small.
func (draft *Draft) chargeBudget(bits float64) (fields linkedFields, err error) {
	index, author, b := &draft.log.index, draft.Secret.deriveAuthor(), draft.budget
	draft.log.mutex.Lock()
	defer draft.log.mutex.Unlock()
	linkedCount := max(draft.LinkedCount, draft.countLinked(index.isMarkerRecent))
	if err := draft.checkBudget(linkedCount); err != nil {
		return fields, err
	}
	draft.LinkedCount = linkedCount + max(min(int(math.Round(bits/draft.slowBits)), draft.limit-linkedCount), 1)
	fields.Marker = b.key.deriveMarker(draft.LinkedCount - b.channelLength)
	recentRevision, _ := index.recentRevisions.Get(author)
	revision := max(draft.latest.revision, draft.loggedRevision, recentRevision, index.pending[author].revision, uint32(draft.LastRevision)) + 1
	if b.channelLength == 0 { // Other desks may have revisions that this one lacks.
		fields.Marker, revision = b.fallbackKey.deriveMarker(draft.LinkedCount), max(revision, uint32(draft.LinkedCount))
	}
	index.pendingMarkers[fields.Marker] = index.end
	draft.release = func() { delete(index.pendingMarkers, fields.Marker) }
	if draft.Kind != client.KindAnswer {
		fields.Revision, index.pending[author] = revision, rank{frameKinds[draft.Kind], revision, index.end}
		draft.LastRevision = int(revision)
	}
	return fields, nil
}

func (draft *Draft) checkBudget(linkedCount int) error {
	isRetracted := draft.latest.kind == frameRetraction
	isSpent := linkedCount >= draft.limit && draft.budget.channelKind != channelUnlimited
	switch {
	case draft.Kind == client.KindRetraction && (!isRetracted || !isSpent):
		return nil
	case isRetracted && draft.Kind != client.KindAnswer:
		return newError(client.CodeTipRetracted, "the tip is retracted already")
	case linkedCount == 0:
		return newError(client.CodeNotFound, "this node stores no tip with this secret, and linked_count is absent, so its leak budget is unknown; "+
			"only a retraction can be sent")
	case isSpent:
		return newError(client.CodeBudgetExhausted, "%d broadcasts are linked to the tip, and more than %d would endanger its sender; "+
			"only a retraction can be sent", linkedCount, draft.limit)
	}
	return nil
}

// ReleaseReservation undoes the charge of a draft that the outbox has not stored.
func (draft *Draft) ReleaseReservation() {
	draft.log.mutex.Lock()
	defer draft.log.mutex.Unlock()
	if draft.release != nil {
		draft.release()
	}
}

// CompleteReceipt sets the fields of receipt that describe the leak budget.
func (draft *Draft) CompleteReceipt(receipt *client.Receipt) {
	switch draft.Kind {
	case client.KindQuestion:
	case client.KindTip:
		if receipt.LinkedCount = 1; draft.isInChannel && receipt.Remaining != nil {
			receipt.LinkedCount = draft.log.getChannelPart()
		}
	default:
		draft.log.mutex.Lock()
		defer draft.log.mutex.Unlock()
		receipt.LinkedCount, receipt.Remaining = max(draft.LinkedCount, draft.countLinked(draft.log.index.isMarkerRecent)), nil
		if draft.Kind != client.KindAnswer {
			receipt.Revision = max(draft.LastRevision, int(draft.latest.revision), int(draft.log.index.pending[draft.Secret.deriveAuthor()].revision))
		}
		if draft.budget.channelKind != channelUnlimited {
			receipt.Remaining = new(max(draft.limit-receipt.LinkedCount, 0))
		}
	}
}

// RestoreReservations takes the outbox at a start, so that no draft repeats the revision or marker of a pending frame.
func (log *Log) RestoreReservations(records []outbox.Record) {
	index, end := &log.index, log.Log().SyncedEnd()
	for _, record := range records {
		f := log.getFrame(record.Message)
		if f == nil {
			continue
		}
		log.mutex.Lock()
		if restored := (rank{f.kind, f.linked.Revision, end}); f.kind != frameSealed && restored.isAbove(index.pending[f.author]) {
			index.pending[f.author] = restored
		}
		if f.kind != frameTip {
			index.pendingMarkers[f.linked.Marker] = end
		}
		log.mutex.Unlock()
	}
}
