// Package inbox decides which messages are delivered, and in which order: each
// at most once, only before it expires, and after its predecessor.
package inbox

import (
	"slices"

	"treecast/internal/core/counter"
	"treecast/internal/core/recent"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Result is what became of a message that was added.
type Result uint8

// The values of Result.
const (
	// ResultDelivered: the message is in the log.
	ResultDelivered Result = iota
	// ResultOrphaned: the message is in memory until its predecessor is delivered.
	ResultOrphaned
	// ResultDuplicate: the message was already in the log or in memory.
	ResultDuplicate
	// ResultRejected: the message can never be delivered.
	ResultRejected
	// ResultDeferred: the message was dropped, but may be added again later.
	ResultDeferred
	// ResultUndecided: the message was dropped, because a read of the log returned an error.
	ResultUndecided
)

// Inbox orders messages into a Log.
type Inbox struct {
	log           Log
	salt          message.Salt
	lifetimeHours message.Hour
	counters      *counter.Set
	orphans       orphanSet
	channelGaps   map[message.Tag]Gap
	recentGaps    recent.Map[message.Tag, Gap]
	// renewedHours has the hours of the latest messages in FormRenewed that this process has delivered.
	renewedHours recent.Map[message.ShortID, message.Hour]
	// successorHours is the same for successors in FormOriginal, whose ID does not commit to their hour.
	successorHours recent.Map[message.ShortID, message.Hour]
	// fullHour is the first live hour at which channelGaps last had no room, and no expired gap.
	fullHour  message.Hour
	sweptHour message.Hour
	// isTimeDoubtful is the opposite of the last value passed to SetTimeTrusted.
	isTimeDoubtful bool
	// retentionClock pairs the last value passed to Log.SetRetentionTime with its local time.
	retentionClock clock.Instant
	steady         steadyClock
	// minAppendTime is at least every CompleteUntil that this process has discarded.
	minAppendTime  clock.Network
	expiredOrphans expiredOrphanSet
	timeGaps       timeGapBounds
}

// New returns an Inbox that appends to log.
func New(log Log, parameters roster.Parameters, counters *counter.Set) *Inbox {
	return &Inbox{
		log: log, salt: log.Salt(), lifetimeHours: message.Hour(parameters.MessageLifetimeHours),
		counters: counters, orphans: newOrphanSet(), channelGaps: indexChannelGaps(log.ReadChannelGaps()),
		expiredOrphans: expiredOrphanSet{byTag: map[message.Tag][]*message.Message{}},
		recentGaps:     recent.Map[message.Tag, Gap]{Capacity: recentGapCapacity},
		renewedHours:   recent.Map[message.ShortID, message.Hour]{Capacity: renewedHourCapacity},
		successorHours: recent.Map[message.ShortID, message.Hour]{Capacity: renewedHourCapacity},
	}
}

// GetKey returns this node's key for a fingerprint.
func (inbox *Inbox) GetKey(fingerprint message.Fingerprint) message.Key {
	return fingerprint.Key(inbox.salt)
}

// GetExpiry returns when the messages of hour expire.
func (inbox *Inbox) GetExpiry(hour message.Hour) clock.Network {
	return (hour + 1 + inbox.lifetimeHours).Start()
}

// IsExpired reports whether the messages of hour can no longer be delivered. An
// hour whose keys are forgotten stays expired even if the clock steps back.
func (inbox *Inbox) IsExpired(now clock.Network, hour message.Hour) bool {
	return hour < max(inbox.GetFirstLiveHour(now), inbox.log.FirstIndexedHour())
}

// GetFirstLiveHour returns the first hour whose messages have not reached their expiry.
func (inbox *Inbox) GetFirstLiveHour(now clock.Network) message.Hour {
	return max(message.GetHour(now), inbox.lifetimeHours) - inbox.lifetimeHours
}

// Add delivers added, and the orphans that it unblocks, or holds it as an orphan.
func (inbox *Inbox) Add(now clock.Instant, added *message.Message) Result {
	return inbox.addMessage(now, added, false)
}

// AddVouched is Add for a message that a quorum of neighbors has delivered. Its hour may be up to a
// lifetime ahead, as after network time has stepped back.
func (inbox *Inbox) AddVouched(now clock.Instant, added *message.Message) Result {
	return inbox.addMessage(now, added, true)
}

// isPremature reports whether a message's hour is too far ahead. A successor has at least the hour of its predecessor.
func (inbox *Inbox) isPremature(now clock.Network, added *message.Message, isVouched bool) bool {
	switch lastHour := message.GetHour(now) + 1; {
	case added.Hour() <= lastHour, isVouched && added.Hour() <= lastHour+inbox.lifetimeHours:
		return false
	case !added.HasPredecessor() || added.PredecessorFingerprint().Hour != added.Hour():
		return true
	}
	found, _ := inbox.findPredecessor(added)
	return !found.IsLogged
}

func (inbox *Inbox) addMessage(now clock.Instant, added *message.Message, isVouched bool) Result {
	key := inbox.GetKey(added.Fingerprint())
	switch found, err := inbox.FindMessage(added); {
	case found.IsLogged && found.Hour != key.Hour:
		return ResultRejected // unlike a duplicate, it counts as load
	case found.IsLogged || inbox.HasOrphan(key):
		return ResultDuplicate
	case err != nil:
		return ResultUndecided
	}
	if inbox.isPremature(now.Network, added, isVouched) {
		return ResultDeferred // this node's clock may be the wrong one
	}
	if !inbox.isDeliverable(now.Network, added.Hour(), added.Tag(), added.Sequence()) {
		inbox.counters.Increment(counter.MessageRejected)
		return ResultRejected
	}
	switch result := inbox.checkIndexedGaps(added); result {
	case ResultDelivered:
	case ResultOrphaned:
		if result = inbox.addOrphan(now.Local, key, added); result == ResultOrphaned {
			inbox.GetOrphan(key).isSuperseded = true
		}
		return result
	default:
		return result
	}
	switch isResolved, err := inbox.resolvePredecessor(now.Network, added); {
	case err != nil:
		return ResultUndecided
	case !isResolved:
		return inbox.addOrphan(now.Local, key, added)
	}
	inbox.deliver(now.Network, []*message.Message{added})
	return ResultDelivered
}

// SkipMessage gives up on a message that orphans are waiting for: it records a
// gap and delivers the orphans. It returns false if it cannot rule out a delivery out of order.
func (inbox *Inbox) SkipMessage(now clock.Network, key message.Key) (bool, error) {
	hasRoom, successors := inbox.reserveChannelGap(now), inbox.orphans.byPredecessor[key.Short]
	if !hasRoom && key.Hour >= inbox.getIndexedGapEnd() {
		return false, nil
	}
	for _, held := range successors {
		if gapEnd, err := inbox.findIndexedGap(held.Tag, key.Hour); gapEnd > 0 || err != nil {
			return false, err
		}
	}
	for _, held := range successors {
		if gap := (Gap{Tag: held.Tag, Sequence: held.sequence - 1, Hour: key.Hour}); gap.Sequence > inbox.getChannelGap(gap.Tag).Sequence {
			if !hasRoom {
				gap.From = indexedGapMark
				inbox.recentGaps.Set(gap.Tag, gap)
			} else if held.isRenewable {
				gap.Hour += inbox.GetRenewalSpan() // the gap must outlast every version
			}
			inbox.recordChannelGap(now, gap)
		}
	}
	inbox.deliver(now, inbox.orphans.takeSuccessors(key))
	// Orphans behind the new gap can never be delivered, and would await a repair for ever.
	for _, held := range slices.Clone(inbox.orphans.byAge) {
		if !inbox.isDeliverable(now, held.Fingerprint.Hour, held.Tag, held.sequence) {
			inbox.orphans.remove(held)
		}
	}
	return true, nil
}

// Expire applies a change of the hour. Call it only while network time is trusted.
func (inbox *Inbox) Expire(now clock.Network) {
	// Keys outlive their messages by another lifetime, so that a successor can tell
	// an expired predecessor that was delivered from one that was not, and until all later versions have expired.
	span := inbox.GetRenewalSpan()
	firstIndexedHour := max(inbox.GetFirstLiveHour(inbox.steady.limit(now)), span) - span
	if firstIndexedHour > inbox.log.FirstIndexedHour() {
		inbox.log.ForgetHoursBefore(firstIndexedHour)
		inbox.dropChannelGapsBefore(firstIndexedHour)
	}
	inbox.sweepOrphans(now)
}

// sweepOrphans runs releaseOrphans once per hour.
func (inbox *Inbox) sweepOrphans(now clock.Network) {
	if firstLiveHour := inbox.GetFirstLiveHour(now); firstLiveHour != inbox.sweptHour {
		inbox.sweptHour = firstLiveHour
		inbox.releaseOrphans(now)
	}
}

// SetTimeTrusted says whether a majority stands behind network time. A minority's
// time may be far ahead, and a predecessor skipped as expired would then arrive later.
func (inbox *Inbox) SetTimeTrusted(now clock.Network, isTrusted bool) {
	wasDoubtful := inbox.isTimeDoubtful
	if inbox.isTimeDoubtful = !isTrusted; isTrusted && wasDoubtful {
		inbox.releaseOrphans(now)
	} else if isTrusted {
		inbox.sweepOrphans(now) // Expire waits for a settled clock, which takes minutes after a start
	}
}

// releaseOrphans adds again the orphans whose predecessors have expired.
func (inbox *Inbox) releaseOrphans(now clock.Network) {
	inbox.keepExpiredOrphans(now)
	for _, held := range slices.Clone(inbox.orphans.byAge) {
		if !inbox.HasOrphan(held.key) || !inbox.IsExpired(now, held.Predecessor.Hour) {
			continue
		}
		if body := inbox.orphans.takeBody(held); body != nil {
			inbox.Add(clock.Instant{Local: held.AddedAt, Network: now}, body)
		}
	}
	inbox.releaseExpiredOrphans(now)
}

// isDeliverable reports whether a message is unexpired and not behind a gap.
func (inbox *Inbox) isDeliverable(now clock.Network, hour message.Hour, tag message.Tag, sequence uint32) bool {
	return !inbox.IsExpired(now, hour) && sequence > inbox.getChannelGap(tag).Sequence
}

// resolvePredecessor reports whether successor need not wait. It records a gap
// for a predecessor that expired without being delivered.
func (inbox *Inbox) resolvePredecessor(now clock.Network, successor *message.Message) (bool, error) {
	if !successor.HasPredecessor() {
		return true, nil
	}
	predecessor := successor.PredecessorFingerprint()
	// Nodes differ in which expired gaps they keep, so those must not resolve an unexpired predecessor.
	if gap := inbox.getChannelGap(successor.Tag()); successor.Sequence()-1 == gap.Sequence && predecessor.Hour <= gap.Hour {
		return true, nil
	}
	if found, err := inbox.findPredecessor(successor); found.IsLogged || err != nil {
		return found.IsLogged, err
	}
	if inbox.isTimeDoubtful || !inbox.IsExpired(now, predecessor.Hour) {
		return false, nil
	}
	// successor rules out all earlier messages, so the expired orphans among them need not wait.
	isEarlier := func(kept *message.Message) bool { return kept.Sequence() < successor.Sequence() }
	if isPredecessor(inbox.deliverExpiredOrphans(now, successor.Tag(), isEarlier), successor) {
		return true, nil
	}
	// The index no longer shows whether an older predecessor was delivered. It is taken to be,
	// unless it may lie in a time gap or its sender does not state that it is final.
	if predecessor.Hour >= inbox.log.FirstIndexedHour() || successor.FinalSequence()+1 < successor.Sequence() ||
		inbox.mayHaveMissedHour(predecessor.Hour) {
		inbox.recordChannelGap(now, Gap{Tag: successor.Tag(), Sequence: successor.Sequence() - 1, Hour: predecessor.Hour})
	}
	return true, nil
}

func (inbox *Inbox) recordChannelGap(now clock.Network, gap Gap) {
	// The gap of an expired predecessor must hold too, because network time can step back.
	if gap.Sequence > inbox.channelGaps[gap.Tag].Sequence && len(inbox.channelGaps) < MaxChannelGapCount {
		inbox.channelGaps[gap.Tag] = gap
	}
	inbox.supersedeOrphans(gap)
	inbox.AppendGap(gap, now)
	inbox.counters.Increment(counter.GapRecorded)
}

// deliver appends messages whose predecessors are resolved, and their orphans.
func (inbox *Inbox) deliver(now clock.Network, queue []*message.Message) {
	for ; len(queue) > 0; queue = queue[1:] {
		if !inbox.isDeliverable(now, queue[0].Hour(), queue[0].Tag(), queue[0].Sequence()) {
			inbox.counters.Increment(counter.MessageRejected)
			continue
		}
		key := inbox.appendMessage(now, queue[0])
		if queue[0].IsRenewable() {
			queue = inbox.dropOtherVersions(queue, key.Short)
		}
		queue = append(queue, inbox.orphans.takeSuccessors(key)...)
	}
}

// appendMessage adds delivered to the log and returns its key.
func (inbox *Inbox) appendMessage(now clock.Network, delivered *message.Message) message.Key {
	inbox.log.AppendMessage(delivered, inbox.takeAppendTime(now))
	inbox.counters.Increment(counter.MessageDelivered)
	key := inbox.GetKey(delivered.Fingerprint())
	if delivered.Form() == message.FormRenewed {
		inbox.renewedHours.Set(key.Short, key.Hour)
	} else if delivered.IsRenewable() && delivered.HasPredecessor() {
		inbox.successorHours.Set(key.Short, key.Hour)
	}
	inbox.expiredOrphans.removeThrough(delivered.Tag(), delivered.Sequence())
	return key
}
