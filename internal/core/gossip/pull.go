package gossip

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// puller is the requesting side of a link.
type puller struct {
	requests     []request // unanswered, oldest first
	window       int
	hasSupplied  bool
	penalty      time.Duration
	penaltyUntil clock.Local
	// invalidTokenCount is the level of a leaky bucket of bodies without a valid token.
	invalidTokenCount float64
	// orderingDeadline ends the waits of awaitEarlierHistory. It is 0 before the first.
	orderingDeadline clock.Local
}

type request struct {
	want            *want
	sentAt          clock.Local
	queue           wire.Stream
	isTimedOut      bool
	isTokenRequired bool
}

// supplyFailure is the last time at which a peer withdrew its offer of a want, or lost its link.
type supplyFailure struct {
	peer     roster.Index
	failedAt clock.Local
}

func (wanted *want) recordFailure(now clock.Local, peer roster.Index) {
	wanted.failures = slices.DeleteFunc(wanted.failures, func(failure supplyFailure) bool { return failure.peer == peer })
	wanted.failures = append(wanted.failures, supplyFailure{peer, now})
}

// isBarred reports whether peer has failed, and it or another one has done so after since. Peers
// that have not failed then have the first choice, however many others take turns in failing.
func (wanted *want) isBarred(peer roster.Index, since clock.Local) bool {
	index := slices.IndexFunc(wanted.failures, func(failure supplyFailure) bool { return failure.peer == peer })
	// Among those that have failed, the one that did so longest ago is first.
	return index >= 0 && wanted.failures[len(wanted.failures)-1].failedAt.Add(time.Duration(index)*sweepInterval) > since
}

// abandonRequest lets another link request a want that neighbor has not supplied.
func (wanted *want) abandonRequest(neighbor *link) {
	if wanted.state == wantRequested && wanted.requestedFrom == neighbor {
		wanted.state, wanted.requestedFrom, wanted.hasTimedOut = wantMissing, nil, true
	}
}

// isHedgeDue reports whether neighbor should request a want that another link has not supplied yet. Colluders
// could otherwise hold it in turns, each for a timeout that they have stretched.
func (wanted *want) isHedgeDue(now clock.Local, neighbor *link) bool {
	return wanted.state == wantRequested && now >= wanted.hedgeAt && neighbor.getHolderBit()&^wanted.hedgedLinks != 0
}

// recordRequest notes that neighbor has been asked for the message.
func (wanted *want) recordRequest(now clock.Local, neighbor *link) {
	if wanted.state == wantRequested {
		wanted.hedgeAt, wanted.hedgedLinks = now.Add(minRequestTimeout), wanted.hedgedLinks|neighbor.getHolderBit()
		return
	}
	wanted.state, wanted.requestedFrom, wanted.hedgeAt = wantRequested, neighbor, cmp.Or(wanted.hedgeAt, now.Add(maxRequestTimeout))
}

func (p *puller) penalize(now clock.Local) {
	if now.Sub(p.penaltyUntil) > maxPenalty {
		p.penalty = 0
	}
	if now >= p.penaltyUntil {
		p.penalty = min(max(2*p.penalty, minPenalty), maxPenalty)
		p.penaltyUntil = now.Add(p.penalty)
	}
	p.window = max(p.window/2, 1)
}

func (gossip *Gossip) getRequestTimeout() time.Duration {
	return min(max(requestTimeoutFactor*gossip.replyLatency, minRequestTimeout), maxRequestTimeout)
}

func (gossip *Gossip) isDiskBehind() bool {
	return gossip.Log.End()-gossip.Log.SyncedEnd() >= maxUnsyncedCount
}

func (gossip *Gossip) isDownloading() bool {
	return gossip.countLinks(func(l *link) bool { return len(l.puller.requests) > 0 }) >= minCurrentLinkCount
}

