package rotation

import (
	"errors"
	"slices"
	"sync"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// One update replaces the working keys of at most 1/maxBatchDivisor of the relays, or
// of minBatchLimit if that is more, so that the backlog after an outage does not make
// every node download a whole roster at once.
const (
	maxBatchDivisor = 8
	minBatchLimit   = 512
)

// ErrOutdatedOffer refuses an Offer whose Listed key the newest roster does not list.
var ErrOutdatedOffer = errors.New("the offer does not replace a relay's key in the newest roster")

// Queue holds at most one Offer per relay, in order of arrival. It need not be
// durable, because relays repeat their offers. The zero value is empty, and it is
// safe for concurrent use.
type Queue struct {
	mutex         sync.Mutex
	order         []roster.Index
	offerByMember map[roster.Index]Offer
	takenAt       time.Time
}

// Add queues the offer of an authenticated member. A repeat keeps its position.
func (queue *Queue) Add(newest *roster.Roster, member roster.Index, offer Offer) error {
	if !newest.CanRelay(member) {
		return ErrOutdatedOffer
	}
	switch newest.Member(member).Keys.Onion {
	case offer.Next:
		return nil
	case offer.Listed:
	default:
		return ErrOutdatedOffer
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.offerByMember == nil {
		queue.offerByMember = map[roster.Index]Offer{}
	}
	if _, exists := queue.offerByMember[member]; !exists {
		queue.order = append(queue.order, member)
	}
	queue.offerByMember[member] = offer
	return nil
}

// Batch is the offers for one roster update.
type Batch map[roster.Index]Offer

// IsDue reports whether there are offers and the update interval has passed. newest
// may be nil while there are none.
func (queue *Queue) IsDue(newest *roster.Roster, now time.Time) bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.order) > 0 && now.Sub(queue.takenAt) >= GetUpdateInterval(newest.Parameters)
}

// TakeBatch removes the oldest offers, and all those of relays that lack their key.
// It returns nil unless IsDue holds.
func (queue *Queue) TakeBatch(newest *roster.Roster, now time.Time) Batch {
	if !queue.IsDue(newest, now) {
		return nil
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	batch, batchLimit := Batch{}, max(newest.RelayCount()/maxBatchDivisor, minBatchLimit)
	queue.order = slices.DeleteFunc(queue.order, func(member roster.Index) bool {
		offer := queue.offerByMember[member]
		isTaken := len(batch) < batchLimit || offer.IsKeyMissing
		if isTaken {
			batch[member] = offer
			delete(queue.offerByMember, member)
		}
		return isTaken
	})
	queue.takenAt = now
	return batch
}

// RestoreBatch makes the result of TakeBatch due again after a failed update. A relay repeats its offer only after a long time.
func (queue *Queue) RestoreBatch(newest *roster.Roster, batch Batch) {
	for member, offer := range batch {
		_ = queue.Add(newest, member, offer) // Only an outdated offer fails.
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(batch) > 0 {
		queue.takenAt = time.Time{}
	}
}

// Apply replaces a member's key if the batch has an offer for that key, and reports
// whether it did.
func (batch Batch) Apply(member roster.Index, key *keys.OnionPublic) bool {
	offer, exists := batch[member]
	if !exists || *key != offer.Listed {
		return false
	}
	*key = offer.Next
	return true
}
