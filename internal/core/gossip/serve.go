package gossip

import (
	"errors"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// serveTurnSize is the bodies that one link gets before the next link's turn,
// while the uplink is the limit.
const serveTurnSize = 4

// An honest neighbor spreads its requests over its outbound links. Beyond
// liveShareFactor times an even share of what this node announces, which is a third
// with 8 links, and liveAllowanceRate bodies a second, its live requests wait. Up to
// streamWindow unused ones carry over, for a backlog.
const (
	liveShareFactor   = 8.0 / 3
	liveAllowanceRate = 4
)

// server is the answering side of a link.
type server struct {
	requests []wire.Request        // unanswered, oldest first
	queries  []message.Fingerprint // unanswered, oldest first
	// credit bounds the bodies that the neighbor may still request, so that one
	// that only downloads costs a bounded number of copies. It is kept per stream,
	// so that history cannot be requested at the priority of live traffic.
	credit [wire.StreamCount]int
	// The neighbor has earned history credit for creditedCount positions, of those from
	// logStart on. Listings and answers can name one position any number of times.
	creditedCount int
	logStart      inbox.Position
	// liveAllowance is the live bodies that the neighbor may get without waiting.
	liveAllowance  float64
	listingRequest *wire.ListingRequest // unanswered
	ancestors      ancestorSearch
}

// addCredit accounts for count positions that this node has announced.
func (gossip *Gossip) addCredit(neighbor *link, stream wire.Stream, count int) {
	s := &neighbor.server
	if stream == wire.StreamHistory {
		count = min(count, int(gossip.Log.End()-s.logStart)-s.creditedCount)
		s.creditedCount += count
	} else if !neighbor.announcer.isHistory(stream, neighbor.announcer.next[stream]-1) {
		s.addLiveAllowance(liveShareFactor / float64(gossip.dialer.target) * float64(count))
	}
	s.credit[stream] += creditPerAnnouncement * count
}

func (s *server) addLiveAllowance(count float64) {
	s.liveAllowance = min(s.liveAllowance+count, streamWindow)
}

// renewAllowances runs once per sweep.
func (gossip *Gossip) renewAllowances(now clock.Local) {
	for _, neighbor := range gossip.links {
		neighbor.server.addLiveAllowance(liveAllowanceRate * sweepInterval.Seconds())
		neighbor.server.ancestors.readCount, neighbor.receiver.pendingLookupCount = 0, 0
		gossip.serveAncestors(neighbor)
		gossip.serveChannelPage(neighbor)
		gossip.serve(now, neighbor, wire.MaxRequestCount)
	}
}

func (gossip *Gossip) handleRequests(neighbor *link, requests []wire.Request) error {
	s := &neighbor.server
	unsentCount := len(s.requests)
	if neighbor.pending != nil {
		unsentCount += len(neighbor.pending.Bodies)
	}
	if unsentCount+len(requests) > wire.MaxRequestCount {
		return errors.New("requests exceed the window")
	}
	for _, requested := range requests {
		if s.credit[requested.Stream]--; s.credit[requested.Stream] < 0 {
			return errors.New("requests exceed the credit")
		}
	}
	s.requests = append(s.requests, requests...)
	return nil
}

// serveAll lets the links take turns, from a random one on, until the requests or
// the uplink's budget run out.
func (gossip *Gossip) serveAll(now clock.Local) {
	if len(gossip.links) == 0 {
		return
	}
	for index, idleCount := gossip.Random.IntN(len(gossip.links)), 0; idleCount < len(gossip.links); index++ {
		if idleCount++; gossip.serve(now, gossip.links[index%len(gossip.links)], serveTurnSize) > 0 {
			idleCount = 0
		}
		gossip.serveQueries(now, gossip.links[index%len(gossip.links)])
		gossip.serveListing(now, gossip.links[index%len(gossip.links)])
		gossip.serveRoster(now, gossip.links[index%len(gossip.links)])
	}
}

// serve answers up to maxCount requests and returns their number. History always
// waits for the uplink's budget; live traffic does so only while cells are due.
func (gossip *Gossip) serve(now clock.Local, neighbor *link, maxCount int) int {
	if gossip.Rosters.IsConflictingInForce(gossip.getNetworkTime(now)) {
		return 0 // That roster may revoke neighbor, and this node cannot download it.
	}
	s, count := &neighbor.server, 0
	for ; count < min(len(s.requests), maxCount); count++ {
		next := s.requests[count]
		isHistory := neighbor.announcer.isHistory(next.Stream, next.Position)
		if !isHistory && s.liveAllowance < 1 {
			break
		}
		if !gossip.Uplink.HasSpare(now) && (isHistory || gossip.Uplink.IsReserved(now)) {
			gossip.scheduleServeRetry(now)
			break
		}
		body, err := gossip.readBody(neighbor, next)
		if err != nil {
			gossip.scheduleServeRetry(now)
			break
		}
		if body != nil && next.IsTokenRequired && !body.HasToken() {
			body = nil
		}
		if body == nil {
			gossip.recordRefusal(neighbor, next)
			s.credit[next.Stream]++ // repairs and comparisons can lead a strict neighbor to it again
		} else {
			gossip.Uplink.Spend(now, len(body.Bytes()))
			if !isHistory {
				s.liveAllowance--
			}
		}
		frame := gossip.getFrame(neighbor)
		frame.Bodies = append(slices.Grow(frame.Bodies, len(s.requests)-count), body)
	}
	s.requests = slices.Delete(s.requests, 0, count)
	return count
}

func (gossip *Gossip) readBody(neighbor *link, requested wire.Request) (*message.Message, error) {
	if requested.Stream == wire.StreamOrphan {
		return gossip.Inbox.ReadOrphan(requested.Position)
	}
	position := inbox.Position(requested.Position)
	body, err := gossip.Log.ReadMessage(position)
	if body == nil && position < gossip.Log.Start() {
		gossip.sendRange(neighbor) // retention removed it after it was announced
	}
	return body, err
}
