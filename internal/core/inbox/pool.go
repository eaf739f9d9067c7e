package inbox

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/recent"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Bounds of the pool. Entries without a token may fill half of each.
const (
	// maxPooledCount holds 10 minutes of 200 messages a second in that half.
	maxPooledCount = 1 << 18
	// maxBufferedCount bounds the pooled bodies in memory.
	maxBufferedCount = 1 << 13
	// maxReplayCount bounds the repeats of messages below the floor while tokens are enforced, because anyone can send those with their original tokens.
	maxReplayCount = 64
)

const (
	// offerLifetime is how long a listed entry stays in the queue, so that every link that keeps up offers it.
	offerLifetime = 2 * time.Second
	// belowBarLifetime bounds the stay of a message that may be a replay, which gets no verdict.
	belowBarLifetime = time.Minute
	// maxPooledHeadCount bounds the stay of any other while the chain advances, because it holds back retention.
	maxPooledHeadCount = chain.HourClosingDelay
	// maxDoubtfulHeadCount does so for one that may reach no directory: other nodes can know its
	// token as spent, or take a restored one for listed.
	maxDoubtfulHeadCount = 2 * chain.OrphanLifetime
	// maxUnjudgedHeadCount does so for one whose verdict this node may have missed (mayHaveMissedVerdict). It
	// outlasts the 2 minutes for which a sender awaits a verdict after a gap or a loss, and so causes no repeat.
	maxUnjudgedHeadCount = 2 * maxDoubtfulHeadCount
	// refusalLifetime is how long the offers of a dropped message are ignored. It outlasts those that
	// were in flight, and ends before the sender's repeat.
	refusalLifetime = 5 * time.Second
	refusalCapacity = 1 << 13
)

// pool holds the messages that have no verdict. It never evicts one for another.
type pool struct {
	// queue has the pooled entries, and others that are recent or not swept yet, in ascending order of Serial.
	queue             []*Entry
	lastSerial        uint64
	firstMessageCount uint64
	byShort           map[message.ShortID]*Entry
	byToken           map[chain.TokenPrefix]*Entry
	bufferedCount     int
	// replayCount entries have isReplay set.
	replayCount int
	// stalledCount of the buffered entries were overdue at the last sweep.
	stalledCount int
	// headCount is the number of heads that this process has applied.
	headCount uint32
	// resumedAt is the arrival of the first head since the chain was last stale.
	resumedAt         clock.Local
	refusedAt         recent.Map[message.Key, clock.Local]
	areTokensEnforced bool
	// tokenModulus is that of the key under which the entries' tokens are valid.
	tokenModulus [message.IssuerSignatureSize]byte
}

func newPool() pool {
	return pool{
		byShort: map[message.ShortID]*Entry{}, byToken: map[chain.TokenPrefix]*Entry{},
		refusedAt: recent.Map[message.Key, clock.Local]{Capacity: refusalCapacity},
	}
}

func hasRoom(count, maxCount int, hasToken bool) bool {
	return count < maxCount/2 || hasToken && count < maxCount
}

// Need says why a node would download an offered message.
type Need uint8

// The values of Need.
const (
	NeedNone Need = iota
	// NeedUnlisted: the pool would take it.
	NeedUnlisted
	// NeedListed: it has a position.
	NeedListed
)

// RateOffer returns whether the node needs the message with key.
func (inbox *Inbox) RateOffer(key message.Key, hasToken bool) Need {
	if inbox.pool.byShort[key.Short] != nil {
		return NeedNone
	}
	if listed := inbox.slots.byShort[key.Short]; listed != nil {
		if inbox.needsRequest(listed) && inbox.isSelected(listed) {
			return NeedListed
		}
		return NeedNone
	}
	if refusedAt, exists := inbox.pool.refusedAt.Get(key); !inbox.isAdmissible(key.Hour, hasToken) || exists && inbox.now.Local.Sub(refusedAt) < refusalLifetime {
		inbox.Counters.Increment(counter.OfferRefused)
		return NeedNone
	}
	// Without an answer from the log, forwarding matters more than a second download.
	logged, isLogged, _ := inbox.Log.FindOffered(key)
	if isLogged && (!inbox.earlyKeys.contains(key.Short) && !inbox.mayBeUnlisted(logged) || inbox.isRationedReplay(logged) && inbox.pool.replayCount >= maxReplayCount) {
		return NeedNone
	}
	return NeedUnlisted
}

// FindPooled returns the pooled entry of any version of a message, or nil.
func (inbox *Inbox) FindPooled(short message.ShortID) *Entry { return inbox.pool.byShort[short] }

