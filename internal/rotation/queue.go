package rotation

import (
	"errors"
	"slices"

	"treecast/internal/roster"
)

// One update replaces the keys of at most 1/maxBatchDivisor of the members, or of
// minBatchLimit if that is more. That bounds what colluders that offer keys
// constantly, or a backlog after an outage, make every node download.
const (
	maxBatchDivisor = 8
	minBatchLimit   = 512
)

// ErrOutdatedOffer refuses an Offer whose Listed key the newest roster does not list.
var ErrOutdatedOffer = errors.New("the offer does not replace a relay's key in the newest roster")

// Queue holds at most one Offer per relay, in order of arrival. It need not be
// durable, because relays repeat their offers. The zero value is empty.
type Queue struct {
	order         []roster.Index
	offerByMember map[roster.Index]Offer
}

// Add queues the offer of an authenticated member. A repeat keeps its position.
func (queue *Queue) Add(newest *roster.Roster, member roster.Index, offer Offer) error {
	if _, isRelay := newest.RelayRank(member); !isRelay {
		return ErrOutdatedOffer
	}
	switch newest.Member(member).Keys.Onion {
	case offer.Next:
		return nil
	case offer.Listed:
	default:
		return ErrOutdatedOffer
	}
	if queue.offerByMember == nil {
		queue.offerByMember = map[roster.Index]Offer{}
	}
	if _, exists := queue.offerByMember[member]; !exists {
		queue.order = append(queue.order, member)
	}
	queue.offerByMember[member] = offer
	return nil
}

// Len returns the number of queued offers.
func (queue *Queue) Len() int { return len(queue.order) }

// ApplyBatch removes the oldest offers and writes those that still apply to members,
// the entries of the next roster. It returns the number of replaced keys.
func (queue *Queue) ApplyBatch(members []roster.Member) (replacedCount int) {
	batchSize := min(len(queue.order), max(len(members)/maxBatchDivisor, minBatchLimit))
	for _, index := range queue.order[:batchSize] {
		if offer, member := queue.offerByMember[index], &members[index]; member.Keys.Onion == offer.Listed && !member.IsRevoked {
			member.Keys.Onion = offer.Next
			replacedCount++
		}
		delete(queue.offerByMember, index)
	}
	queue.order = slices.Delete(queue.order, 0, batchSize)
	return replacedCount
}
