package inbox

import (
	"maps"
	"math/bits"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/recent"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// tallyCapacity exceeds the messages that arrive between the first and the last neighbor's offer of one.
const tallyCapacity = 1 << 14

// poolOfferTimeout is the time in which a new link offers its neighbor's pool.
const poolOfferTimeout = time.Minute

// declinedOffers stands for the part of the pool that the Budget has kept the node from fetching. It
// lets the outbox decide at the same moment, and with the same result, as at any other desk.
type declinedOffers struct {
	// linkedAt has the start of the latest link with each holder bit, unless that is closed.
	linkedAt map[uint64]clock.Local
	// maxDenialCount links can lack a message that a quorum has.
	maxDenialCount int
	// holders has the outbound links that have offered each message.
	holders recent.Map[message.ShortID, holderSet]
	// spread has the messages that most of them have offered, so a minority can neither add nor evict one.
	spread recent.Map[message.ShortID, spreadOffer]
	// tokenKeyCount counts the changes of the token key.
	tokenKeyCount uint16
	// discardedAt has the messages in spread whose offer a link has given up, until they arrive or a head can have listed them.
	discardedAt map[message.ShortID]clock.Local
}

// holderSet has the holder bits of links that were open at updatedAt.
type holderSet struct {
	bits      uint64
	updatedAt clock.Local
}

type spreadOffer struct {
	holders holderSet
	// The pool would keep the message while pool.headCount is below endHeadCount.
	endHeadCount  uint32
	hour          message.Hour
	tokenKeyCount uint16
	hasToken      bool
	addedAt       clock.Local
}

func newDeclinedOffers() (declined declinedOffers) {
	declined.holders.Capacity, declined.spread.Capacity = tallyCapacity, maxPooledCount/2
	declined.discardedAt, declined.linkedAt = map[message.ShortID]clock.Local{}, map[uint64]clock.Local{}
	return declined
}

// AddHolder records a new sampled link, of which the node keeps linkTarget.
func (inbox *Inbox) AddHolder(now clock.Local, holderBit uint64, linkTarget int) {
	inbox.declined.linkedAt[holderBit], inbox.declined.maxDenialCount = now, (linkTarget-1)/2
}

// RemoveHolder records the end of a link.
func (inbox *Inbox) RemoveHolder(holderBit uint64) { delete(inbox.declined.linkedAt, holderBit) }

// getPresentBits omits the bits of set that a later link has taken.
func (declined *declinedOffers) getPresentBits(set holderSet) uint64 {
	for bit, linkedAt := range declined.linkedAt {
		if linkedAt > set.updatedAt {
			set.bits &^= bit
		}
	}
	return set.bits
}

// DeclineOffer records an offer with NeedUnlisted from the link with holderBit. quorum is a majority of the outbound links.
func (inbox *Inbox) DeclineOffer(now clock.Local, key message.Key, hasToken bool, holderBit uint64, quorum int) {
	declined := &inbox.declined
	holders, _ := declined.holders.Get(key.Short)
	offer, _ := declined.spread.Get(key.Short)
	holders = holderSet{declined.getPresentBits(holders) | declined.getPresentBits(offer.holders) | holderBit, now}
	declined.holders.Set(key.Short, holders)
	if bits.OnesCount64(holders.bits) >= quorum {
		if !inbox.isDeclinedSpread(key.Short) {
			offer.addedAt = inbox.now.Local
		}
		offer = spreadOffer{holders, inbox.pool.headCount + maxPooledHeadCount, key.Hour, declined.tokenKeyCount, hasToken, offer.addedAt}
		if hasToken {
			offer.endHeadCount = inbox.pool.headCount + maxDoubtfulHeadCount
		}
	}
	if offer.holders = holders; offer.endHeadCount > 0 {
		declined.spread.Set(key.Short, offer)
	}
}

// isDenied reports whether so many of the present links have not offered a message that the others are no quorum. Colluders
// that have offered it alone thus lose their quorum as links are replaced. Without checkpoints, the offers may be queued.
func (inbox *Inbox) isDenied(holders holderSet) bool {
	denialCount, offeredBits := 0, inbox.declined.getPresentBits(holders)
	for bit, linkedAt := range inbox.declined.linkedAt {
		if offeredBits&bit == 0 && inbox.now.Local.Sub(max(linkedAt, inbox.pool.resumedAt)) >= poolOfferTimeout {
			denialCount++
		}
	}
	return denialCount > inbox.declined.maxDenialCount && inbox.Chain.IsFresh(inbox.now.Local)
}

// DiscardOffer follows DeclineOffer if the node will not request the message before its listing.
func (inbox *Inbox) DiscardOffer(short message.ShortID) {
	if inbox.isDeclinedSpread(short) && len(inbox.declined.discardedAt) < maxPooledCount/2 {
		inbox.declined.discardedAt[short] = inbox.now.Local
	}
}

// LacksUnlisted reports whether the directories have stopped before they could list a discarded message. It is neither delivered nor skipped until they return.
func (inbox *Inbox) LacksUnlisted(now clock.Local) bool {
	return len(inbox.declined.discardedAt) > 0 && !inbox.Chain.IsFresh(now)
}

// expireDiscarded follows a new head. The directories list a message that has spread within follower.EffectDelay.
func (inbox *Inbox) expireDiscarded(head *chain.Checkpoint) {
	discarded := inbox.declined.discardedAt
	maps.DeleteFunc(discarded, func(_ message.ShortID, at clock.Local) bool { return inbox.now.Local.Sub(at) >= follower.EffectDelay })
	for index := 0; index < len(head.Listings) && len(discarded) > 0; index++ {
		delete(discarded, inbox.getShortID(head.Listings[index].ID))
	}
}

func (inbox *Inbox) isDeclinedSpread(short message.ShortID) bool {
	offer, _ := inbox.declined.spread.Get(short)
	if inbox.isReplayExpired(offer.hour, offer.addedAt) { // Its listing may lie in a gap.
		return false
	}
	return inbox.pool.headCount < offer.endHeadCount && (offer.hasToken && offer.tokenKeyCount == inbox.declined.tokenKeyCount || !inbox.pool.areTokensEnforced) &&
		!inbox.isDenied(offer.holders)
}

// forgetDeclined follows a verdict that sets the message aside.
func (inbox *Inbox) forgetDeclined(short message.ShortID, rejection chain.Rejection) {
	if offer, exists := inbox.declined.spread.Get(short); exists && rejection.AppliesTo(offer.hour) {
		inbox.declined.spread.Set(short, spreadOffer{})
		inbox.declined.holders.Set(short, holderSet{})
	}
}