// IsPooled reports whether any version of a message awaits its verdict at this node, or would without the Budget.
func (inbox *Inbox) IsPooled(id message.ID) bool {
	short := inbox.getShortID(id)
	return inbox.FindPooled(short) != nil || inbox.isDeclinedSpread(short)
}

// HasOtherHolder reports whether an outbound neighbor has offered a pooled message.
func (inbox *Inbox) HasOtherHolder(id message.ID) bool {
	entry := inbox.FindPooled(inbox.getShortID(id))
	return entry != nil && entry.HolderBits != 0
}

// CountPooled returns the number of messages that await a verdict.
func (inbox *Inbox) CountPooled() int { return len(inbox.pool.byShort) }

// CountFirstMessages returns the number of single tips and starts of channels that this process has offered.
func (inbox *Inbox) CountFirstMessages() uint64 { return inbox.pool.firstMessageCount }

// HasPoolRoom reports whether the pool can take one more message.
func (inbox *Inbox) HasPoolRoom(hasToken bool) bool {
	return hasRoom(inbox.CountPooled(), maxPooledCount, hasToken)
}

// HasBufferRoom reports whether the pool can take one more message that NeedsListing.
func (inbox *Inbox) HasBufferRoom(hasToken bool) bool {
	return hasRoom(inbox.pool.bufferedCount, maxBufferedCount, hasToken)
}

// AwaitsBufferRoom reports whether the bodies of requestCount open requests could fill the pool's memory, and most of that becomes
// free within verdictTimeout. An offer does not show whether it needs that memory, so bodies that stay must hold up no download.
func (inbox *Inbox) AwaitsBufferRoom(requestCount int, hasToken bool) bool {
	return !hasRoom(inbox.pool.bufferedCount+requestCount, maxBufferedCount, hasToken) && inbox.pool.stalledCount < maxBufferedCount/4 &&
		inbox.Chain.IsFresh(inbox.now.Local)
}

func (inbox *Inbox) isOverdue(entry *Entry) bool {
	return entry.IsPooled() && inbox.now.Local.Sub(entry.AddedAt) >= verdictTimeout
}

func (inbox *Inbox) isStalled(entry *Entry) bool { return entry.body != nil && inbox.isOverdue(entry) }

// ListStalled returns the overdue entries that a neighbor may have refused, oldest first. It refuses those whose bodies are in
// memory with a full buffer, and void messages while tokens are enforced. No sender repeats a message that stays pooled.
func (inbox *Inbox) ListStalled() (stalled []*Entry) {
	if inbox.pool.stalledCount == 0 && len(inbox.void.Unlisted) == 0 {
		return nil
	}
	for _, entry := range inbox.pool.queue {
		if inbox.isOverdue(entry) && (entry.body != nil || inbox.isUnlisted(entry)) {
			stalled = append(stalled, entry)
		}
	}
	return stalled
}

// isReplayExpired reports whether a message that may be a replay has had no verdict from running directories for belowBarLifetime.
func (inbox *Inbox) isReplayExpired(hour message.Hour, addedAt clock.Local) bool {
	now := inbox.now.Local
	return now.Sub(max(addedAt, inbox.pool.resumedAt)) > belowBarLifetime && inbox.Chain.IsFresh(now) && hour < inbox.getBarHour()
}

// GetOldestPooledAge returns how long the oldest message in the pool has awaited its verdict, or 0.
func (inbox *Inbox) GetOldestPooledAge(now clock.Local) time.Duration {
	if index := slices.IndexFunc(inbox.pool.queue, (*Entry).IsPooled); index >= 0 {
		return now.Sub(inbox.pool.queue[index].AddedAt)
	}
	return 0
}

// GetTokenMode returns the mode that the roster and the chain put in effect.
func (inbox *Inbox) GetTokenMode(now clock.Instant) chain.TokenMode {
	switch {
	case !inbox.Roster.HasTokens():
		return chain.TokensOff
	case inbox.areTokensPermanent():
		return chain.TokensEnforced
	}
	return inbox.Chain.GetTokenMode(now)
}

func (inbox *Inbox) areTokensPermanent() bool {
	return inbox.Roster.HasTokens() && inbox.Roster.Parameters.TokenThresholdPercent == 0
}

