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

const (
	// declineTimeout is how long an orphan can block the links of a node with a time gap.
	// After a mass return, half of the neighbors may have delivered it and half await the same verdict.
	declineTimeout = 30 * time.Second
	// repairRetryInterval is the least time between two passes of retryRepair.
	repairRetryInterval = 5 * time.Second
)

// repair is the search for the missing ancestor of an orphan. If a neighbor has already
// delivered the orphan, that ancestor is older than the link's history.
type repair struct {
	key      message.Key
	deadline clock.Local
	orphan   *inbox.Orphan
	// The tally is about the orphan.
	tally
	// lackingCount outbound neighbors cannot supply the ancestor. deniedCount of them are ready,
	// and have neither delivered it nor a time gap in which it may lie.
	lackingCount, deniedCount int
	// lackingLinks are all links, inbound ones too, that cannot supply the ancestor.
	lackingLinks []*link
	isOffered    bool
}

// repairRetry is a pass over the orphans.
type repairRetry struct {
	nextIndex int
	dueAt     clock.Local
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
// is not an orphan, and returns it. It returns false if this
// sweep has been there before.
func (gossip *Gossip) findMissingAncestor(key message.Key) (ancestor message.Fingerprint, isFound bool) {
	for ; !gossip.tracedKeys[key]; key = gossip.Inbox.GetKey(ancestor) {
		gossip.tracedKeys[key] = true
		held := gossip.Inbox.GetOrphan(key)
		if held == nil {
			return ancestor, isFound
		}
		ancestor, isFound = held.Predecessor, true
	}
	return ancestor, false
}

// startRepair asks the outbound neighbors for the message that blocks an orphan,
// and also the neighbor that has delivered the orphan, which may be its only holder.
func (gossip *Gossip) startRepair(now clock.Local, orphan message.Key, announcer *link) {
	if len(gossip.repairs) == maxRepairCount {
		return
	}
	predecessor, isMissing := gossip.findMissingAncestor(orphan)
	key := gossip.Inbox.GetKey(predecessor)
	if !isMissing || slices.ContainsFunc(gossip.repairs, func(started *repair) bool { return started.key == key }) {
		return
	}
	started := &repair{key: key, deadline: now.Add(repairTimeout), orphan: gossip.Inbox.GetOrphan(orphan)}
	gossip.repairs = append(gossip.repairs, started)
	for _, neighbor := range gossip.links {
		if (neighbor.isRegular() || neighbor == announcer) && neighbor.receiver.hasRange && len(neighbor.queries)+2 <= wire.MaxQueryCount {
			gossip.sendQuery(neighbor, predecessor, query{tally: &started.tally, repair: started})
			gossip.sendQuery(neighbor, started.orphan.Fingerprint, query{tally: &started.tally})
		}
	}
}

// retryRepair starts one repair for an orphan whose predecessor may lie in a time gap. No link
// may announce it from its log, because the neighbors have missed the predecessor too, or
// because an earlier repair has declined it.
func (gossip *Gossip) retryRepair(now clock.Local) {
	retry, orphans := &gossip.repairRetry, gossip.Inbox.ListOrphans()
	if now < retry.dueAt || 2*len(gossip.repairs) >= maxRepairCount {
		return
	}
	for repairCount := len(gossip.repairs); retry.nextIndex < len(orphans); {
		held := orphans[retry.nextIndex]
		retry.nextIndex++
		if now.Sub(held.AddedAt) > repairDelay && gossip.isWithinTimeGap(held.Predecessor.Hour) {
			gossip.startRepair(now, gossip.Inbox.GetKey(held.Fingerprint), nil)
		}
		if len(gossip.repairs) > repairCount {
			return
		}
	}
	*retry = repairRetry{dueAt: now.Add(repairRetryInterval)}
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
		case gossip.isWithinTimeGap(s.queries[0].Hour):
			answer.Presence = wire.PresenceMissed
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
			if answer.Presence.IsDelivered() {
				gossip.holders.add(neighbor.queries[index].position, neighbor.getHolderBit())
			}
			continue
		}
		counts.unansweredCount--
		switch {
		case answered == nil:
			if neighbor.isRegular() && answer.Presence.IsDelivered() {
				counts.deliveredCount++
			} else if neighbor.isEvidence() {
				counts.undeliveredCount++
			}
		case answer.Presence != wire.PresenceLogged:
			if answered.lackingLinks = append(answered.lackingLinks, neighbor); neighbor.isRegular() {
				answered.lackingCount++
			}
			if neighbor.isWitness() && answer.Presence == wire.PresenceUnknown {
				answered.deniedCount++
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

// finishRepairs applies the verdicts of the repairs that have all answers or have timed out.
func (gossip *Gossip) finishRepairs(now clock.Instant) {
	gossip.repairs = slices.DeleteFunc(gossip.repairs, func(started *repair) bool {
		if isPresent, err := gossip.hasMessage(started.key); isPresent || err != nil {
			return err == nil
		}
		isDue := now.Local >= started.deadline
		if !isDue && (started.unansweredCount > 0 || started.isOffered) {
			return false
		}
		switch {
		case gossip.maySkip(started):
			gossip.Inbox.SkipMessage(now.Network, started.key)
			gossip.markActive(now.Local)
		case gossip.mayDecline(now.Local, started):
			gossip.gapCheck.recordDecline(started)
			for _, neighbor := range gossip.links {
				if slices.Contains(started.lackingLinks, neighbor) {
					gossip.declineChannel(neighbor, started.orphan.Tag)
				}
			}
		default:
			return isDue
		}
		return true
	})
}

// maySkip reports whether to give up the ancestor and deliver the orphans. Colluders can release
// a successor and drop its predecessor, which the sender then retries. So a skip needs evidence
// that the ancestor is past: the sender's word, or a quorum that has delivered the orphan.
func (gossip *Gossip) maySkip(finished *repair) bool {
	quorum := gossip.dialer.getQuorum()
	if finished.lackingCount < quorum {
		return false
	}
	isInGap, hasContinued := gossip.isWithinTimeGap(finished.key.Hour), finished.deliveredCount >= quorum
	if isInGap && hasContinued {
		return true
	}
	// Any member can sign a final ancestor that never existed, which the other neighbors deny.
	isPlausible := hasContinued || isInGap && finished.deniedCount < quorum
	_, wasRefused := gossip.refusedHolders.Get(finished.key)
	isAnnounced := finished.isOffered || wasRefused || gossip.wants[finished.key] != nil
	return isPlausible && !isAnnounced && gossip.environment.HasMajority && gossip.Inbox.IsFinal(finished.key)
}

// mayDecline reports whether to acknowledge the orphans of a repair that ends without a skip.
func (gossip *Gossip) mayDecline(now clock.Local, finished *repair) bool {
	quorum := gossip.dialer.getQuorum()
	switch {
	case finished.isOffered:
		return false
	case finished.undeliveredCount >= quorum && (finished.deliveredCount <= 1 || finished.deniedCount >= quorum):
		// Otherwise the links stay blocked, which makes the node rotate them and query more neighbors.
		return true
	case finished.lackingCount < quorum:
		return false
	case gossip.isWithinTimeGap(finished.key.Hour):
		return now.Sub(finished.orphan.AddedAt) > declineTimeout
	}
	// Neighbors with a time gap can deliver a forged successor of a final message.
	return !gossip.gapCheck.isUndecided && gossip.Inbox.IsFinal(finished.key)
}

func (gossip *Gossip) hasMessage(key message.Key) (bool, error) {
	if gossip.Inbox.HasOrphan(key) {
		return true, nil
	}
	_, isLogged, err := gossip.Log.Find(key)
	return isLogged, err
}

// isWithinTimeGap reports whether a message of hour may be among those that this
// node missed permanently. A message can be released an hour before its own begins.
func (gossip *Gossip) isWithinTimeGap(hour message.Hour) bool {
	missedUntil := gossip.Log.Progress().MissedUntil
	return missedUntil != 0 && hour.Start().Add(-time.Hour) < missedUntil
}
