package gossip

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// wantState is how far this node is from having a message.
type wantState uint8

const (
	wantMissing wantState = iota
	// wantUnchecked: the lookup in the log has failed, so the message may be there.
	wantUnchecked
	wantRequested
	// wantHeld: the message is an orphan in the inbox.
	wantHeld
	// wantDone: the message is in the log, or can never be.
	wantDone
)

// want is a message that some neighbor has announced and the log lacks.
type want struct {
	key message.Key
	// changedAt is when the want was created or last became held. After a deferral
	// it lies in the future, and the want is not requested before then.
	changedAt     clock.Local
	requestedFrom *link
	// From hedgeAt on, unless it is 0, one more link may request the message although another has. hedgedLinks have done so.
	hedgeAt     clock.Local
	hedgedLinks holderSet
	// position is that of the message in the log, if isLogged.
	position    inbox.Position
	offerCount  int32
	isLogged    bool
	state       wantState
	hasTimedOut bool
	holders     holderSet
	wasRefused  bool
	wasDeferred bool
	// isVouched: a review has found that enough relays hold the message.
	isVouched bool
	// isExpired: the log lacks the message, and it has expired.
	isExpired bool
	// isCounted: recordLoad has been called for the message.
	isCounted bool
	// failures has one element for each peer that was asked for the message and has not supplied it.
	failures []supplyFailure
	// liveSource is the link of recordLiveOffer, or 0.
	liveSource wire.LinkID
}

// offer is one neighbor's announcement of a want.
type offer struct {
	position uint64
	want     *want // nil once the neighbor has said that it is unavailable
}

// repairQueue holds the offers that came as answers to queries, as ancestors or from a review. The queues before
// it are indexed by wire.Stream.
const repairQueue = wire.StreamCount

// comparisonQueue holds the offers that a comparison has found.
const comparisonQueue = repairQueue + 1

// channelQueue holds the offers that a channelSearch has found.
const channelQueue = comparisonQueue + 1

// offerQueue holds the unsettled offers of one stream.
type offerQueue struct {
	offers []offer
	// Offers before head are settled, and those before scanIndex have been
	// considered for a request since the last sweep.
	head, scanIndex int
	// scannedOrphanCount is the held wants that scanIndex has passed since the last sweep.
	scannedOrphanCount int
	next               uint64 // the position after the last announced one
	// headWant has been that of the first unsettled offer since headSince.
	headWant  *want
	headSince clock.Local
}

func (queue *offerQueue) getOffers() []offer { return queue.offers[queue.head:] }

// getSettled returns the position before which nothing more is needed.
func (queue *offerQueue) getSettled() uint64 {
	if queue.head < len(queue.offers) {
		return queue.offers[queue.head].position
	}
	return queue.next
}

// receiver is the receiving side of a link's streams.
type receiver struct {
	hasRange bool
	// historyEnd is liveStart until postponeOrphans extends it.
	liveStart, historyEnd uint64
	queues                [channelQueue + 1]offerQueue
	// postponedTags are those that the neighbor has been told, in ascending order.
	postponedTags []wire.TagPrefix

	// unsynced becomes durable once the log is synced up to unsyncedEnd.
	durable, unsynced [wire.StreamCount]uint64
	unsyncedEnd       inbox.Position

	marks []mark
	// historyFrom is this node's CompleteUntil when the link was opened.
	historyFrom clock.Network
	// completeUntil: this node has all that the neighbor logged before this time.
	completeUntil clock.Network
	// vouchedUntil is the latest such time at which the neighbor had caught up itself.
	vouchedUntil clock.Network
	// missedUntil is the neighbor's claim, and expiredUntil is the latest expiry
	// of the expired messages that it has announced and this node lacks.
	missedUntil, expiredUntil clock.Network
	isPeerCaughtUp            bool
	// hasPeerLagged: some Status of this link lacked IsCaughtUp.
	hasPeerLagged bool
	// historyBodyAt is when the neighbor last supplied a new message while it had history left.
	historyBodyAt clock.Local
	// pendingLookupCount lookups of handleAncestors have returned an error in this sweep.
	pendingLookupCount int
}

// mark says that the receiver is complete until a time once it has settled the
// history and live streams up to two positions.
type mark struct {
	until          clock.Network
	history, live  uint64
	isPeerCaughtUp bool
}

const maxMarkCount = 16

func (r *receiver) handleRange(streamRange *wire.Range) {
	r.missedUntil = max(r.missedUntil, streamRange.MissedUntil)
	if r.hasRange {
		return
	}
	r.hasRange = true
	r.liveStart = streamRange.First[wire.StreamLive]
	r.historyEnd = r.liveStart
	for stream, first := range streamRange.First {
		r.queues[stream].next = first
	}
}