// applyTokenMode drops the entries without a valid token when enforcement begins, or the token key changes. A
// directory refuses those, and their senders repeat them only once they have left the pool.
func (inbox *Inbox) applyTokenMode() {
	p := &inbox.pool
	wereEnforced := p.areTokensEnforced
	if modulus := &inbox.Roster.TokenKey.Modulus; *modulus != p.tokenModulus {
		for _, entry := range p.queue {
			entry.Token = 0
		}
		clear(p.byToken)
		inbox.declined.tokenKeyCount++
		p.tokenModulus, wereEnforced = *modulus, false
	}
	if p.areTokensEnforced = inbox.GetTokenMode(inbox.now) == chain.TokensEnforced; p.areTokensEnforced && !wereEnforced {
		for _, entry := range p.queue {
			if entry.IsPooled() && entry.Token == 0 && !inbox.isUnlisted(entry) {
				inbox.dropForRepeat(entry)
			}
		}
	}
}

func (inbox *Inbox) isAdmissible(hour message.Hour, hasToken bool) bool {
	return hour >= inbox.Chain.Head().FirstOpenHour && hour <= inbox.getLastOpenHour() && (hasToken || !inbox.pool.areTokensEnforced)
}

// getLastOpenHour also counts the chain's time, because network time can step back.
func (inbox *Inbox) getLastOpenHour() message.Hour {
	return message.GetHour(max(inbox.now.Network, inbox.Chain.Head().Time)) + 1
}

// mayBeUnlisted reports whether a logged message without an early key can still need a verdict. That includes one
// that is not listed above the floor, because its sender may have missed the listing, and has no other way to learn of it.
func (inbox *Inbox) mayBeUnlisted(logged Position) bool {
	return inbox.precedesHistory(logged) || inbox.earlyKeys.evicted.Contains(chain.Position(logged)) || inbox.isUnoffered(logged)
}

// precedesHistory reports whether the log has the message at logged before all that are listed above the floor.
func (inbox *Inbox) precedesHistory(logged Position) bool {
	floor := inbox.Chain.Head().Floor
	index := slices.IndexFunc(inbox.retention, func(mark RetentionMark) bool { return mark.End > floor })
	return floor > 0 && (index < 0 || logged < inbox.retention[index].Position)
}

// isRationedReplay reports whether a repeat of the message at logged counts toward maxReplayCount.
func (inbox *Inbox) isRationedReplay(logged Position) bool {
	return inbox.pool.areTokensEnforced && inbox.precedesHistory(logged) && !inbox.isUnoffered(logged)
}

func (inbox *Inbox) addToPool(key message.Key, added *message.Message) Result {
	if added.HasToken() {
		inbox.applyTokenMode()
	}
	if inbox.pool.byShort[key.Short] != nil {
		return ResultDuplicate
	}
	if !inbox.isAdmissible(key.Hour, added.HasToken()) || !inbox.HasPoolRoom(added.HasToken()) {
		inbox.Counters.Increment(counter.MessageRejected)
		return ResultRefused
	}
	early, isDelivered := inbox.earlyKeys.byShort[key.Short]
	isDeliverable, isDeliverableSoon := false, false
	if !isDelivered {
		found, err := inbox.FindLogged(added.Fingerprint(), added.Form())
		if found.IsLogged && !inbox.mayBeUnlisted(found.Position) {
			inbox.pool.refusedAt.Set(key, inbox.now.Local) // RateOffer does not find another version.
			return ResultDuplicate
		}
		early.Position, isDelivered = found.Position, found.IsLogged
		isDeliverableSoon = !isDelivered && !NeedsListing(added) && inbox.isAboveBar(added, inbox.Log.FirstIndexedHour())
		isDeliverable = isDeliverableSoon && err == nil && added.Hour() >= inbox.barHour
	}
	isReplay := isDelivered && inbox.isRationedReplay(early.Position)
	// A message that awaits only a read or verdictTimeout may use the reserved half, so that a full buffer stops no early delivery.
	if !isDeliverable && !inbox.HasBufferRoom(added.HasToken() || isDeliverableSoon) || isReplay && inbox.pool.replayCount >= maxReplayCount {
		inbox.pool.refusedAt.Set(key, inbox.now.Local)
		inbox.Counters.Increment(counter.MessageRejected)
		return ResultRefused
	}
	entry := inbox.newEntry(added, entryPooled)
	if entry.isReplay = isReplay; isDelivered {
		inbox.earlyKeys.take(key.Short)
		inbox.migrated.Offered.Add(inbox.getEntryRange(early.Position))
		entry.position, entry.isDelivered = early.Position, true // The log may lack this version's token or hour.
	} else if isDeliverable {
		inbox.deliver(entry)
	}
	inbox.insertPooled(entry)
	return ResultAdded
}

