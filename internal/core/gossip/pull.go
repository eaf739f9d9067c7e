package gossip

import (
	"errors"
	"maps"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// maxScannedCount bounds the listed messages that one pull considers in one range.
const maxScannedCount = 1024

// puller is the side of a link that requests new messages.
type puller struct {
	requestQueue
	window       int
	hasSupplied  bool
	penalty      time.Duration
	penaltyUntil clock.Local
}

// requestQueue has unanswered requests, oldest first. The neighbor answers them in that order.
type requestQueue struct{ requests []request }

type request struct {
	want       *want
	sentAt     clock.Local
	isTimedOut bool
}

// getRequestAge returns how long the oldest request has been open, or 0.
func (queue *requestQueue) getRequestAge(now clock.Local) time.Duration {
	if len(queue.requests) == 0 {
		return 0
	}
	return now.Sub(queue.requests[0].sentAt)
}

func (queue *requestQueue) isTimedOut() bool {
	return len(queue.requests) > 0 && queue.requests[0].isTimedOut
}

// countAwaited returns the number of requests that are expected to be answered soon.
func (queue *requestQueue) countAwaited() int {
	if queue.isTimedOut() {
		return 0
	}
	return len(queue.requests)
}

func (neighbor *link) countRequests() int {
	return len(neighbor.puller.requests) + len(neighbor.history.requests)
}

// getAnsweredQueue returns the requests that the Bodies of frame answer.
func (neighbor *link) getAnsweredQueue(frame *wire.Frame) *requestQueue {
	if frame.IsHistory {
		return &neighbor.history.requestQueue
	}
	return &neighbor.puller.requestQueue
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
	return gossip.Inbox.Log.End()-gossip.Inbox.Log.SyncedEnd() >= maxUnsyncedCount
}

func (gossip *Gossip) isDownloading() bool {
	return gossip.countLinks(func(l *link) bool { return len(l.puller.requests)+l.history.countAwaited() > 0 }) >= minDownloadLinkCount
}

// expireRequests lets other links request what is overdue, and forgets the wants that nothing refers to.
func (gossip *Gossip) expireRequests(now clock.Local) {
	timeout := gossip.getRequestTimeout()
	for _, neighbor := range gossip.links {
		if gossip.expireQueue(now, neighbor, &neighbor.puller.requestQueue, timeout) {
			neighbor.puller.penalize(now)
		}
		if gossip.expireQueue(now, neighbor, &neighbor.history.requestQueue, timeout+historyExtraTimeout) {
			neighbor.history.window = 1
		}
	}
	maps.DeleteFunc(gossip.wants, func(_ message.ShortID, wanted *want) bool {
		return wanted.referenceCount == 0 && now.Sub(wanted.changedAt) > wantLifetime
	})
}

// expireQueue times out all requests once the oldest is overdue, because bodies come in order. It reports whether any was new to that.
func (gossip *Gossip) expireQueue(now clock.Local, neighbor *link, queue *requestQueue, timeout time.Duration) bool {
	if queue.getRequestAge(now) <= timeout || queue.requests[len(queue.requests)-1].isTimedOut {
		return false
	}
	gossip.Counters[counter.RequestTimedOut] += uint64(len(queue.requests))
	for index := range queue.requests {
		queue.requests[index].isTimedOut = true
		queue.requests[index].want.recordFailure(now, neighbor)
	}
	return true
}

// pullFromAll gives the links without a penalty the first choice, from a random one on.
func (gossip *Gossip) pullFromAll(now clock.Local) {
	gossip.recentBodyCount *= 1 - sweepInterval.Seconds()/requestHorizon.Seconds()
	links := gossip.listLinksFromRandom()
	for _, isPenalized := range [...]bool{false, true} {
		for neighbor := range links {
			if now < neighbor.puller.penaltyUntil == isPenalized {
				gossip.pull(now, neighbor, wire.MaxRequestCount)
			}
		}
	}
}

// getRequestWindows limits a link's windows so that all links together have no more requests open
// than the downlink has recently carried in requestHorizon. History leaves a quarter of that to new messages.
func (gossip *Gossip) getRequestWindows(neighbor *link) (window, historyWindow int) {
	totalCount, minWindow := minRequestBudget+int(gossip.recentBodyCount), initialInboundWindow
	if gossip.isBacklogged && gossip.recentBodyCount < slowBodyCount {
		totalCount, minWindow = slowRequestBudget+int(gossip.recentBodyCount/2), 1
	}
	freeCount := totalCount
	for _, other := range gossip.links {
		freeCount -= other.puller.countAwaited() + other.history.countAwaited()
	}
	p, h := &neighbor.puller, &neighbor.history
	window = min(p.window, max(len(p.requests)+freeCount, minWindow))
	historyWindow = min(h.window, max(len(h.requests)+freeCount-totalCount/4, 1-len(p.requests)))
	if gossip.isSparedDirectory(neighbor.peer) {
		return min(window, directoryWindow), min(historyWindow, directoryWindow)
	}
	return window, historyWindow
}

// pull requests up to maxCount missing messages of each kind from neighbor, within its windows, and returns their number.
func (gossip *Gossip) pull(now clock.Local, neighbor *link, maxCount int) int {
	p, hasListed := &neighbor.puller, gossip.isOnSameEpoch(neighbor) && gossip.Inbox.HasMissing()
	if len(neighbor.receiver.offers) == 0 && !hasListed || p.isTimedOut() || gossip.isDiskBehind() {
		return 0
	}
	previousCount := neighbor.countRequests()
	window, _ := gossip.getRequestWindows(neighbor)
	if window = min(window, len(p.requests)+maxCount); hasListed { // Acceptance awaits these, so no backlog of offers may hold them up.
		gossip.pullListed(now, neighbor, inbox.PriorityUrgent, window)
	}
	if gossip.pullOffers(now, neighbor, window); hasListed {
		gossip.pullHistory(now, neighbor, maxCount)
	}
	return neighbor.countRequests() - previousCount
}

// pullListed requests listed messages that neighbor holds, until window requests of their kind are open.
func (gossip *Gossip) pullListed(now clock.Local, neighbor *link, priority inbox.Priority, window int) {
	queue, isIdle, isHistory := &neighbor.puller.requestQueue, neighbor.countRequests() == 0, priority != inbox.PriorityUrgent
	if isHistory {
		queue = &neighbor.history.requestQueue
	}
	for _, held := range neighbor.status.Held {
		scannedCount := 0
		for fingerprint := range gossip.Inbox.ListMissing(priority, held) {
			if scannedCount++; scannedCount > maxScannedCount || len(queue.requests) >= window {
				break
			}
			if wanted := gossip.getWant(now, gossip.Inbox.GetKey(fingerprint).Short); gossip.mayRequest(now, neighbor, wanted, isIdle) {
				gossip.sendRequest(now, neighbor, queue, wanted, wire.Request{Fingerprint: fingerprint, IsHistory: isHistory})
			}
		}
	}
}

func (gossip *Gossip) sendRequest(now clock.Local, neighbor *link, queue *requestQueue, wanted *want, sent wire.Request) {
	wanted.recordRequest(now, neighbor)
	queue.requests = append(queue.requests, request{want: wanted, sentAt: now})
	frame := gossip.getFrame(neighbor)
	frame.Requests = append(frame.Requests, sent)
}

func (gossip *Gossip) handleBodies(now clock.Instant, neighbor *link, frame *wire.Frame) error {
	queue, bodies := neighbor.getAnsweredQueue(frame), frame.Bodies
	if len(bodies) == 0 {
		return nil
	}
	if len(bodies) > len(queue.requests) {
		return errors.New("more bodies than requests")
	}
	for index, body := range bodies {
		if body != nil && gossip.Inbox.GetKey(body.Fingerprint()).Short != queue.requests[index].want.short {
			return errors.New("a body is not the requested message")
		}
	}
	for index, body := range bodies {
		gossip.receiveBody(now, neighbor, queue.requests[index].want, body, frame.IsHistory)
	}
	latency := queue.getRequestAge(now.Local)
	queue.requests, neighbor.minLatency = slices.Delete(queue.requests, 0, len(bodies)), min(neighbor.minLatency, latency)
	if frame.IsHistory {
		neighbor.adjustHistoryWindow(latency, len(bodies))
		return nil
	}
	p, timeout := &neighbor.puller, gossip.getRequestTimeout()
	if latency > timeout/2 {
		p.window = max(p.window/2, 1)
	} else if now.Local >= p.penaltyUntil {
		p.window = min(p.window+len(bodies), wire.MaxRequestCount)
	}
	// One slow neighbor must not stretch the timeout of all.
	gossip.replyLatency += (min(latency, timeout) - gossip.replyLatency) / 32
	return nil
}

// receiveBody passes the answer to one request, which may be nil, to the inbox.
func (gossip *Gossip) receiveBody(now clock.Instant, neighbor *link, wanted *want, body *message.Message, isHistory bool) {
	defer gossip.releaseWant(wanted)
	if body == nil {
		wanted.recordFailure(now.Local, neighbor)
		neighbor.puller.penalize(now.Local)
		return
	}
	verified := gossip.Verifier.RemoveInvalidToken(body)
	switch gossip.addBody(now, wanted, verified) {
	case inbox.ResultAdded:
		neighbor.work.idleFrameCount = 0
		if !isHistory && len(gossip.stripes) > 0 && gossip.takesPushes() {
			gossip.recordPull(now.Local, gossip.getStripeIndex(body))
			gossip.scheduleSync(now.Local, now.Local)
		}
	case inbox.ResultDuplicate:
	case inbox.ResultRefused:
		wanted.recordFailure(now.Local, neighbor)
		if verified != body {
			gossip.Counters.Increment(counter.TokenInvalid)
			neighbor.puller.penalize(now.Local)
		}
	}
	neighbor.puller.hasSupplied = true
	gossip.recentBodyCount++
}

// addBody passes a body without an invalid token to the inbox, and finishes its want, which may be nil, unless that refuses it.
func (gossip *Gossip) addBody(now clock.Instant, wanted *want, body *message.Message) inbox.Result {
	lastSerial := gossip.Inbox.GetLastSerial()
	result := gossip.Inbox.Add(now, body)
	if result == inbox.ResultDuplicate {
		gossip.Counters.Increment(counter.MessageDuplicate)
	}
	if wanted == nil || result == inbox.ResultRefused {
		return result
	}
	for _, entry := range gossip.Inbox.ListEntries(lastSerial) {
		if entry.HolderBits = wanted.holderBits; wanted.isPushed && !gossip.isRepairing(now.Local) {
			entry.ReleasedAt = now.Local.Add(-gossip.deadline) // Its offers are due, and may be deferred like those of its stripe.
		}
	}
	gossip.finishWant(wanted)
	return result
}