func (r *receiver) addMark(until clock.Network, isPeerCaughtUp bool) {
	r.isPeerCaughtUp, r.hasPeerLagged = isPeerCaughtUp, r.hasPeerLagged || !isPeerCaughtUp
	added := mark{until: until, history: r.queues[wire.StreamHistory].next, isPeerCaughtUp: isPeerCaughtUp}
	if added.history >= r.historyEnd {
		added.live = r.queues[wire.StreamLive].next
	} else if added.history >= r.liveStart {
		return // until may cover postponed offers
	}
	r.marks = append(r.marks[:min(len(r.marks), maxMarkCount-1)], added)
}

// handleRuns queues an offer for each announced message that the log lacks.
func (gossip *Gossip) handleRuns(now clock.Instant, neighbor *link, runs []wire.Run) error {
	r := &neighbor.receiver
	for _, run := range runs {
		queue := &r.queues[run.Stream]
		if !r.hasRange || run.First < queue.next {
			return fmt.Errorf("run at position %d of stream %d is out of order", run.First, run.Stream)
		}
		queue.next = run.First + uint64(len(run.ShortIDs))
		if run.Stream == wire.StreamLive {
			neighbor.audit.announcedCount += uint64(len(run.ShortIDs))
		}
		holder := neighbor.getHolderBit()
		if run.Stream == wire.StreamOrphan {
			holder = 0
		}
		isExpired := gossip.Inbox.IsExpired(now.Network, run.Hour)
		for offset, short := range run.ShortIDs {
			key := message.Key{Hour: run.Hour, Short: short}
			position, isLogged, err := gossip.Log.Find(key)
			// One missing message of an hour decides on the gap, so the others need no search.
			if isExpired && !isLogged && err == nil && gossip.Inbox.GetExpiry(run.Hour) > max(r.expiredUntil, gossip.getGapStart()) {
				position, isLogged, err = gossip.findVersion(key)
			}
			if err != nil {
				gossip.addUncheckedOffer(now.Local, queue, run.First+uint64(offset), key, holder)
				continue
			}
			if isLogged {
				if run.Stream != wire.StreamOrphan {
					neighbor.announcer.markHeld(position)
				}
				gossip.holders.add(position, holder)
				continue
			}
			if isExpired {
				gossip.declineExpired(neighbor, run.Stream, run.First+uint64(offset), run.Hour)
				continue
			}
			gossip.addOffer(now.Local, queue, run.First+uint64(offset), key, holder)
			gossip.recordLiveOffer(neighbor, run.Stream, key)
		}
		if len(queue.getOffers()) > getWindow(run.Stream, neighbor.isOutbound) {
			return errors.New("announcements exceed the stream window")
		}
		gossip.markActive(now.Local)
	}
	return nil
}

func (gossip *Gossip) addOffer(now clock.Local, queue *offerQueue, position uint64, key message.Key, holder holderSet) {
	wanted, _ := gossip.findOrAddWant(now, key)
	wanted.holders |= holder
	gossip.recordAnnouncedLoad(now, wanted)
	queue.addOffer(position, wanted)
}

func (gossip *Gossip) findOrAddWant(now clock.Local, key message.Key) (wanted *want, isAdded bool) {
	if wanted = gossip.wants[key]; wanted != nil {
		return wanted, false
	}
	wanted = &want{key: key, changedAt: now}
	wanted.holders, wanted.wasRefused = gossip.refusedHolders.Get(key)
	if gossip.Inbox.HasOrphan(key) {
		wanted.state, gossip.hasHeldWants = wantHeld, true
	}
	wanted.isCounted = wanted.wasRefused || wanted.state == wantHeld
	gossip.wants[key] = wanted
	return wanted, true
}

func (queue *offerQueue) addOffer(position uint64, wanted *want) {
	wanted.offerCount++
	queue.offers = append(queue.offers, offer{position, wanted})
}

// dropOffer forgets a want with its last offer.
func (gossip *Gossip) dropOffer(wanted *want) {
	if wanted == nil {
		return
	}
	if wanted.offerCount--; wanted.offerCount == 0 && wanted.state != wantDone {
		gossip.finishWant(wanted)
	}
}

// removeOffer settles neighbor's offer of a want without the message.
func (gossip *Gossip) removeOffer(neighbor *link, queue wire.Stream, wanted *want) {
	offers := neighbor.receiver.queues[queue].getOffers()
	if index := slices.IndexFunc(offers, func(queued offer) bool { return queued.want == wanted }); index >= 0 {
		offers[index].want = nil
		neighbor.recordDroppedOffer(queue)
		gossip.dropOffer(wanted)
	}
}

func (gossip *Gossip) finishWant(wanted *want) {
	// After an error, only the record of the message's holders is lost.
	position, isLogged, _ := gossip.Log.Find(wanted.key)
	gossip.finishWantAt(wanted, position, isLogged)
}

func (gossip *Gossip) finishWantAt(wanted *want, position inbox.Position, isLogged bool) {
	wanted.state, wanted.requestedFrom = wantDone, nil
	wanted.position, wanted.isLogged = position, isLogged
	gossip.keepHolders(wanted)
	delete(gossip.wants, wanted.key)
}

