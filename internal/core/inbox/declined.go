package inbox

import (
	"maps"
	"math/bits"

	"treecast/internal/core/follower"
	"treecast/internal/core/recent"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// tallyCapacity exceeds the messages that arrive between the first and the last neighbor's offer of one.
const tallyCapacity = 1 << 14

// declinedOffers stands for the part of the pool that the Budget has kept the node from fetching. It
// lets the outbox decide at the same moment, and with the same result, as at any other desk.
type declinedOffers struct {
	// holderBits has the outbound links that have offered each message.
	holderBits recent.Map[message.ShortID, uint64]
	// spread has the messages that most of them have offered, so a minority can neither add nor evict one.
	spread recent.Map[message.ShortID, spreadOffer]
	// tokenKeyCount counts the changes of the token key.
	tokenKeyCount uint16
	// discardedAt has the messages in spread whose offer a link has given up, until they arrive or a head can have listed them.
	discardedAt map[message.ShortID]clock.Local
}

type spreadOffer struct {
	// The pool would keep the message while pool.headCount is below endHeadCount.
	endHeadCount  uint32
	hour          message.Hour
	tokenKeyCount uint16
	hasToken      bool
	addedAt       clock.Local
}

func newDeclinedOffers() (declined declinedOffers) {
	declined.holderBits.Capacity, declined.spread.Capacity = tallyCapacity, maxPooledCount/2
	declined.discardedAt = map[message.ShortID]clock.Local{}
	return declined
}

// DeclineOffer records an offer with NeedUnlisted from the link with holderBit. quorum is a majority of the outbound links.
func (inbox *Inbox) DeclineOffer(key message.Key, hasToken bool, holderBit uint64, quorum int) {
	holderBits, _ := inbox.declined.holderBits.Get(key.Short)
	if holderBits |= holderBit; bits.OnesCount64(holderBits) >= quorum {
		offer := spreadOffer{inbox.pool.headCount + maxPooledHeadCount, key.Hour, inbox.declined.tokenKeyCount, hasToken, inbox.now.Local}
		if earlier, _ := inbox.declined.spread.Get(key.Short); inbox.isDeclinedSpread(key.Short) {
			offer.addedAt = earlier.addedAt
		}
		if hasToken {
			offer.endHeadCount = inbox.pool.headCount + maxDoubtfulHeadCount
		}
		inbox.declined.spread.Set(key.Short, offer)
	}
	inbox.declined.holderBits.Set(key.Short, holderBits)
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
	return inbox.pool.headCount < offer.endHeadCount && (offer.hasToken && offer.tokenKeyCount == inbox.declined.tokenKeyCount || !inbox.pool.areTokensEnforced)
}

// forgetDeclined follows a verdict that sets the message aside.
func (inbox *Inbox) forgetDeclined(short message.ShortID, rejection chain.Rejection) {
	if offer, exists := inbox.declined.spread.Get(short); exists && rejection.AppliesTo(offer.hour) {
		inbox.declined.spread.Set(short, spreadOffer{})
		inbox.declined.holderBits.Set(short, 0)
	}
}
