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
	// declineTimeout is how long an orphan can block the links that cannot supply its ancestor.
	// After a mass return, half of the neighbors may have delivered it and half await the same verdict.
	declineTimeout = 30 * time.Second
	// repairRetryInterval is the least time between two passes of retryRepair.
	repairRetryInterval = 5 * time.Second
	// slowAnswerTimeout is how long a skip that a quorum supports awaits the other answers.
	slowAnswerTimeout = time.Second
	// maxUnsentQueryCount is above what the repairs of the uniform links can add to one link.
	maxUnsentQueryCount = 4 * outboundLinkTarget * maxCorroboratedRepairCount
)

// repair is the search for the missing ancestor of an orphan. If a neighbor has already
// delivered the orphan, that ancestor is older than the link's history.
type repair struct {
	key       message.Key
	ancestor  message.Fingerprint
	startedAt clock.Local
	orphan    *inbox.Orphan
	// announcer is the link whose offer started the repair, or nil for retryRepair.
	announcer    *link
	queriedLinks []*link
	// The tally is about the orphan.
	tally
	// spareTally is about the orphan too, for spareCount spare links.
	spareTally tally
	spareCount int
	// lackingCount outbound neighbors cannot supply the ancestor. deniedCount of them are ready,
	// and have neither delivered it nor a time gap in which it may lie.
	lackingCount, deniedCount int
	// lackingLinks are all links, inbound ones too, that cannot supply the ancestor. Their answers
	// say nothing about the offers that they made later.
	lackingLinks          map[*link]queueEnds
	isOffered, isFinished bool
}

// repairRetry is a pass over the orphans.
type repairRetry struct {
	nextIndex   int
	dueAt       clock.Local
	repairCount int
}

// tally counts the outbound neighbors that have and have not delivered a message.
type tally struct{ unansweredCount, deliveredCount, undeliveredCount int }

// query asks one neighbor about one message. If repair is not nil, that is its
// orphan or its ancestor. Without a tally, it is the log entry at position.
type query struct {
	fingerprint message.Fingerprint
	sentAt      clock.Local
	tally       *tally
	repair      *repair
	position    inbox.Position
	// isVote: the link was regular when the repair started. A replacement must not vote as well.
	isAboutAncestor, isVote bool
}

// findMissingAncestor follows the predecessors of an orphan to the first one that is not an orphan.
func (gossip *Gossip) findMissingAncestor(held *inbox.Orphan) message.Fingerprint {
	key := gossip.Inbox.GetKey(held.Predecessor)
	predecessor := gossip.Inbox.GetOrphanVersion(key)
	if predecessor == nil {
		return held.Predecessor
	}
	ancestor, isTraced := gossip.tracedKeys[key]
	if !isTraced {
		gossip.tracedKeys[key] = held.Predecessor // ends a cycle of colliding keys
		ancestor = gossip.findMissingAncestor(predecessor)
		gossip.tracedKeys[key] = ancestor
	}
	return ancestor
}

// getRepairCount returns the number of unfinished repairs of announcer, which may be nil.
func (gossip *Gossip) getRepairCount(announcer *link) *int {
	if announcer == nil {
		return &gossip.repairRetry.repairCount
	}
	return &announcer.repairCount
}

// startRepair asks the outbound neighbors for the message that blocks an orphan, and
// also each neighbor that has delivered the orphan, which may be its only holder.
func (gossip *Gossip) startRepair(now clock.Local, orphan message.Key, announcer *link, holders holderSet) {
	held := gossip.Inbox.GetOrphan(orphan)
	ancestor := gossip.findMissingAncestor(held)
	key := gossip.Inbox.GetKey(ancestor)
	started := gossip.repairsByKey[key]
	if started == nil {
		count, maxCount := gossip.getRepairCount(announcer), maxRepairCount
		if holders.count() >= gossip.getCorroborationCount() && announcer.isUniform {
			maxCount = maxCorroboratedRepairCount
		}
		if *count >= maxCount {
			return
		}
		*count++
		started = &repair{key: key, ancestor: ancestor, startedAt: now, orphan: held, announcer: announcer, lackingLinks: map[*link]queueEnds{}}
		gossip.repairs, gossip.repairsByKey[key] = append(gossip.repairs, started), started
		for _, neighbor := range gossip.links {
			if neighbor.isRegular() && neighbor.receiver.hasRange {
				started.queriedLinks = append(started.queriedLinks, neighbor)
				gossip.sendQuery(now, neighbor, query{fingerprint: ancestor, tally: &started.tally, repair: started, isAboutAncestor: true, isVote: true})
				gossip.sendQuery(now, neighbor, query{fingerprint: held.Fingerprint, tally: &started.tally, repair: started})
			} else if neighbor.isSpare && neighbor.receiver.hasRange {
				started.spareCount++
				gossip.sendQuery(now, neighbor, query{fingerprint: held.Fingerprint, tally: &started.spareTally, repair: started})
			}
		}
	}
	if announcer != nil && !slices.Contains(started.queriedLinks, announcer) {
		started.queriedLinks = append(started.queriedLinks, announcer)
		gossip.sendQuery(now, announcer, query{fingerprint: ancestor, tally: &started.tally, repair: started, isAboutAncestor: true})
	}
}