// settleOffers removes the leading offers that need nothing more, and applies the
// marks that this reaches. An orphan settles an offer of the orphan stream only:
// acknowledging a log entry promises that it has been delivered here too, and
// so do a review and a comparison.
func (gossip *Gossip) settleOffers(neighbor *link) {
	r := &neighbor.receiver
	for index := range r.queues {
		queue, isLogStream := &r.queues[index], index == int(wire.StreamLive) || index == int(wire.StreamHistory)
		if isLogStream {
			neighbor.announcer.markLoggedOffers(queue)
		}
		for ; queue.head < len(queue.offers); queue.head++ {
			wanted := queue.offers[queue.head].want
			if wanted != nil && wanted.state != wantDone &&
				(isLogStream || index == int(comparisonQueue) || wanted.isVouched && index == int(repairQueue) || wanted.state != wantHeld) {
				break
			}
			if wanted != nil && wanted.isExpired {
				gossip.declineExpired(neighbor, wire.Stream(index), queue.offers[queue.head].position, wanted.key.Hour)
			}
			gossip.dropOffer(wanted)
		}
		if queue.head > 0 && 2*queue.head >= len(queue.offers) {
			queue.offers = slices.Delete(queue.offers, 0, queue.head)
			if cap(queue.offers) > streamWindow/4 && len(queue.offers) < cap(queue.offers)/4 {
				queue.offers = append([]offer(nil), queue.offers...) // free the memory of a past backlog
			}
			queue.head, queue.scanIndex = 0, max(queue.scanIndex-queue.head, 0)
		}
	}
	history, live, reachedCount := r.queues[wire.StreamHistory].getSettled(), r.queues[wire.StreamLive].getSettled(), 0
	for ; reachedCount < len(r.marks) && r.marks[reachedCount].history <= history && r.marks[reachedCount].live <= live; reachedCount++ {
		if r.completeUntil = r.marks[reachedCount].until; r.marks[reachedCount].isPeerCaughtUp {
			r.vouchedUntil = r.completeUntil
		}
	}
	r.marks = slices.Delete(r.marks, 0, reachedCount)
}

// getDurableSettled returns the link's acknowledgements. They wait for the sync,
// so that evidence of spread survives a power loss of the whole network.
func (gossip *Gossip) getDurableSettled(neighbor *link) [wire.StreamCount]uint64 {
	gossip.settleOffers(neighbor)
	r, syncedEnd := &neighbor.receiver, gossip.Log.SyncedEnd()
	if syncedEnd >= r.unsyncedEnd {
		r.durable, r.unsyncedEnd = r.unsynced, gossip.Log.End()
		for stream := range r.unsynced {
			r.unsynced[stream] = r.queues[stream].getSettled()
		}
	}
	if syncedEnd >= r.unsyncedEnd {
		r.durable = r.unsynced
	}
	return r.durable
}

// reviewOffers follows what has become of held orphans, and makes every queue
// eligible for requests again.
func (gossip *Gossip) reviewOffers(now clock.Instant) {
	clear(gossip.tracedKeys)
	hasHeldWants := gossip.hasHeldWants
	gossip.hasHeldWants = false
	// History comes first, because its repairs unblock the live stream too.
	for _, index := range [...]wire.Stream{wire.StreamHistory, wire.StreamLive, wire.StreamOrphan, repairQueue, comparisonQueue, channelQueue} {
		for _, neighbor := range gossip.links {
			queue := &neighbor.receiver.queues[index]
			queue.scanIndex = queue.head
			queue.scannedOrphanCount = 0
			if !hasHeldWants {
				continue
			}
			for _, queued := range queue.getOffers() {
				if queued.want != nil && queued.want.state == wantHeld {
					gossip.hasHeldWants = true
					gossip.reviewHeld(now, neighbor, queued.want, index)
				}
			}
		}
	}
	for _, neighbor := range gossip.links {
		gossip.postponeOrphans(now.Local, neighbor)
		gossip.declineBlockedQueues(now, neighbor)
		gossip.settleOffers(neighbor)
	}
	gossip.updatePostponedTags(now.Local)
	for _, neighbor := range gossip.links {
		gossip.sendPostponedTags(neighbor)
	}
}

func (gossip *Gossip) reviewHeld(now clock.Instant, neighbor *link, wanted *want, queue wire.Stream) {
	if gossip.Inbox.HasOrphan(wanted.key) {
		switch heldDuration := now.Local.Sub(wanted.changedAt); {
		case queue == wire.StreamOrphan || heldDuration <= repairDelay:
		case heldDuration > repairDelay+repairTimeout && gossip.Limiter.IsStrict(now.Local) && !gossip.isExemptFromToken(wanted):
			// Its predecessor may be one that this node refuses, which must not stall the link.
			gossip.refuseOffer(now.Local, neighbor, queue, wanted)
		default:
			gossip.startRepair(now.Local, wanted.key, neighbor, wanted.holders)
		}
	} else if position, isLogged, err := gossip.Log.Find(wanted.key); isLogged {
		gossip.finishWantAt(wanted, position, true)
	} else if err == nil {
		wanted.state = wantMissing // evicted
	}
}
