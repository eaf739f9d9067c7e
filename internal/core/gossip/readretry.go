package gossip

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// maxUndecidedCount bounds the received messages that await a lookup. Any others are downloaded again.
const maxUndecidedCount = 256

// readRetries is the received input for which a read of the log has returned an error.
type readRetries struct {
	// uncheckedWants have the state wantUnchecked, or had it at the last sweep.
	uncheckedWants []*want
	nearby         nearbyKeys
	undecided      []undecidedMessage
	// Since failingSince, unless it is 0, the lookup of failingKey has failed. That outlasts its offers.
	failingKey   message.Key
	failingSince clock.Local
	// The log has ended at logEnd since stalledSince, which is not before failingSince.
	logEnd       inbox.Position
	stalledSince clock.Local
}

// undecidedMessage is one for which the inbox has returned inbox.ResultUndecided.
type undecidedMessage struct {
	body   *message.Message
	isLive bool
}

// addUncheckedOffer queues an offer that is neither requested nor settled until a lookup succeeds.
func (gossip *Gossip) addUncheckedOffer(now clock.Local, queue *offerQueue, position uint64, key message.Key, holder holderSet) {
	wanted, isAdded := gossip.findOrAddWant(now, key)
	if isAdded && wanted.state == wantMissing {
		wanted.state = wantUnchecked
		gossip.readRetries.uncheckedWants = append(gossip.readRetries.uncheckedWants, wanted)
	}
	wanted.holders |= holder
	queue.addOffer(position, wanted)
}

func (retries *readRetries) addUndecided(body *message.Message, isLive bool) {
	if len(retries.undecided) < maxUndecidedCount {
		retries.undecided = append(retries.undecided, undecidedMessage{body, isLive})
	}
}

// retryReads runs once per sweep.
func (gossip *Gossip) retryReads(now clock.Instant) {
	retries := &gossip.readRetries
	retries.uncheckedWants = slices.DeleteFunc(retries.uncheckedWants, func(unchecked *want) bool {
		return unchecked.state != wantUnchecked || gossip.checkWant(now, unchecked) == nil
	})
	if len(retries.uncheckedWants) == 0 {
		retries.nearby = nearbyKeys{}
	}
	gossip.trackFailingLookup(now)
	undecided := retries.undecided
	retries.undecided = nil
	for _, received := range undecided {
		gossip.receive(now, received.body, received.isLive)
	}
}

// checkWant repeats the lookup of a want in the state wantUnchecked.
func (gossip *Gossip) checkWant(now clock.Instant, unchecked *want) error {
	position, isLogged, err := gossip.findNearby(&gossip.readRetries.nearby, unchecked.key)
	isExpired := gossip.Inbox.IsExpired(now.Network, unchecked.key.Hour)
	if isExpired && !isLogged && err == nil {
		position, isLogged, err = gossip.findVersion(unchecked.key)
	}
	switch {
	case err != nil:
		return err
	case isLogged || isExpired:
		unchecked.isExpired = !isLogged
		gossip.finishWantAt(unchecked, position, isLogged)
	default:
		unchecked.state = wantMissing
		gossip.recordAnnouncedLoad(now.Local, unchecked)
	}
	gossip.markActive(now.Local)
	return nil
}

// trackFailingLookup repeats one failed lookup until it succeeds, even if the links that have offered
// the message are replaced meanwhile.
func (gossip *Gossip) trackFailingLookup(now clock.Instant) {
	retries := &gossip.readRetries
	if retries.failingSince != 0 {
		if _, _, err := gossip.Log.Find(retries.failingKey); err == nil || gossip.Inbox.IsExpired(now.Network, retries.failingKey.Hour) {
			// Retention may have passed the stored CompleteUntil.
			gossip.gapCheck.hasNewClaim = gossip.gapCheck.hasNewClaim || now.Local.Sub(retries.failingSince) > backlogLag
			retries.failingSince = 0
		}
	}
	if retries.failingSince == 0 && len(retries.uncheckedWants) > 0 {
		retries.failingKey, retries.failingSince, retries.stalledSince = retries.uncheckedWants[0].key, now.Local, now.Local
	}
	if retries.logEnd != gossip.Log.End() {
		retries.logEnd, retries.stalledSince = gossip.Log.End(), now.Local
	}
}

// AreLookupsFailing reports whether failed reads have kept this node from storing any message for backlogLag.
func (gossip *Gossip) AreLookupsFailing(now clock.Local) bool {
	return gossip.readRetries.failingSince != 0 && now.Sub(gossip.readRetries.stalledSince) > backlogLag
}

// findReadLimit returns the latest CompleteUntil that may be stored. While lookups fail, only the
// neighbors that offer nothing appear to be complete.
func (gossip *Gossip) findReadLimit(now clock.Network) clock.Network {
	if gossip.readRetries.failingSince != 0 || len(gossip.readRetries.undecided) > 0 {
		return 0
	}
	return now
}

// findLowerBound is Log.FindFirstAfter for callers to which an earlier position is safe.
func (gossip *Gossip) findLowerBound(appendTime clock.Network) inbox.Position {
	position, _ := gossip.Log.FindFirstAfter(appendTime)
	return position
}

// scheduleServeRetry makes serveAll run again soon.
func (gossip *Gossip) scheduleServeRetry(now clock.Local) {
	gossip.nextServeAt = min(gossip.nextServeAt, now.Add(serveRetryInterval))
}