// retryRepair starts one repair for an orphan whose predecessor may lie in a time gap. No link
// may announce it from its log, because the neighbors have missed the predecessor too, or
// because an earlier repair has declined it.
func (gossip *Gossip) retryRepair(now clock.Local) {
	retry, orphans := &gossip.repairRetry, gossip.Inbox.ListOrphans()
	if now < retry.dueAt || retry.repairCount >= maxRepairCount {
		return
	}
	for repairCount := len(gossip.repairs); retry.nextIndex < len(orphans); {
		held := orphans[retry.nextIndex]
		retry.nextIndex++
		if now.Sub(held.AddedAt) > repairDelay && gossip.isWithinTimeGap(held.Predecessor.Hour) {
			gossip.startRepair(now, gossip.Inbox.GetKey(held.Fingerprint), nil, 0)
		}
		if len(gossip.repairs) > repairCount {
			return
		}
	}
	*retry = repairRetry{dueAt: now.Add(repairRetryInterval)}
}

// sendQuery sends a query as soon as the link's window has room. One that a slow link has no
// room to queue stays unanswered.
func (gossip *Gossip) sendQuery(now clock.Local, neighbor *link, added query) {
	if added.tally != nil {
		added.tally.unansweredCount++
	}
	if len(neighbor.unsentQueries) < maxUnsentQueryCount {
		neighbor.unsentQueries = append(neighbor.unsentQueries, added)
	}
	gossip.flushQueries(now, neighbor)
}