func (inbox *Inbox) insertPooled(entry *Entry) {
	p := &inbox.pool
	inbox.enqueueEntry(entry)
	p.byShort[inbox.GetKey(entry.Fingerprint).Short] = entry
	if entry.Token != 0 {
		p.byToken[entry.Token] = entry
	}
	if entry.body != nil {
		p.bufferedCount++
	}
	if entry.isReplay {
		p.replayCount++
	}
}

func (inbox *Inbox) removePooled(entry *Entry, next entryState) {
	p := &inbox.pool
	entry.state = next
	delete(p.byShort, inbox.GetKey(entry.Fingerprint).Short)
	if entry.Token != 0 {
		delete(p.byToken, entry.Token)
	}
	if entry.body != nil {
		p.bufferedCount--
	}
	if entry.isReplay {
		p.replayCount--
	}
}

// dropPooled removes an entry without a listing. If it was delivered, its early key stays.
func (inbox *Inbox) dropPooled(entry *Entry) {
	if inbox.isUnlisted(entry) {
		inbox.dropUnlisted(entry.position)
	}
	inbox.removePooled(entry, entryDropped)
	inbox.Counters.Increment(counter.PoolEntryDropped)
	if entry.body = nil; entry.isDelivered {
		inbox.earlyKeys.add(inbox.GetKey(entry.Fingerprint).Short, EarlyKey{Fingerprint: entry.Fingerprint, Position: entry.position})
	}
}

// dropForRepeat removes an entry that can be listed only if it is added again.
func (inbox *Inbox) dropForRepeat(entry *Entry) {
	if inbox.dropPooled(entry); entry.isDelivered {
		inbox.migrated.Offered.Remove(inbox.getEntryRange(entry.position)) // No sender repeats a migrated message.
	}
}

// applyVerdictsToPool drops what a new head has set aside, and what carries a token that it has spent.
func (inbox *Inbox) applyVerdictsToPool(head *chain.Checkpoint) {
	p := &inbox.pool
	if !head.Import.IsOpen { // Until then no pooled message gets a verdict.
		p.headCount++
	}
	for _, rejection := range head.Rejections {
		key := inbox.GetKey(message.NewFingerprint(rejection.Hour, rejection.ID))
		entry := p.byShort[key.Short]
		inbox.forgetDeclined(key.Short, rejection)
		if other := p.byToken[rejection.Token]; other != nil && other != entry {
			inbox.dropPooled(other)
		}
		// It can be listed after its pooled predecessor, without a repeat.
		if entry != nil && rejection.Reason == chain.ReasonOrphan && p.byShort[entry.predecessor] != nil {
			continue
		}
		if p.refusedAt.Set(key, inbox.now.Local); entry != nil && rejection.AppliesTo(entry.Fingerprint.Hour) {
			inbox.dropPooled(entry)
		}
	}
	for index := 0; index < len(head.Listings) && len(p.byToken) > 0; index++ {
		if other := p.byToken[head.Listings[index].Token]; other != nil {
			inbox.dropPooled(other)
		}
	}
}

// mayHaveMissedVerdict reports whether the neighbors may be done with entry, and so pass it to no directory. The original of a renewed
// message may be listed in a gap, an undelivered one set aside at a skipped height, and any other listed in a loss.
func (inbox *Inbox) mayHaveMissedVerdict(entry *Entry) bool {
	return entry.isRenewed || !entry.isDelivered || entry.Fingerprint.Hour < getHourAfter(inbox.GetLoss().Head.ReplicatedTime)
}

// sweepPool drops the entries whose stay has ended, and returns the first log position that the others need.
func (inbox *Inbox) sweepPool() Position {
	p, keptFrom := &inbox.pool, inbox.Log.End()
	firstOpenHour := inbox.Chain.Head().FirstOpenHour
	p.queue = slices.DeleteFunc(p.queue, func(entry *Entry) bool {
		age, hour := inbox.now.Local.Sub(entry.AddedAt), entry.Fingerprint.Hour
		switch {
		case !entry.IsPooled():
		case hour < firstOpenHour, inbox.isReplayExpired(hour, entry.AddedAt), p.headCount-entry.addedHeadCount > maxPooledHeadCount,
			(entry.Token != 0 || entry.isRestored) && p.headCount-entry.addedHeadCount > maxDoubtfulHeadCount,
			p.headCount-entry.addedHeadCount > maxUnjudgedHeadCount && inbox.mayHaveMissedVerdict(entry):
			inbox.dropPooled(entry)
		case entry.isDelivered:
			keptFrom = min(keptFrom, entry.position)
		}
		return entry.state == entryDropped || entry.state == entryListed && age > offerLifetime
	})
	return keptFrom
}
