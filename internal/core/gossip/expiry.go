package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// An expired message is as unobtainable as a removed one. A relay therefore claims the part of its
// log that is older than the lifetime, and the probes decide as for retention. A message that spread
// late expires sooner. Any member can release one, so it must not raise MissedUntil, which ends
// channels. Readers get a gap for it on the word of the neighbors.

// minExpiryWitnessCount uniform links are honest with probability 0.996 at the fault bound. Half of the nodes have
// as many colluders, so fewer than half of the links only make the node sample more.
const minExpiryWitnessCount = 2

// maxExpiredKeyCount bounds comparisonCursor.expiredKeys.
const maxExpiredKeyCount = 64

// expiryCheck is what this node knows about expired messages.
type expiryCheck struct {
	// claimedUntil covers the entries that were logged before checkedHour, the first live one.
	checkedHour  message.Hour
	claimedUntil clock.Network
	// reportedUntil is the latest expiry for which this process has added a gap.
	reportedUntil clock.Network
	// storedCompleteUntil is that of the log at the start. An earlier process was responsible for earlier expiries.
	storedCompleteUntil clock.Network
}

// findVersion is Log.Find for any version of the message with key.
func (gossip *Gossip) findVersion(key message.Key) (inbox.Position, bool, error) {
	found, err := gossip.Log.FindVersion(key.Short, 0)
	return found.Position, found.IsLogged, err
}

// declineExpired settles the offer of a message that the log lacks and can no longer take.
func (gossip *Gossip) declineExpired(neighbor *link, queue wire.Stream, position uint64, hour message.Hour) {
	if queue == wire.StreamLive || queue == wire.StreamHistory {
		neighbor.receiver.expiredUntil = max(neighbor.receiver.expiredUntil, gossip.Inbox.GetExpiry(hour))
		frame := gossip.getFrame(neighbor)
		frame.DeclinedEnd = max(frame.DeclinedEnd, position+1)
	}
}

// updateExpiryClaim runs once per sweep. After a failed read, the next one repeats it.
func (gossip *Gossip) updateExpiryClaim(now clock.Network) {
	check, firstLiveHour := &gossip.expiryCheck, gossip.Inbox.GetFirstLiveHour(now)
	if firstLiveHour == check.checkedHour || !gossip.environment.IsClockSynchronized || !gossip.environment.HasMajority {
		return
	}
	if claimedUntil, err := gossip.findLoggedUntil(firstLiveHour.Start()); err == nil {
		isRaised := claimedUntil > gossip.GetMissedUntil()
		if check.checkedHour, check.claimedUntil = firstLiveHour, claimedUntil; isRaised {
			gossip.sendRanges()
		}
	}
}

// findLoggedUntil returns the append time of the newest entry before limit, rounded up by at most a
// second and at most to limit. It returns 0 if there has been no such entry.
func (gossip *Gossip) findLoggedUntil(limit clock.Network) (clock.Network, error) {
	low, high := min(gossip.Log.RemovedUntil(), limit), limit
	end, err := gossip.Log.FindFirstAfter(limit)
	if end <= gossip.Log.Start() {
		return low, err
	}
	for err == nil && high.Sub(low) > time.Second {
		var position inbox.Position
		middle := low + (high-low)/2
		if position, err = gossip.Log.FindFirstAfter(middle); position < end {
			low = middle
		} else {
			high = middle
		}
	}
	return high, err
}

// reportExpiries gives readers a time gap for announced messages that expired while this node was behind.
// It returns true while it waits for spare links to confirm the announcements of a few neighbors.
func (gossip *Gossip) reportExpiries(now clock.Instant) (isUndecided bool) {
	from, check, witnessCount := gossip.getGapStart(), &gossip.expiryCheck, gossip.dialer.getWitnessCount()
	getExpiredUntil := func(l *link) clock.Network { return l.receiver.expiredUntil }
	expiredUntil := selectRank(gossip.links, witnessCount, getExpiredUntil)
	var sampled []clock.Network
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound && !neighbor.isQuiet {
			sampled = append(sampled, getExpiredUntil(neighbor))
		}
	}
	dueAt := &gossip.gapCheck.expiriesDueAt
	if slices.Sort(sampled); *dueAt != 0 && now.Local >= *dueAt && len(sampled) > outboundLinkTarget {
		faultyCount := int(gossip.Roster.Parameters.FaultBound * float64(len(sampled)))
		expiredUntil = max(expiredUntil, sampled[len(sampled)-1-faultyCount])
	}
	if expiredUntil > max(from, check.reportedUntil) && now.Network > from {
		check.reportedUntil = expiredUntil
		gossip.Inbox.AppendGap(inbox.Gap{From: from, Until: min(expiredUntil, now.Network)}, now.Network)
		gossip.Counters.Increment(counter.GapRecorded)
	}
	if selectRank(gossip.links, minExpiryWitnessCount, getExpiredUntil) <= max(from, check.reportedUntil) {
		return false
	}
	if *dueAt == 0 {
		*dueAt = now.Local.Add(witnessTimeout)
		gossip.dialer.sampleUntil = max(gossip.dialer.sampleUntil, *dueAt)
	}
	return now.Local < *dueAt
}

// isExpiryUnreported reports whether the lack of an expired message of hour would be certain, and have no gap yet.
func (gossip *Gossip) isExpiryUnreported(hour message.Hour) bool {
	check := &gossip.expiryCheck
	return hour != 0 && hour >= gossip.Log.FirstIndexedHour() && !gossip.isWithinTimeGap(hour) &&
		gossip.Inbox.GetExpiry(hour) > max(check.reportedUntil, check.storedCompleteUntil)
}

// recordListedExpiry takes the key of an expired message that a comparison has found too late. Readers
// get a time gap once most candidates have listed it.
func (gossip *Gossip) recordListedExpiry(now clock.Network, cursor *comparisonCursor, key message.Key) {
	if slices.Contains(cursor.expiredKeys, key) {
		return
	}
	cursor.expiredKeys = append(cursor.expiredKeys[max(len(cursor.expiredKeys)+1-maxExpiredKeyCount, 0):], key)
	witnessCount := 0
	for _, other := range gossip.comparisonCursors {
		if slices.Contains(other.expiredKeys, key) {
			witnessCount++
		}
	}
	if witnessCount >= gossip.dialer.getQuorum() && 2*witnessCount > len(listCandidates(gossip.Roster, gossip.Self)) {
		expiry := gossip.Inbox.GetExpiry(key.Hour)
		gossip.expiryCheck.reportedUntil = expiry
		gossip.Inbox.AppendGap(inbox.Gap{From: key.Hour.Start().Add(-time.Hour), Until: expiry}, now)
		gossip.Counters.Increment(counter.GapRecorded)
	}
}