// pullFromAll gives the links without a penalty the first choice.
func (gossip *Gossip) pullFromAll(now clock.Local) {
	gossip.recentBodyCount *= 1 - sweepInterval.Seconds()/requestHorizon.Seconds()
	for _, isPenalized := range [...]bool{false, true} {
		for _, neighbor := range gossip.links {
			if now < neighbor.puller.penaltyUntil == isPenalized {
				gossip.pull(now, neighbor)
			}
		}
	}
}

// getRequestWindow limits a link's window so that all links together have no more requests open
// than the downlink has recently carried in requestHorizon.
func (gossip *Gossip) getRequestWindow(neighbor *link) int {
	freeCount, minWindow := minRequestBudget+int(gossip.recentBodyCount), initialInboundWindow
	if gossip.IsBacklogged() && gossip.recentBodyCount < slowBodyCount {
		freeCount, minWindow = slowRequestBudget+int(gossip.recentBodyCount/2), 1
	}
	for _, other := range gossip.links {
		if requests := other.puller.requests; other != neighbor && len(requests) > 0 && !requests[0].isTimedOut {
			freeCount -= len(requests)
		}
	}
	return min(neighbor.puller.window, max(freeCount, minWindow))
}

// pull requests missing messages that neighbor has offered, up to its window.
func (gossip *Gossip) pull(now clock.Local, neighbor *link) {
	p := &neighbor.puller
	if len(p.requests) > 0 && p.requests[0].isTimedOut || gossip.isDiskBehind() || gossip.Inbox.IsAppendTimeUnknown(gossip.getNetworkTime(now)) {
		return
	}
	// A doubtful link gets a message only after the others have had their turn.
	isPenalized, isUntested := now < p.penaltyUntil, !neighbor.isOutbound && !p.hasSupplied
	lastResortAge, isStrict := 2*gossip.getRequestTimeout(), gossip.Limiter.IsStrict(now)
	isIdle := len(p.requests) == 0 // no link is while the downlink is full, when duplicates would do harm
	fullWindow, isHistoryFirst := 0, gossip.isHistoryEnding(now, neighbor)
	for _, index := range [...]wire.Stream{repairQueue, wire.StreamLive, wire.StreamOrphan, channelQueue, wire.StreamHistory, comparisonQueue} {
		queue := &neighbor.receiver.queues[index]
		if max(queue.scanIndex, queue.head) == len(queue.offers) || isHistoryFirst && index < wire.StreamHistory {
			continue
		}
		if fullWindow == 0 {
			fullWindow = gossip.getRequestWindow(neighbor)
		}
		window, stream, isBulk := fullWindow, min(index, wire.StreamHistory), index == wire.StreamHistory || index >= comparisonQueue
		if isBulk {
			window -= window / 4 // room for live traffic
		}
		isInLogOrder := isBulk || index == wire.StreamLive && gossip.hasLostPostponedBody && !neighbor.receiver.hasUnsettledHistory()
		needsToken := isStrict || index == comparisonQueue && now < gossip.floodCooldownAt
		for queue.scanIndex = max(queue.scanIndex, queue.head); queue.scanIndex < len(queue.offers) && len(p.requests) < window; queue.scanIndex++ {
			queued := queue.offers[queue.scanIndex]
			wanted := queued.want
			// The requested ones may all become orphans, and displace the bodies of those before them.
			if isInLogOrder && wanted != nil && (wanted.state == wantHeld || wanted.state == wantRequested && gossip.hasLostPostponedBody) {
				if queue.scannedOrphanCount >= maxHistoryOrphanCount {
					break
				}
				queue.scannedOrphanCount++
			}
			if wanted == nil || wanted.state != wantMissing && (!isIdle || !wanted.isHedgeDue(now, neighbor)) ||
				now < wanted.changedAt || wanted.isBarred(neighbor.peer, now.Add(-lastResortAge)) ||
				(isPenalized || isUntested && wanted.hasTimedOut) && now.Sub(wanted.changedAt) < lastResortAge {
				continue
			}
			if index == wire.StreamHistory && neighbor.awaitEarlierHistory(now) {
				break
			}
			isTokenRequired := needsToken && !gossip.isExemptFromToken(wanted)
			if isTokenRequired && p.invalidTokenCount > maxInvalidTokenCount {
				gossip.Counters.Increment(counter.OfferRefused)
				gossip.refuseOffer(now, neighbor, index, wanted)
				continue
			}
			if index == comparisonQueue && !needsToken && !gossip.admitRecovery(now, neighbor, wanted) {
				break
			}
			wanted.recordRequest(now, neighbor)
			p.requests = append(p.requests, request{want: wanted, sentAt: now, queue: index, isTokenRequired: isTokenRequired})
			frame := gossip.getFrame(neighbor)
			frame.Requests = append(frame.Requests, wire.Request{Stream: stream, Position: queued.position, IsTokenRequired: isTokenRequired})
		}
	}
}

