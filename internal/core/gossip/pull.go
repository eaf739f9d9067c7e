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

// puller is the requesting side of a link.
type puller struct {
	requests []request // unanswered, oldest first
	window   int
	// historyWindow bounds the open requests while history is added. minLatency is that of the fastest reply.
	historyWindow int
	minLatency    time.Duration
	hasSupplied   bool
	penalty       time.Duration
	penaltyUntil  clock.Local
}

type request struct {
	want       *want
	sentAt     clock.Local
	isTimedOut bool
}

// getRequestAge returns how long the oldest request has been open, or 0.
func (p *puller) getRequestAge(now clock.Local) time.Duration {
	if len(p.requests) == 0 {
		return 0
	}
	return now.Sub(p.requests[0].sentAt)
}

func (p *puller) isTimedOut() bool { return len(p.requests) > 0 && p.requests[0].isTimedOut }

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
	return gossip.countLinks(func(l *link) bool { return len(l.puller.requests) > 0 }) >= minDownloadLinkCount
}

// expireRequests lets other links request what is overdue, and forgets the wants that nothing refers to.
func (gossip *Gossip) expireRequests(now clock.Local) {
	timeout := gossip.getRequestTimeout()
	for _, neighbor := range gossip.links {
		p := &neighbor.puller
		if p.getRequestAge(now) <= timeout || p.requests[len(p.requests)-1].isTimedOut {
			continue
		}
		p.penalize(now)
		gossip.Counters[counter.RequestTimedOut] += uint64(len(p.requests))
		for index := range p.requests { // Bodies come in order, so the later ones wait too.
			p.requests[index].isTimedOut = true
			p.requests[index].want.recordFailure(now, neighbor)
		}
	}
	maps.DeleteFunc(gossip.wants, func(_ message.ShortID, wanted *want) bool {
		return wanted.referenceCount == 0 && now.Sub(wanted.changedAt) > wantLifetime
	})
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

// getRequestWindow limits a link's window so that all links together have no more requests open
// than the downlink has recently carried in requestHorizon.
func (gossip *Gossip) getRequestWindow(neighbor *link) int {
	if gossip.isSparedDirectory(neighbor.peer) {
		return min(neighbor.puller.window, directoryWindow)
	}
	freeCount, minWindow := minRequestBudget+int(gossip.recentBodyCount), initialInboundWindow
	if gossip.isBacklogged && gossip.recentBodyCount < slowBodyCount {
		freeCount, minWindow = slowRequestBudget+int(gossip.recentBodyCount/2), 1
	}
	for _, other := range gossip.links {
		if other != neighbor && !other.puller.isTimedOut() {
			freeCount -= len(other.puller.requests)
		}
	}
	return min(neighbor.puller.window, max(freeCount, minWindow))
}

// pull requests up to maxCount missing messages from neighbor, within its window, and returns their number.
func (gossip *Gossip) pull(now clock.Local, neighbor *link, maxCount int) int {
	p, hasListed := &neighbor.puller, gossip.isOnSameEpoch(neighbor) && gossip.Inbox.HasMissing()
	if len(neighbor.receiver.offers) == 0 && !hasListed || p.isTimedOut() || gossip.isDiskBehind() {
		return 0
	}
	previousCount := len(p.requests)
	window := min(gossip.getRequestWindow(neighbor), previousCount+maxCount)
	if hasListed { // Acceptance awaits these, so no backlog of offers may hold them up.
		gossip.pullListed(now, neighbor, inbox.PriorityUrgent, window)
	}
	gossip.pullOffers(now, neighbor, window)
	for priority := inbox.PriorityBacklog; hasListed && priority < inbox.PriorityCount; priority++ {
		gossip.pullListed(now, neighbor, priority, min(p.historyWindow, window-window/4)) // room for live traffic
	}
	return len(p.requests) - previousCount
}

// pullListed requests listed messages that neighbor holds, until window requests are open.
func (gossip *Gossip) pullListed(now clock.Local, neighbor *link, priority inbox.Priority, window int) {
	isIdle := len(neighbor.puller.requests) == 0
	for _, held := range neighbor.status.Held {
		scannedCount := 0
		for fingerprint := range gossip.Inbox.ListMissing(priority, held) {
			if scannedCount++; scannedCount > maxScannedCount || len(neighbor.puller.requests) >= window {
				break
			}
			if wanted := gossip.getWant(now, gossip.Inbox.GetKey(fingerprint).Short); gossip.mayRequest(now, neighbor, wanted, isIdle) {
				gossip.sendRequest(now, neighbor, wanted, wire.Request{Fingerprint: fingerprint})
			}
		}
	}
}

func (gossip *Gossip) sendRequest(now clock.Local, neighbor *link, wanted *want, sent wire.Request) {
	wanted.recordRequest(now, neighbor)
	neighbor.puller.requests = append(neighbor.puller.requests, request{want: wanted, sentAt: now})
	frame := gossip.getFrame(neighbor)
	frame.Requests = append(frame.Requests, sent)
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
		if body != nil && gossip.Inbox.GetKey(body.Fingerprint()).Short != p.requests[index].want.short {
			return errors.New("a body is not the requested message")
		}
	}
	for index, body := range bodies {
		gossip.receiveBody(now, neighbor, p.requests[index].want, body)
	}
	timeout, latency := gossip.getRequestTimeout(), p.getRequestAge(now.Local)
	if latency > timeout/2 {
		p.window = max(p.window/2, 1)
	} else if now.Local >= p.penaltyUntil {
		p.window = min(p.window+len(bodies), wire.MaxRequestCount)
	}
	// Bodies come in order, so history must not queue up ahead of new messages.
	if p.minLatency = min(p.minLatency, latency); latency > p.minLatency+maxHistoryDelay {
		p.historyWindow = max(p.historyWindow-(len(bodies)+1)/2, 1)
	} else {
		p.historyWindow = min(p.historyWindow+len(bodies), wire.MaxRequestCount)
	}
	// One slow neighbor must not stretch the timeout of all.
	gossip.replyLatency += (min(latency, timeout) - gossip.replyLatency) / 32
	p.requests = slices.Delete(p.requests, 0, len(bodies))
	return nil
}

// receiveBody passes the answer to one request, which may be nil, to the inbox.
func (gossip *Gossip) receiveBody(now clock.Instant, neighbor *link, wanted *want, body *message.Message) {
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

// addBody passes a body without an invalid token to the inbox, and finishes its want unless that refuses it.
func (gossip *Gossip) addBody(now clock.Instant, wanted *want, body *message.Message) inbox.Result {
	lastSerial := gossip.Inbox.GetLastSerial()
	result := gossip.Inbox.Add(now, body)
	switch result {
	case inbox.ResultAdded:
		for _, entry := range gossip.Inbox.ListEntries(lastSerial) {
			entry.HolderBits = wanted.holderBits
		}
	case inbox.ResultDuplicate:
		gossip.Counters.Increment(counter.MessageDuplicate)
	case inbox.ResultRefused:
		return result
	}
	gossip.finishWant(wanted)
	return result
}
