package gossip

import (
	"errors"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// puller is the requesting side of a link.
type puller struct {
	requests          []request // unanswered, oldest first
	window            int
	hasSupplied       bool
	penalty           time.Duration
	penaltyUntil      clock.Local
	invalidTokenCount int
}

type request struct {
	want            *want
	sentAt          clock.Local
	queue           wire.Stream
	isTimedOut      bool
	isTokenRequired bool
}

// abandonRequest lets another link request a want that neighbor has not supplied.
func (wanted *want) abandonRequest(neighbor *link) {
	if wanted.state == wantRequested && wanted.requestedFrom == neighbor {
		wanted.state, wanted.requestedFrom, wanted.hasTimedOut = wantMissing, nil, true
	}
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

// pullFromAll gives the links without a penalty the first choice.
func (gossip *Gossip) pullFromAll(now clock.Local) {
	for _, isPenalized := range [...]bool{false, true} {
		for _, neighbor := range gossip.links {
			if now < neighbor.puller.penaltyUntil == isPenalized {
				gossip.pull(now, neighbor)
			}
		}
	}
}

// pull requests missing messages that neighbor has offered, up to its window.
func (gossip *Gossip) pull(now clock.Local, neighbor *link) {
	p := &neighbor.puller
	if len(p.requests) > 0 && p.requests[0].isTimedOut || gossip.isDiskBehind() {
		return
	}
	// A doubtful link gets a message only after the others have had their turn.
	isPenalized, isUntested := now < p.penaltyUntil, !neighbor.isOutbound && !p.hasSupplied
	lastResortAge, isStrict := 2*gossip.getRequestTimeout(), gossip.Limiter.IsStrict(now)
	for _, index := range [...]wire.Stream{repairQueue, wire.StreamLive, wire.StreamOrphan, wire.StreamHistory} {
		queue, window, stream := &neighbor.receiver.queues[index], p.window, index
		switch index {
		case repairQueue:
			stream = wire.StreamHistory
		case wire.StreamHistory:
			window -= window / 4 // room for live traffic
		}
		for queue.scanIndex = max(queue.scanIndex, queue.head); queue.scanIndex < len(queue.offers) && len(p.requests) < window; queue.scanIndex++ {
			queued := queue.offers[queue.scanIndex]
			wanted := queued.want
			if index == wire.StreamHistory && wanted != nil && wanted.state == wantHeld {
				if queue.scannedOrphanCount >= maxHistoryOrphanCount {
					break
				}
				queue.scannedOrphanCount++
			}
			if wanted == nil || wanted.state != wantMissing || now < wanted.changedAt ||
				(isPenalized || isUntested && wanted.hasTimedOut) && now.Sub(wanted.changedAt) < lastResortAge {
				continue
			}
			wanted.state, wanted.requestedFrom = wantRequested, neighbor
			isTokenRequired := isStrict && !gossip.isExemptFromToken(wanted)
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
		if gossip.Inbox.GetKey(body.Fingerprint()) != sent.want.key {
			return errors.New("a body is not the announced message")
		}
		if body = gossip.Verifier.RemoveInvalidToken(body); sent.isTokenRequired && !body.HasToken() && !gossip.isExemptFromToken(sent.want) {
			gossip.Counters.Increment(counter.TokenInvalid)
			if p.invalidTokenCount++; p.invalidTokenCount > maxInvalidTokenCount {
				return errors.New("too many bodies lack a valid token")
			}
			gossip.refuseOffer(now.Local, neighbor, sent.queue, sent.want)
			continue
		}
		isLive := sent.queue == wire.StreamLive || sent.queue == wire.StreamOrphan
		if result := gossip.receive(now, body, isLive); result == inbox.ResultDuplicate {
			gossip.Counters.Increment(counter.MessageDuplicate)
		} else if result == inbox.ResultDelivered && sent.want.isVouched {
			gossip.recordRecovery(now.Local)
		} else if result == inbox.ResultDelivered && (!isLive || neighbor.receiver.hasUnsettledHistory()) {
			// A long history waits behind the live stream, which then starts with its recent part.
			neighbor.receiver.historyBodyAt = now.Local
		} else if result == inbox.ResultOrphaned {
			gossip.queryAncestors(neighbor, sent.queue, body)
		}
		p.hasSupplied = true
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
	sent.want.abandonRequest(neighbor)
	neighbor.puller.penalize(now)
	gossip.removeOffer(neighbor, sent.queue, sent.want)
}

// receive passes a message to the inbox and updates its want.
func (gossip *Gossip) receive(now clock.Instant, received *message.Message, isLive bool) inbox.Result {
	result := gossip.Inbox.Add(now, received)
	if result == inbox.ResultDelivered || result == inbox.ResultOrphaned {
		gossip.markActive(now.Local)
		if isLive {
			gossip.RecordLiveMessage(received.ID())
		}
	}
	if result == inbox.ResultUndecided {
		gossip.readRetries.addUndecided(received, isLive)
	}
	key := gossip.Inbox.GetKey(received.Fingerprint())
	switch wanted := gossip.wants[key]; {
	case wanted == nil:
		if result != inbox.ResultDuplicate && result != inbox.ResultUndecided {
			gossip.recordLoad(now.Local) // no announcement has counted it
		}
	case result == inbox.ResultDeferred || result == inbox.ResultUndecided:
		wanted.state, wanted.requestedFrom, wanted.changedAt = wantMissing, nil, now.Local.Add(deferralDelay)
	case result != inbox.ResultDelivered && gossip.Inbox.HasOrphan(key):
		wanted.state, wanted.requestedFrom, wanted.changedAt = wantHeld, nil, now.Local
		gossip.hasHeldWants = true
	default:
		gossip.finishWant(wanted)
	}
	return result
}