// expireRequests offers overdue requests to other links. They stay in the slow
// link's window until it answers them.
func (gossip *Gossip) expireRequests(now clock.Local) {
	timeout := gossip.getRequestTimeout()
	for _, neighbor := range gossip.links {
		for index := range neighbor.puller.requests {
			if sent := &neighbor.puller.requests[index]; !sent.isTimedOut && now.Sub(sent.sentAt) > timeout {
				sent.isTimedOut = true
				sent.want.abandonRequest(neighbor)
				neighbor.puller.penalize(now)
				gossip.Counters.Increment(counter.RequestTimedOut)
			}
		}
	}
}

func (gossip *Gossip) handleBodies(now clock.Instant, neighbor *link, bodies []*message.Message) error {
	p := &neighbor.puller
	if len(bodies) == 0 {
		return nil
	}
	if len(bodies) > len(p.requests) {
		return errors.New("more bodies than requests")
	}
	for index, body := range bodies {
		sent := p.requests[index]
		if body == nil && sent.isTokenRequired {
			gossip.Counters.Increment(counter.OfferRefused)
			gossip.refuseOffer(now.Local, neighbor, sent.queue, sent.want)
			continue
		}
		if body == nil {
			gossip.withdrawOffer(now.Local, neighbor, sent)
			continue
		}
		if key := gossip.Inbox.GetKey(body.Fingerprint()); key.Short == sent.want.key.Short && key != sent.want.key &&
			sent.queue == repairQueue && body.IsRenewable() {
			// A query is answered with any version. Other links may still offer the one that was asked for.
			sent.want.abandonRequest(neighbor)
			gossip.removeOffer(neighbor, sent.queue, sent.want)
		} else if key != sent.want.key {
			return errors.New("a body is not the announced message")
		}
		if body = gossip.Verifier.RemoveInvalidToken(body); sent.isTokenRequired && !body.HasToken() && !gossip.isExemptFromToken(sent.want) {
			gossip.Counters.Increment(counter.TokenInvalid)
			p.invalidTokenCount++
			gossip.refuseOffer(now.Local, neighbor, sent.queue, sent.want)
			continue
		}
		if sent.queue == wire.StreamHistory {
			gossip.prolongPostponement(now.Local, body)
		}
		isLive := sent.queue == wire.StreamLive || sent.queue == wire.StreamOrphan
		if result := gossip.receive(now, body, isLive); result == inbox.ResultDuplicate {
			gossip.Counters.Increment(counter.MessageDuplicate)
		} else if result == inbox.ResultDelivered && sent.want.isVouched {
			gossip.recordRecovery(now.Local)
		} else if result == inbox.ResultDelivered && sent.queue == comparisonQueue {
			gossip.Counters.Increment(counter.MessageRecovered)
		} else if result == inbox.ResultDelivered && (!isLive || neighbor.receiver.hasUnsettledHistory()) {
			// A long history waits behind the live stream, which then starts with its recent part.
			neighbor.receiver.historyBodyAt = now.Local
		} else if result == inbox.ResultOrphaned {
			gossip.queryAncestors(neighbor, sent.queue, body)
		}
		p.hasSupplied = true
		gossip.recentBodyCount++
	}
	timeout, latency := gossip.getRequestTimeout(), now.Local.Sub(p.requests[0].sentAt)
	if latency > timeout/2 {
		p.window = max(p.window/2, 1)
	} else if now.Local >= p.penaltyUntil {
		p.window = min(p.window+len(bodies), wire.MaxRequestCount)
	}
	// One slow neighbor must not stretch the timeout of all.
	gossip.replyLatency += (min(latency, timeout) - gossip.replyLatency) / 32
	p.requests = slices.Delete(p.requests, 0, len(bodies))
	return nil
}

