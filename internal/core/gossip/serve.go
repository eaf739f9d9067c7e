package gossip

import (
	"errors"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// serveTurnSize is the replies that one link gets before the next link's turn. Shorter turns would take more frames.
const serveTurnSize = 16

// History consists of accepted tips, and new ones have no deadline yet. So while those and control traffic take over
// saturatedLoad of the uplink, which admission soon ends, history gets one part in historyShareDivisor first.
const (
	saturatedLoad       = 0.7
	historyShareDivisor = 4
)

// An honest neighbor spreads its requests over its outbound links. Beyond
// liveShareFactor times an even share of what this node offers, which is a third
// with 8 links, and liveAllowanceRate bodies a second, its requests for offers wait, and those for listed messages
// rank as history. Up to wire.OfferWindow unused ones carry over, for a backlog.
const (
	liveShareFactor   = 8.0 / 3
	liveAllowanceRate = 4
)

// server is the answering side of a link.
type server struct {
	// requests are the unanswered ones for new messages, and history the others. Both are oldest first.
	requests, history []queuedRequest
	// liveAllowance is the bodies that the neighbor may get as uplink.ClassNewTips.
	liveAllowance float64
	// The neighbor has been sent listedCount bodies by fingerprint. It gets at most one for each position from
	// firstFloor on, so that one that only downloads costs a bounded number of copies.
	listedCount, firstFloor chain.Position
}

// queuedRequest is for entry or, if that is nil, for the listed message with fingerprint.
type queuedRequest struct {
	entry       *inbox.Entry
	fingerprint message.Fingerprint
}

func (s *server) addLiveAllowance(count float64) {
	s.liveAllowance = min(s.liveAllowance+count, wire.OfferWindow)
}

// renewAllowances runs once per sweep.
func (gossip *Gossip) renewAllowances(now clock.Local) {
	for _, neighbor := range gossip.links {
		neighbor.server.addLiveAllowance(liveAllowanceRate * sweepInterval.Seconds())
		neighbor.work = workMeter{}
	}
	gossip.scheduleServe(now)
}

func (gossip *Gossip) handleRequests(now clock.Local, neighbor *link, requests []wire.Request) error {
	s, a := &neighbor.server, &neighbor.announcer
	for _, requested := range requests {
		queue, queued := &s.requests, queuedRequest{fingerprint: requested.Fingerprint}
		if requested.IsForOffer() {
			index := requested.OfferNumber - a.settledCount
			if index >= uint64(len(a.unsettled)) || a.unsettled[index] == nil {
				return errors.New("a request names no open offer")
			}
			queued.entry, a.unsettled[index] = a.unsettled[index], nil
		} else if requested.IsHistory {
			queue = &s.history
		}
		if *queue = append(*queue, queued); len(*queue) > wire.MaxRequestCount {
			return errors.New("requests exceed the window")
		}
		gossip.scheduleServe(now)
	}
	return nil
}

// scheduleServe makes the first Flush from at on serve the waiting replies.
// It awaits a short queue in the uplink, so that one frame has many replies.
func (gossip *Gossip) scheduleServe(at clock.Local) {
	gossip.nextServeAt = min(gossip.nextServeAt, max(at, gossip.Uplink.GetRefillTime()))
}

// serveWaiting is the only place in which traffic waits for the uplink. Within a class, the links take turns.
// A lower class gets only what the higher one leaves.
func (gossip *Gossip) serveWaiting(now clock.Local) {
	if now < gossip.nextServeAt {
		return
	}
	gossip.nextServeAt = clock.Never
	if gossip.loads.urgent > saturatedLoad && now >= gossip.historyDueAt {
		gossip.serveClass(now, gossip.serveOld)
		gossip.historyDueAt = now.Add(historyShareDivisor * gossip.Uplink.GetQueueDelay(now))
	}
	gossip.serveReleases(now)
	if gossip.areRequestsFirst = !gossip.areRequestsFirst; gossip.areRequestsFirst {
		gossip.serveClass(now, gossip.serveNew)
	}
	if len(gossip.releases) > 0 || gossip.servePushes(now) {
		gossip.scheduleServe(now)
		return
	}
	gossip.serveClass(now, gossip.serveNew)
	gossip.serveClass(now, gossip.serveOld)
	if !gossip.Uplink.HasSpare(now) && slices.ContainsFunc(gossip.links, (*link).awaitsUplink) {
		gossip.scheduleServe(now)
	}
}

func (gossip *Gossip) serveClass(now clock.Local, serveOne func(clock.Local, *link) bool) {
	gossip.takeTurns(func(neighbor *link) bool {
		count := 0
		for count < serveTurnSize && gossip.Uplink.HasSpare(now) && neighbor.awaitsUplink() && serveOne(now, neighbor) {
			count++
		}
		return count > 0
	})
}

func (neighbor *link) awaitsUplink() bool {
	hasBodies := len(neighbor.server.requests)+len(neighbor.server.history) > 0
	return !neighbor.isBlocked && (hasBodies || neighbor.lists.unanswered != nil || neighbor.roster.request != nil)
}

// serveNew sends one reply of uplink.ClassNewTips, and reports whether there was one.
func (gossip *Gossip) serveNew(now clock.Local, neighbor *link) bool {
	s := &neighbor.server
	if gossip.serveRoster(now, neighbor) {
		return true
	}
	return s.liveAllowance >= 1 && gossip.serveBody(now, neighbor, &s.requests, uplink.ClassNewTips)
}

// serveOld sends one reply of uplink.ClassHistory, and reports whether there was one.
func (gossip *Gossip) serveOld(now clock.Local, neighbor *link) bool {
	s := &neighbor.server
	return len(s.requests) > 0 && s.requests[0].entry == nil && gossip.serveBody(now, neighbor, &s.requests, uplink.ClassHistory) ||
		gossip.serveLists(now, neighbor) || gossip.serveBody(now, neighbor, &s.history, uplink.ClassHistory)
}

// serveBody answers the first request of queue, unless that must wait for the next sweep or for the disk.
func (gossip *Gossip) serveBody(now clock.Local, neighbor *link, queue *[]queuedRequest, class uplink.Class) bool {
	if len(*queue) == 0 || gossip.isRosterOutdated || gossip.mayServeRevokedMember(neighbor) {
		return false
	}
	s, next := &neighbor.server, (*queue)[0]
	if next.entry == nil && neighbor.work.missCount >= maxMissCount {
		return false
	}
	body, err := gossip.readBody(s, next)
	switch {
	case err != nil:
		gossip.scheduleServe(now.Add(readRetryInterval))
		return false
	case body != nil:
		gossip.Uplink.Spend(now, class, addSegmentHeaders(len(body.Bytes())))
		if class == uplink.ClassNewTips {
			s.liveAllowance--
		}
		if next.entry == nil {
			s.listedCount++
		}
	case next.entry == nil && !gossip.hasServedAll(s):
		neighbor.work.missCount++
	}
	if frame := gossip.getFrame(neighbor); queue == &s.history {
		neighbor.pendingHistory = append(neighbor.pendingHistory, body)
	} else {
		frame.Bodies = append(slices.Grow(frame.Bodies, len(*queue)), body)
	}
	*queue = slices.Delete(*queue, 0, 1)
	return true
}

func (gossip *Gossip) hasServedAll(s *server) bool {
	return s.firstFloor+s.listedCount >= gossip.Inbox.Chain.Head().Listed.End+wire.MaxRequestCount
}

func (gossip *Gossip) readBody(s *server, requested queuedRequest) (*message.Message, error) {
	switch {
	case requested.entry != nil:
		return gossip.Inbox.ReadEntry(requested.entry)
	case gossip.hasServedAll(s):
		return nil, nil
	}
	return gossip.Inbox.ReadLogged(requested.fingerprint)
}