func (gossip *Gossip) flushQueries(now clock.Local, neighbor *link) {
	for ; len(neighbor.unsentQueries) > 0 && len(neighbor.queries) < wire.MaxQueryCount; neighbor.unsentQueries = neighbor.unsentQueries[1:] {
		if next := neighbor.unsentQueries[0]; next.repair == nil || !next.repair.isFinished {
			next.sentAt = now
			frame := gossip.getFrame(neighbor)
			frame.Queries, neighbor.queries = append(frame.Queries, next.fingerprint), append(neighbor.queries, next)
		}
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
		switch found, err := gossip.Inbox.FindFingerprint(s.queries[0]); {
		case err != nil:
			gossip.scheduleServeRetry(now)
			return
		case found.IsLogged && found.Hour != s.queries[0].Hour && found.Hour < gossip.expiryCheck.checkedHour:
			answer.Presence = wire.PresenceRemoved // the neighbor awaits an unexpired version, and would reject this one
		case found.IsLogged && found.Position >= gossip.Log.Start():
			answer = wire.Answer{Presence: wire.PresenceLogged, Position: uint64(found.Position)}
			gossip.addCredit(neighbor, wire.StreamHistory, 1)
		case found.IsLogged:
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
		case !neighbor.queries[index].isAboutAncestor:
			if neighbor.isOutbound && answer.Presence.IsDelivered() {
				counts.deliveredCount++
			} else if neighbor.isEvidence() {
				counts.undeliveredCount++
			}
		case answer.Presence != wire.PresenceLogged:
			if answered.lackingLinks[neighbor] = neighbor.getQueueEnds(); neighbor.queries[index].isVote {
				answered.lackingCount++
			}
			if neighbor.queries[index].isVote && neighbor.isWitness() && answer.Presence == wire.PresenceUnknown {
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
	if gossip.flushQueries(now.Local, neighbor); len(answers) > 0 && neighbor.isEvidence() {
		gossip.queryHolders(now.Local, neighbor, gossip.Log.Progress().FloodEnd)
	}
	return nil
}

// finishRepairs applies the verdicts of the repairs that have all answers or have timed out.
func (gossip *Gossip) finishRepairs(now clock.Instant) {
	gossip.repairs = slices.DeleteFunc(gossip.repairs, func(started *repair) bool {
		if started.isFinished = gossip.decideRepair(now, started); started.isFinished {
			*gossip.getRepairCount(started.announcer)--
			delete(gossip.repairsByKey, started.key)
		}
		return started.isFinished
	})
}

// decideRepair reports whether the repair has ended.
func (gossip *Gossip) decideRepair(now clock.Instant, started *repair) bool {
	if isPresent, err := gossip.hasMessage(started.key); isPresent || err != nil {
		return err == nil
	}
	started.isOffered = started.isOffered && gossip.wants[started.key] != nil // the offers may have been withdrawn
	age := now.Local.Sub(started.startedAt)
	isComplete := age >= repairTimeout || started.unansweredCount == 0 && !started.isOffered
	if isComplete && started.deliveredCount > 1 && !started.isOffered && gossip.isWithinTimeGap(started.key.Hour) && !gossip.maySkip(now.Network, started) {
		gossip.dialer.sampleUntil = now.Local.Add(2 * repairRetryInterval) // colluders may be half of the regular links
	}
	switch {
	case gossip.Inbox.IsAppendTimeUnknown(now.Network): // pull fetches no ancestor, and a skip would misdate the orphans
		return age >= repairTimeout
	case (isComplete || age >= slowAnswerTimeout && !started.isOffered && started.deliveredCount >= gossip.dialer.getQuorum()) &&
		gossip.maySkip(now.Network, started):
		isSkipped, err := gossip.Inbox.SkipMessage(now.Network, started.key)
		if err != nil {
			return false
		}
		if gossip.markActive(now.Local); !isSkipped {
			gossip.declineOrphans(now, started)
		}
	case isComplete && gossip.mayDecline(now.Local, started):
		gossip.declineOrphans(now, started)
	default:
		return age >= repairTimeout
	}
	return true
}

// maySkip reports whether to give up the ancestor and deliver the orphans. Colluders can release
// a successor and drop its predecessor, which the sender then retries. So a skip needs evidence
// that the ancestor is past: the sender's word, its imminent expiry, or a quorum that has delivered the orphan.
func (gossip *Gossip) maySkip(now clock.Network, finished *repair) bool {
	quorum := gossip.dialer.getQuorum()
	if finished.lackingCount < quorum {
		return false
	}
	isInGap, hasContinued := gossip.isWithinTimeGap(finished.key.Hour), finished.deliveredCount >= quorum
	isWidelyDelivered := finished.spareCount >= outboundLinkTarget &&
		2*(finished.deliveredCount+finished.spareTally.deliveredCount) > gossip.dialer.target+finished.spareCount
	if isInGap && (hasContinued || isWidelyDelivered) {
		return true
	}
	// Any member can sign a final ancestor that never existed, which the other neighbors deny.
	isPlausible := hasContinued || isInGap && !gossip.mayBeDenied(finished)
	_, wasRefused := gossip.refusedHolders.Get(finished.key)
	isAnnounced := finished.isOffered || wasRefused || gossip.wants[finished.key] != nil
	return isPlausible && !isAnnounced && gossip.environment.HasMajority && gossip.isFinal(now, finished)
}

// mayBeDenied reports whether a quorum denies the ancestor, or might with the missing answers.
func (gossip *Gossip) mayBeDenied(finished *repair) bool {
	return finished.deniedCount+max(gossip.dialer.target-finished.lackingCount, 0) >= gossip.dialer.getQuorum()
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
	case now.Sub(finished.orphan.AddedAt) > declineTimeout:
		return true
	case finished.lackingCount < quorum, gossip.isWithinTimeGap(finished.key.Hour):
		return false
	}
	// Neighbors with a time gap can deliver a forged successor of a final message.
	return !gossip.gapCheck.isUndecided && gossip.Inbox.IsFinal(finished.key)
}

func (gossip *Gossip) hasMessage(key message.Key) (bool, error) {
	if gossip.Inbox.GetOrphanVersion(key) != nil {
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
