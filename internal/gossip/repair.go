package gossip

import (
	"errors"
	"slices"

	"treecast/internal/clock"
	"treecast/internal/message"
	"treecast/internal/wire"
)

// repair is the search for the predecessor of an orphan that a neighbor has
// already delivered. The predecessor is then older than the link's history.
type repair struct {
	key             message.Key
	deadline        clock.Local
	unansweredCount int
	// lackingCount outbound neighbors cannot supply the predecessor, and
	// deliveredCount have delivered its successor.
	lackingCount, deliveredCount int
	isOffered                    bool
}

// query asks one neighbor about the message that a repair needs, or about its successor.
type query struct {
	repair      *repair
	isSuccessor bool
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
		ancestor, successor, isFound = held.PredecessorFingerprint(), held.Fingerprint(), true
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
	started := &repair{key: key, deadline: now.Add(repairTimeout)}
	gossip.repairs = append(gossip.repairs, started)
	for _, neighbor := range gossip.links {
		if (neighbor.isRegular() || neighbor == announcer) && neighbor.receiver.hasRange && len(neighbor.queries)+2 <= wire.MaxQueryCount {
			frame := gossip.getFrame(neighbor)
			frame.Queries = append(frame.Queries, predecessor, successor)
			neighbor.queries = append(neighbor.queries, query{started, false}, query{started, true})
			started.unansweredCount += 2
		}
	}
}

func (gossip *Gossip) handleQueries(neighbor *link, queries []message.Fingerprint) error {
	for _, queried := range queries {
		frame := gossip.getFrame(neighbor)
		if len(frame.Answers) == wire.MaxQueryCount {
			return errors.New("queries exceed the window")
		}
		var answer wire.Answer
		switch position, isLogged := gossip.Log.Find(gossip.Inbox.GetKey(queried)); {
		case isLogged && position >= gossip.Log.Start():
			answer = wire.Answer{Presence: wire.PresenceLogged, Position: uint64(position)}
			neighbor.server.credit[wire.StreamHistory] += creditPerAnnouncement
		case isLogged:
			answer.Presence = wire.PresenceRemoved
		}
		frame.Answers = append(frame.Answers, answer)
	}
	return nil
}

func (gossip *Gossip) handleAnswers(now clock.Instant, neighbor *link, answers []wire.Answer) error {
	if len(answers) > len(neighbor.queries) {
		return errors.New("more answers than queries")
	}
	for index, answer := range answers {
		answered, queue := neighbor.queries[index].repair, &neighbor.receiver.queues[repairQueue]
		answered.unansweredCount--
		switch {
		case neighbor.queries[index].isSuccessor:
			if neighbor.isRegular() && answer.Presence != wire.PresenceUnknown {
				answered.deliveredCount++
			}
		case answer.Presence != wire.PresenceLogged:
			if neighbor.isRegular() {
				answered.lackingCount++
			}
		case !gossip.hasMessage(answered.key) && len(queue.getOffers()) < streamWindow:
			answered.isOffered = true
			gossip.addOffer(now.Local, queue, answer.Position, answered.key)
		}
	}
	neighbor.queries = slices.Delete(neighbor.queries, 0, len(answers))
	return nil
}

// finishRepairs skips a predecessor that a quorum of neighbors cannot supply, if a
// quorum has delivered its successor. Without that, a node could deliver an orphan
// whose predecessor never existed, and which its neighbors can never acknowledge.
// Only a node that was itself away beyond their retention does so; any other
// node keeps waiting, so lying neighbors cannot make it lose a message.
func (gossip *Gossip) finishRepairs(now clock.Instant) {
	gossip.repairs = slices.DeleteFunc(gossip.repairs, func(started *repair) bool {
		if gossip.hasMessage(started.key) {
			return true
		}
		isRemoved := min(started.lackingCount, started.deliveredCount) >= gossip.dialer.getQuorum() && gossip.isWithinTimeGap(started.key.Hour)
		isConclusive := isRemoved && started.unansweredCount == 0 && !started.isOffered
		if now.Local < started.deadline && !isConclusive {
			return false
		}
		if isRemoved {
			gossip.Inbox.SkipMessage(now.Network, started.key)
			gossip.markActive(now.Local)
		}
		return true
	})
}

func (gossip *Gossip) hasMessage(key message.Key) bool {
	_, isLogged := gossip.Log.Find(key)
	return isLogged || gossip.Inbox.HasOrphan(key)
}

// isWithinTimeGap reports whether a message of hour may be among those that this
// node missed for good.
func (gossip *Gossip) isWithinTimeGap(hour message.Hour) bool {
	return hour.Start() < gossip.Log.Progress().MissedUntil
}
