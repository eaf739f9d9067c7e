package gossip

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// want is the state of one missing message's download, which all links share.
type want struct {
	short message.ShortID
	// referenceCount counts its queued offers and open requests.
	referenceCount int
	// holderBits has the link.holderBit of each link that has offered it.
	holderBits uint64
	// requestedFrom is nil unless a request is open and has not timed out.
	requestedFrom *link
	// changedAt is when it was created, or last lost its request. The other two are 0 before the first request.
	changedAt, firstRequestAt, hedgeAt clock.Local
	failures                           []supplyFailure
	// isPushed: all of its offers say so.
	isPushed bool
	isDone   bool
}

// supplyFailure is the last time at which a peer was asked for a want and did not supply it.
type supplyFailure struct {
	peer     roster.Index
	failedAt clock.Local
}

func (gossip *Gossip) getWant(now clock.Local, short message.ShortID) *want {
	wanted := gossip.wants[short]
	if wanted == nil {
		wanted = &want{short: short, changedAt: now}
		gossip.wants[short] = wanted
	}
	return wanted
}

// releaseWant drops a reference. A want with failures stays until expireRequests removes it.
func (gossip *Gossip) releaseWant(wanted *want) {
	if wanted.referenceCount--; wanted.referenceCount == 0 && len(wanted.failures) == 0 {
		gossip.finishWant(wanted)
	}
}

func (gossip *Gossip) finishWant(wanted *want) {
	if !wanted.isDone {
		wanted.isDone = true
		delete(gossip.wants, wanted.short)
	}
}

// mayRequest reports whether it is neighbor's turn to be asked for a want. isIdle says that the link
// had no open request. None is idle while the downlink is full, when duplicates would do harm.
func (gossip *Gossip) mayRequest(now clock.Local, neighbor *link, wanted *want, isIdle bool) bool {
	if wanted.requestedFrom != nil {
		// Colluders could otherwise hold a message in turns, each for a timeout that they have stretched.
		return isIdle && neighbor.isOutbound && wanted.requestedFrom != neighbor && (now >= wanted.hedgeAt || gossip.isRepairOverdue(now, neighbor, wanted))
	}
	lastResortAge := 2 * gossip.getRequestTimeout()
	isDoubtful := now < neighbor.puller.penaltyUntil || !neighbor.isOutbound && !neighbor.puller.hasSupplied && len(wanted.failures) > 0
	return (!isDoubtful || now.Sub(wanted.changedAt) >= lastResortAge) && !wanted.isBarred(neighbor.peer, now.Add(-lastResortAge))
}

// isRepairOverdue reports whether neighbor would long have supplied a message that the pushes have omitted. All such links are then asked,
// after a time that no other neighbor can extend. A sender that gets its own message late retries it, and whoever has
// delayed it there learns the sender (journal/causes-of-retries.md).
func (gossip *Gossip) isRepairOverdue(now clock.Local, neighbor *link, wanted *want) bool {
	return len(gossip.stripes) > 0 && gossip.takesPushes() && !gossip.isBacklogged && now >= neighbor.puller.penaltyUntil && neighbor.getLoad() < fullLoad &&
		now.Sub(wanted.firstRequestAt) >= minRepairTimeout+2*neighbor.minLatency+extensionFactor*gossip.slotExtension
}

func (wanted *want) recordRequest(now clock.Local, neighbor *link) {
	wanted.referenceCount++
	wanted.firstRequestAt = cmp.Or(wanted.firstRequestAt, now)
	wanted.hedgeAt = max(wanted.firstRequestAt.Add(maxRequestTimeout), now.Add(minRequestTimeout))
	wanted.requestedFrom = cmp.Or(wanted.requestedFrom, neighbor)
}

// recordFailure lets another link request a want that neighbor has not supplied.
func (wanted *want) recordFailure(now clock.Local, neighbor *link) {
	wanted.failures = slices.DeleteFunc(wanted.failures, func(failure supplyFailure) bool {
		return failure.peer == neighbor.peer || now.Sub(failure.failedAt) > wantLifetime
	})
	wanted.failures = append(wanted.failures, supplyFailure{neighbor.peer, now})
	if wanted.requestedFrom == neighbor {
		wanted.requestedFrom, wanted.changedAt = nil, now
	}
}

// isBarred reports whether peer has failed, and it or another one has done so after since. Peers
// that have not failed then have the first choice, however many others take turns in failing.
func (wanted *want) isBarred(peer roster.Index, since clock.Local) bool {
	index := slices.IndexFunc(wanted.failures, func(failure supplyFailure) bool { return failure.peer == peer })
	// Among those that have failed, the one that did so longest ago is first.
	return index >= 0 && wanted.failures[len(wanted.failures)-1].failedAt.Add(time.Duration(index)*sweepInterval) > since
}
