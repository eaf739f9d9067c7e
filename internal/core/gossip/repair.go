package gossip

import (
	"errors"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// repair is the search for the predecessor of an orphan that a neighbor has
// already delivered. The predecessor is then older than the link's history.
type repair struct {
	key      message.Key
	deadline clock.Local
	// The tally is about the successor. lackingCount outbound neighbors cannot
	// supply the predecessor.
	tally
	lackingCount int
	// descendant is about the announced orphan, if that is not the successor. Neighbors
	// whose own channel gap covers the successor have delivered only later messages.
	descendant tally
	isOffered  bool
	announced  *inbox.Orphan
	// lackingLinks are all links, inbound ones too, that cannot supply the predecessor.
	lackingLinks []*link
}

// tally counts the outbound neighbors that have and have not delivered a message.
type tally struct{ unansweredCount, deliveredCount, undeliveredCount int }

// query asks one neighbor about one message. If repair is not nil, that is the
// predecessor which it needs. Without a tally, it is the log entry at position.
type query struct {
	tally    *tally
	repair   *repair
	position inbox.Position
}

// findMissingAncestor follows the predecessors of an orphan to the first one that
// is not an orphan, and returns it and its successor. It returns false if this
// sweep has been there before.
func (gossip *Gossip) findMissingAncestor(key message.Key) (ancestor, successor message.Fingerprint, isFound bool) {
	for ; !gossip.tracedKeys[key]; key = gossip.Inbox.GetKey(ancestor) {
		gossip.tracedKeys[key] = true
		held := gossip.Inbox.GetOrphan(key)
		if held == nil {
			return ancestor, successor, isFound
		}
		ancestor, successor, isFound = held.Predecessor, held.Fingerprint, true
	}
	return ancestor, successor, false
}

// startRepair asks the outbound neighbors for the message that blocks an orphan,
// and also the neighbor that has delivered the orphan, which may be its only holder.
func (gossip *Gossip) startRepair(now clock.Local, orphan message.Key, announcer *link) {
	if len(gossip.repairs) == maxRepairCount {
		return
	}
	predecessor, successor, isMissing := gossip.findMissingAncestor(orphan)
	key := gossip.Inbox.GetKey(predecessor)
	if !isMissing || slices.ContainsFunc(gossip.repairs, func(started *repair) bool { return started.key == key }) {
		return
	}
	announced := gossip.Inbox.GetOrphan(orphan)
	started := &repair{key: key, deadline: now.Add(repairTimeout), announced: announced}
	gossip.repairs = append(gossip.repairs, started)
	for _, neighbor := range gossip.links {
		if (neighbor.isRegular() || neighbor == announcer) && neighbor.receiver.hasRange && len(neighbor.queries)+2 <= wire.MaxQueryCount {
			gossip.sendQuery(neighbor, predecessor, query{tally: &started.tally, repair: started})
			gossip.sendQuery(neighbor, successor, query{tally: &started.tally})
			if announced.Fingerprint != successor && gossip.isWithinTimeGap(key.Hour) && len(neighbor.queries) < wire.MaxQueryCount {
				gossip.sendQuery(neighbor, announced.Fingerprint, query{tally: &started.descendant})
			}
		}
	}
}

func (gossip *Gossip) sendQuery(neighbor *link, fingerprint message.Fingerprint, sent query) {
	frame := gossip.getFrame(neighbor)
	frame.Queries, neighbor.queries = append(frame.Queries, fingerprint), append(neighbor.queries, sent)
	if sent.tally != nil {
		sent.tally.unansweredCount++
	}
}

func (gossip *Gossip) handleQueries(now clock.Local, neighbor *link, queries []message.Fingerprint) error {
	unsentCount := len(neighbor.server.queries)
	if neighbor.pending != nil {
		unsentCount += len(neighbor.pending.Answers)
	}
	if unsentCount+len(queries) > wire.MaxQueryCount {
		return errors.New("queries exceed the window")
	}
	neighbor.server.queries = append(neighbor.server.queries, queries...)
	gossip.serveQueries(now, neighbor)
	return nil
}

// serveQueries answers the link's queries in order, until a lookup fails.
func (gossip *Gossip) serveQueries(now clock.Local, neighbor *link) {
	for s := &neighbor.server; len(s.queries) > 0; s.queries = s.queries[1:] {
		var answer wire.Answer
		switch position, isLogged, err := gossip.Log.Find(gossip.Inbox.GetKey(s.queries[0])); {
		case err != nil:
			gossip.scheduleServeRetry(now)
			return
		case isLogged && position >= gossip.Log.Start():
			answer = wire.Answer{Presence: wire.PresenceLogged, Position: uint64(position)}
			gossip.addCredit(neighbor, wire.StreamHistory, 1)
		case isLogged:
			answer.Presence = wire.PresenceRemoved
		}
		frame := gossip.getFrame(neighbor)
		frame.Answers = append(frame.Answers, answer)
	}
}

func (gossip *Gossip) handleAnswers(now clock.Instant, neighbor *link, answers []wire.Answer) error {
	if len(answers) > len(neighbor.queries) {
		return errors.New("more answers than queries")
	}
	for index, answer := range answers {
		answered, queue := neighbor.queries[index].repair, &neighbor.receiver.queues[repairQueue]
		counts := neighbor.queries[index].tally
		if counts == nil {
			if answer.Presence != wire.PresenceUnknown {
				gossip.holders.add(neighbor.queries[index].position, neighbor.getHolderBit())
			}
			continue
		}
		counts.unansweredCount--
		switch {
		case answered == nil:
			if neighbor.isRegular() && answer.Presence != wire.PresenceUnknown {
				counts.deliveredCount++
			} else if neighbor.isWitness() {
				counts.undeliveredCount++
			}
		case answer.Presence != wire.PresenceLogged:
			if answered.lackingLinks = append(answered.lackingLinks, neighbor); neighbor.isRegular() {
				answered.lackingCount++
			}
		case len(queue.getOffers()) < streamWindow:
			// An error costs at most the download of a duplicate.
			if isPresent, _ := gossip.hasMessage(answered.key); !isPresent {
				answered.isOffered = true
				gossip.addOffer(now.Local, queue, answer.Position, answered.key, neighbor.getHolderBit())
			}
		}
	}
	neighbor.queries = slices.Delete(neighbor.queries, 0, len(answers))
	return nil
}

// finishRepairs skips a predecessor that a quorum of neighbors cannot supply, if a
// quorum has delivered a later message. Without that, a node could deliver an orphan
// whose predecessor never existed, and which its neighbors can never acknowledge.
// Only a node that was itself away beyond their retention does so; any other
// node keeps waiting, so lying neighbors cannot make it lose a message.
func (gossip *Gossip) finishRepairs(now clock.Instant) {
	gossip.repairs = slices.DeleteFunc(gossip.repairs, func(started *repair) bool {
		if isPresent, err := gossip.hasMessage(started.key); isPresent || err != nil {
			return isPresent
		}
		isRemoved := started.lackingCount >= gossip.dialer.getQuorum() && gossip.hasChannelContinued(started) && gossip.isWithinTimeGap(started.key.Hour)
		isUnspread := gossip.isUnspread(started)
		isConclusive := (isRemoved || isUnspread) && started.unansweredCount+started.descendant.unansweredCount == 0 && !started.isOffered
		if now.Local < started.deadline && !isConclusive {
			return false
		}
		if isRemoved {
			gossip.Inbox.SkipMessage(now.Network, started.key)
			gossip.markActive(now.Local)
		}
		isDeclined := gossip.updateDeadlock(now, started) || isUnspread
		started.announced.WasDeclined = started.announced.WasDeclined || isDeclined
		for _, neighbor := range gossip.links {
			if isDeclined && slices.Contains(started.lackingLinks, neighbor) {
				gossip.declineChannel(neighbor, started.announced.Tag)
			}
		}
		return true
	})
}

// hasChannelContinued reports whether a quorum has delivered the successor or the descendant.
// Half of the neighbors suffice if none of the others is ready: those may await the same
// verdict, and where all members are neighbors, no rotation breaks the tie.
func (gossip *Gossip) hasChannelContinued(started *repair) bool {
	return max(started.deliveredCount, started.descendant.deliveredCount) >= gossip.dialer.getQuorum() ||
		2*started.deliveredCount >= gossip.dialer.target && started.undeliveredCount+started.unansweredCount == 0 && gossip.environment.HasMajority
}

// isUnspread reports whether a quorum of ready neighbors lacks the successor, and none offers the predecessor.
func (gossip *Gossip) isUnspread(started *repair) bool {
	return started.undeliveredCount >= gossip.dialer.getQuorum() && !started.isOffered
}

func (gossip *Gossip) hasMessage(key message.Key) (bool, error) {
	if gossip.Inbox.HasOrphan(key) {
		return true, nil
	}
	_, isLogged, err := gossip.Log.Find(key)
	return isLogged, err
}

// isWithinTimeGap reports whether a message of hour may be among those that this
// node missed for good. A message can be released an hour before its own begins.
func (gossip *Gossip) isWithinTimeGap(hour message.Hour) bool {
	missedUntil := gossip.Log.Progress().MissedUntil
	return missedUntil != 0 && hour.Start().Add(-time.Hour) < missedUntil
}