// withdrawOffer cancels the offer of a message that neighbor no longer has.
func (gossip *Gossip) withdrawOffer(now clock.Local, neighbor *link, sent request) {
	sent.want.recordFailure(now, neighbor.peer)
	sent.want.abandonRequest(neighbor)
	neighbor.puller.penalize(now)
	gossip.removeOffer(neighbor, sent.queue, sent.want)
}

// evictOrphanFor removes an orphan that fewer neighbors have delivered, so that one link cannot occupy the whole set.
func (gossip *Gossip) evictOrphanFor(deferred *want) bool {
	holderCount := deferred.holders.count()
	return holderCount >= gossip.getCorroborationCount() && gossip.Inbox.EvictOrphan(func(key message.Key) bool {
		other := gossip.wants[key]
		return other == nil || 2*other.holders.count() <= holderCount
	})
}

// receive passes a message to the inbox and updates its want.
func (gossip *Gossip) receive(now clock.Instant, received *message.Message, isLive bool) inbox.Result {
	key, add := gossip.Inbox.GetKey(received.Fingerprint()), (*inbox.Inbox).Add
	wanted := gossip.wants[key]
	if wanted != nil && wanted.holders.count() >= gossip.dialer.getQuorum() {
		add = (*inbox.Inbox).AddVouched
	}
	gossip.markHistory(received, isLive)
	result := add(gossip.Inbox, now, received)
	if result == inbox.ResultDeferred && wanted != nil && gossip.evictOrphanFor(wanted) {
		result = add(gossip.Inbox, now, received)
	}
	if result == inbox.ResultDelivered || result == inbox.ResultOrphaned {
		gossip.markActive(now.Local)
		if isLive {
			gossip.RecordLiveMessage(received.ID())
		}
	}
	if result == inbox.ResultUndecided {
		gossip.readRetries.addUndecided(received, isLive)
	}
	if result != inbox.ResultDuplicate && result != inbox.ResultUndecided && (wanted == nil || !wanted.isCounted && !wanted.isVouched) {
		if gossip.recordLoad(now.Local); wanted != nil {
			wanted.isCounted = true
		}
	}
	if wanted == nil {
		return result
	}
	switch wanted.hedgeAt, wanted.hedgedLinks = 0, 0; {
	case result == inbox.ResultDeferred || result == inbox.ResultUndecided:
		wanted.state, wanted.requestedFrom, wanted.changedAt = wantMissing, nil, now.Local.Add(deferralDelay)
		if result == inbox.ResultDeferred {
			gossip.recordDeferral(now, wanted, received)
		}
	case result != inbox.ResultDelivered && gossip.Inbox.HasOrphan(key):
		wanted.state, wanted.requestedFrom, wanted.changedAt = wantHeld, nil, now.Local
		gossip.hasHeldWants = true
	default:
		wanted.isExpired = result == inbox.ResultRejected && gossip.Inbox.IsExpired(now.Network, key.Hour)
		gossip.finishWant(wanted)
	}
	return result
}
