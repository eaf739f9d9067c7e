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
	removedCount    int
	isOffered       bool
}

// findMissingAncestor follows the predecessors of an orphan to the first one that
// is not an orphan. It returns false if this sweep has been there before.
func (gossip *Gossip) findMissingAncestor(orphan message.Key) (message.Fingerprint, bool) {
	var ancestor message.Fingerprint
	for key := orphan; !gossip.tracedKeys[key]; key = gossip.Inbox.GetKey(ancestor) {
		gossip.tracedKeys[key] = true
		predecessor, isOrphan := gossip.Inbox.GetPredecessor(key)
		if !isOrphan {
			return ancestor, key != orphan
		}
		ancestor = predecessor
	}
	return message.Fingerprint{}, false
}

// startRepair asks the outbound neighbors for the message that blocks an orphan.
func (gossip *Gossip) startRepair(now clock.Local, orphan message.Key) {
	if len(gossip.repairs) == maxRepairCount {
		return
	}
	predecessor, isMissing := gossip.findMissingAncestor(orphan)
	key := gossip.Inbox.GetKey(predecessor)
	if !isMissing || slices.ContainsFunc(gossip.repairs, func(started *repair) bool { return started.key == key }) {
		return
	}
	started := &repair{key: key, deadline: now.Add(repairTimeout)}
	gossip.repairs = append(gossip.repairs, started)
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound && neighbor.receiver.hasRange && len(neighbor.queries) < wire.MaxQueryCount {
			frame := gossip.getFrame(neighbor)
			frame.Queries = append(frame.Queries, predecessor)
			neighbor.queries = append(neighbor.queries, started)
			started.unansweredCount++
		}
	}
}

func (gossip *Gossip) handleQueries(neighbor *link, queries []message.Fingerprint) error {
	for _, query := range queries {
		frame := gossip.getFrame(neighbor)
		if len(frame.Answers) == wire.MaxQueryCount {
			return errors.New("queries exceed the window")
		}
		var answer wire.Answer
		switch position, isLogged := gossip.Log.Find(gossip.Inbox.GetKey(query)); {
		case isLogged && position >= gossip.Log.Start():
			answer = wire.Answer{Presence: wire.PresenceLogged, Position: uint64(position)}
			neighbor.server.credit[wire.StreamHistory] += creditPerAnnouncement
		case isLogged || gossip.isWithinTimeGap(query.Hour):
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
		answered, queue := neighbor.queries[index], &neighbor.receiver.queues[repairQueue]
		answered.unansweredCount--
		if answer.Presence == wire.PresenceRemoved {
			answered.removedCount++
		}
		if answer.Presence == wire.PresenceLogged && !gossip.hasMessage(answered.key) && len(queue.getOffers()) < streamWindow {
			answered.isOffered = true
			gossip.addOffer(now.Local, queue, answer.Position, answered.key)
		}
	}
	neighbor.queries = slices.Delete(neighbor.queries, 0, len(answers))
	return nil
}

// finishRepairs skips a predecessor that a quorum of neighbors no longer has.
// Only a node that was itself away beyond their retention does so; any other
// node keeps waiting, so lying neighbors cannot make it lose a message.
func (gossip *Gossip) finishRepairs(now clock.Instant) {
	gossip.repairs = slices.DeleteFunc(gossip.repairs, func(started *repair) bool {
		if gossip.hasMessage(started.key) {
			return true
		}
		isRemoved := started.removedCount >= gossip.dialer.getQuorum() && gossip.isWithinTimeGap(started.key.Hour)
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
