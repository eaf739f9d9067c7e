package gossip

import (
	"errors"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// serveTurnSize is the bodies that one link gets before the next link's turn,
// while the uplink is the limit.
const serveTurnSize = 4

// An honest neighbor spreads its requests over its outbound links. Beyond
// liveShareFactor times an even share of what this node offers, which is a third
// with 8 links, and liveAllowanceRate bodies a second, its requests for offers wait. Up to
// wire.OfferWindow unused ones carry over, for a backlog.
const (
	liveShareFactor   = 8.0 / 3
	liveAllowanceRate = 4
)

// server is the answering side of a link.
type server struct {
	requests []queuedRequest // unanswered, oldest first
	// liveAllowance is the offered bodies that the neighbor may get without waiting.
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
func (gossip *Gossip) renewAllowances(now clock.Instant) {
	for _, neighbor := range gossip.links {
		neighbor.server.addLiveAllowance(liveAllowanceRate * sweepInterval.Seconds())
		neighbor.pushes.renewAllowance()
		neighbor.work = workMeter{}
	}
	gossip.serveAll(now)
}

func (gossip *Gossip) handleRequests(neighbor *link, requests []wire.Request) error {
	s, a := &neighbor.server, &neighbor.announcer
	unsentCount := len(s.requests)
	if neighbor.pending != nil {
		unsentCount += len(neighbor.pending.Bodies)
	}
	if unsentCount+len(requests) > wire.MaxRequestCount {
		return errors.New("requests exceed the window")
	}
	for _, requested := range requests {
		queued := queuedRequest{fingerprint: requested.Fingerprint}
		if requested.IsForOffer() {
			index := requested.OfferNumber - a.settledCount
			if index >= uint64(len(a.unsettled)) || a.unsettled[index] == nil {
				return errors.New("a request names no open offer")
			}
			queued.entry, a.unsettled[index] = a.unsettled[index], nil
		}
		s.requests = append(s.requests, queued)
	}
	return nil
}

// serveAll lets the links take turns until the requests or the uplink's budget run out.
func (gossip *Gossip) serveAll(now clock.Instant) {
	gossip.isUplinkAwaited = false
	gossip.takeTurns(func(neighbor *link) bool {
		gossip.serveLists(now.Local, neighbor)
		gossip.serveRoster(now.Local, neighbor)
		return gossip.serve(now, neighbor, serveTurnSize) > 0
	})
}

func (gossip *Gossip) scheduleServeRetry(now clock.Local) {
	gossip.nextServeAt = min(gossip.nextServeAt, now.Add(serveRetryInterval))
}

// awaitUplink reports whether an answer must wait for serveAll, because the budget is spent or others wait for it already.
func (gossip *Gossip) awaitUplink(now clock.Local) bool {
	if gossip.isUplinkAwaited = gossip.isUplinkAwaited || !gossip.Uplink.HasSpare(now) || now < gossip.bulkSentAt; gossip.isUplinkAwaited {
		gossip.scheduleServeRetry(now)
	}
	return gossip.isUplinkAwaited
}

// serve answers up to maxCount requests and returns their number. Those by fingerprint always
// wait for the uplink's budget; those for offers do so only while cells are due, or at a directory.
func (gossip *Gossip) serve(now clock.Instant, neighbor *link, maxCount int) int {
	s, count := &neighbor.server, 0
	if len(s.requests) == 0 || gossip.isRosterOutdated {
		return 0
	}
	if gossip.mayServeRevokedMember(neighbor) {
		return 0
	}
	for ; count < min(len(s.requests), maxCount); count++ {
		next := s.requests[count]
		if next.entry != nil && s.liveAllowance < 1 || next.entry == nil && neighbor.work.missCount >= maxMissCount {
			break
		}
		if (next.entry == nil || gossip.isDirectory() || gossip.Uplink.IsNeededForCells(now.Local)) && gossip.awaitUplink(now.Local) {
			break
		}
		body, err := gossip.readBody(s, next)
		if err != nil {
			gossip.scheduleServeRetry(now.Local)
			break
		}
		if body != nil {
			gossip.Uplink.Spend(now.Local, gossip.getBodyCost(body))
			if next.entry != nil {
				s.liveAllowance--
			} else {
				s.listedCount++
			}
		} else if next.entry == nil && !gossip.hasServedAll(s) {
			neighbor.work.missCount++
		}
		frame := gossip.getFrame(neighbor)
		frame.Bodies = append(slices.Grow(frame.Bodies, len(s.requests)-count), body)
	}
	s.requests = slices.Delete(s.requests, 0, count)
	return count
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
