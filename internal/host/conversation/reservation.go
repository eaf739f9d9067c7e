package conversation

import (
	"maps"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

// Invariant: each frame that this node may send or may have sent is in the log or has a reservation. Log.mutex guards them.

// reservationKey identifies a frame before its message has an ID.
type reservationKey struct {
	kind   frameKind
	author authorKey
	linked linkedFields
}

type reservation struct {
	// id is zero until HandleSubmission.
	id    message.ID
	state outbox.State
	// account and text are set for a tip.
	account inboxlog.MaskedAccount
	text    []byte
	// charge is set for an answer or an amendment that this process has encoded.
	charge charge
	// position is the end of the log at the last change of state.
	position inbox.Position
}

func (r *reservation) isFinal() bool {
	return r.state != outbox.StateStoring && r.state != outbox.StatePending
}

func (f *frame) getReservationKey() reservationKey { return reservationKey{f.kind, f.author, f.linked} }

// reserveFrame takes a frame for the message with messageKey and sequence.
func (index *index) reserveFrame(f *frame, messageKey []byte, sequence uint32) *reservation {
	added := &reservation{state: outbox.StatePending}
	if f.kind == frameTip {
		added.account, added.text = newMaskedAccount(f, messageKey, sequence), f.content
	}
	index.reservations[f.getReservationKey()] = added
	return added
}

// getRecentRank returns the highest kind and the highest correction revision of the reserved and the recently logged frames of author.
func (index *index) getRecentRank(author authorKey) rank {
	highest, _ := index.recentRanks.Get(author)
	for key, reserved := range index.reservations {
		if key.author != author {
			continue
		}
		// A failed retraction may not have reached any desk, so it does not keep its author from sending another.
		if highest.revision = max(highest.revision, rank{kind: key.kind, revision: key.linked.Revision}.getCorrectionRevision()); key.kind != frameRetraction || reserved.state != outbox.StateFailed {
			highest.kind = max(highest.kind, key.kind)
		}
	}
	return highest
}

// listPendingFrames returns the IDs of the tip and the amendments of author that this node is still sending.
func (log *Log) listPendingFrames(author authorKey) (ids []message.ID) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for key, reserved := range log.index.reservations {
		if key.author == author && !reserved.isFinal() {
			ids = append(ids, reserved.id)
		}
	}
	return ids
}

// newRecentMarkerTest returns the markerTest for the core.
func (index *index) newRecentMarkerTest() markerTest {
	reserved := map[marker]bool{}
	for key := range index.reservations {
		reserved[key.linked.Marker] = true
	}
	return func(tested marker) bool {
		_, isRecent := index.recentMarkers.Get(tested)
		return isRecent || reserved[tested]
	}
}

// HandleSubmission takes the result of each outbox.Submit, before any other call of the core.
func (log *Log) HandleSubmission(receipt outbox.Receipt, err error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if encoded := log.index.lastEncoded; encoded != nil && err == nil {
		encoded.id = receipt.ID
	} else if encoded != nil {
		maps.DeleteFunc(log.index.reservations, func(_ reservationKey, reserved *reservation) bool { return reserved == encoded })
	}
	log.index.lastEncoded = nil
}

// HandleReceipt takes each change of a broadcast's state. It ends the reservation of one that is never sent.
func (log *Log) HandleReceipt(receipt outbox.Receipt) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	maps.DeleteFunc(log.index.reservations, func(key reservationKey, reserved *reservation) bool {
		if reserved.id != receipt.ID {
			return false
		}
		if key.kind == frameTip && receipt.State == outbox.StateCancelled {
			log.index.cancelledTips.Set(key.author, receipt)
		}
		if reserved.charge != (charge{}) && receipt.State == outbox.StateCancelled {
			log.index.refundCharge(reserved.charge)
		}
		reserved.state, reserved.position = receipt.State, log.index.end
		return receipt.State == outbox.StateRefused || receipt.State == outbox.StateCancelled
	})
}

// RestoreReservations takes the outbox at a start, so that no draft repeats the revision or marker of a pending frame.
// It returns outbox.Snapshot.AmendedIDs.
func (log *Log) RestoreReservations(records []outbox.Record) map[message.ID][]message.ID {
	amendedIDs := map[message.ID][]message.ID{}
	for _, record := range records {
		if f := log.getFrame(record.Message); f != nil {
			if f.kind == frameCorrection || f.kind == frameRetraction {
				amendedIDs[record.Message.ID()] = log.listPendingFrames(f.author)
			}
			log.mutex.Lock()
			log.index.reserveFrame(f, record.Message.PublicKey(), record.Message.Sequence()).id = record.Message.ID()
			log.mutex.Unlock()
		}
	}
	return amendedIDs
}
