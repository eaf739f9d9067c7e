// Package inbox decides which messages a node forwards and delivers, and in which order.
//
// A message without a verdict is in the pool (pool.go), and may be delivered early if it is an original first message
// (early.go). Every other message is delivered by its position in the chain (slot.go, schedule.go), unless that falls
// below the floor first (gap.go) or exceeds a download budget (budget.go, skip.go). These invariants hold:
//
//   - Each logged message has a done position or an early key, which may be evicted, or lies after the stored Progress.LogEnd.
//   - A message is logged only after its predecessor is, or after a gap over the predecessor is durable.
//   - A relay can serve each position from the floor on whose message it has delivered and marked done (replica.go).
//   - An early delivery has an hour from the bar on, so no gap covers it and no key of it can be lost.
//
// Nothing here can tell which messages are the node's own.
package inbox

import (
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// sweepInterval is the period of the work that visits the whole pool.
const sweepInterval = time.Second

// graceDivisor divides the lifetime into the hours by which a renewal can follow the expiry of the first version.
const graceDivisor = 3

// Result is what became of a message that was added.
type Result uint8

// The values of Result.
const (
	// ResultAdded: the message is new, and is now in the log or in memory.
	ResultAdded Result = iota
	// ResultDuplicate: the node already had the message.
	ResultDuplicate
	// ResultRefused: the message was dropped. It is fetched again if it is listed.
	ResultRefused
)

// Config connects an Inbox to the rest of its node.
type Config struct {
	// Roster is the one in force.
	Roster   *roster.Roster
	Self     roster.Index
	Log      Log
	Counters *counter.Set
	// DownloadRate is the configured Budget.Rate, or 0.
	DownloadRate float64
	// AttachToken returns a message with one of this node's tokens, or nil if there is none.
	AttachToken func(*message.Message) *message.Message
}

// Inbox orders messages into a Log.
type Inbox struct {
	Config
	// Chain changes only through HandleCheckpoint and HandleEpoch.
	Chain  *follower.Follower
	Budget Budget
	// UsesChainTime: the node has no network time, so the head's takes its place.
	UsesChainTime bool
	// IsUnsynchronized: network time is only this host's clock.
	IsUnsynchronized bool

	salt message.Salt
	// now is the time of the latest event. isTimeProven says that a majority has its network time.
	now          clock.Instant
	isTimeProven bool
	nextSweepAt  clock.Local

	pool      pool
	earlyKeys earlyKeySet
	slots     slotTable
	// done, gaps, completeUntil, barHour, openGaps and migrated are as in Progress.
	done, gaps    chain.RangeSet
	completeUntil clock.Network
	barHour       message.Hour
	openGaps      []Gap
	migrated      Migrated
	nextGapAt     clock.Local
	// skippedSequences has the highest sequence of each tag in migrated.ChannelGaps.
	skippedSequences map[message.Tag]uint32

	history   historyOrder
	retention retentionMarks
	// keptFrom is the last value passed to Log.SetRetention.
	keptFrom    Position
	replication replication
	persistence persistence
	change      branchChange
	void        Void
	// This process has pooled Void.Unlisted up to unlistedCursor.
	unlistedCursor Position
	// newMatches date from the present verification, which may find that those messages also have a void position.
	newMatches matchSet
	forks      Forks
	// skipHeadCount is pool.headCount at the latest addition to forks.Skipped.
	skipHeadCount uint32
	skips         skipState
	declined      declinedOffers
}

// New returns an Inbox that resumes from the log's stored Progress.
func New(config Config) *Inbox {
	stored := config.Log.StoredProgress()
	inbox := &Inbox{
		Config: config, salt: config.Log.Salt(), pool: newPool(), earlyKeys: newEarlyKeySet(), slots: newSlotTable(),
		declined: newDeclinedOffers(),
	}
	undoer := follower.Undoer{UndoPositions: inbox.undoAbandoned, UndoBefore: inbox.undoBefore}
	inbox.Chain = follower.New(config.Roster.NetworkID(), config.Log, stored.Epoch, stored.Head, stored.Unverified, undoer)
	inbox.restoreProgress(stored)
	inbox.restoreMigration()
	return inbox
}

// GetKey returns this node's key for a fingerprint.
func (inbox *Inbox) GetKey(fingerprint message.Fingerprint) message.Key {
	return fingerprint.Key(inbox.salt)
}

func (inbox *Inbox) getShortID(id message.ID) message.ShortID {
	return inbox.GetKey(message.NewFingerprint(0, id)).Short
}

// GetRenewalSpan returns the most by which the hours of two released versions of a message may differ.
func (inbox *Inbox) GetRenewalSpan() message.Hour {
	lifetime := message.Hour(inbox.Roster.Parameters.MessageLifetimeHours)
	return lifetime + lifetime/graceDivisor
}

// Tick repeats the work that awaited the log, and applies the passing of time. Call it several times a second.
func (inbox *Inbox) Tick(now clock.Instant, isTimeProven bool) {
	inbox.now, inbox.isTimeProven = inbox.selectTime(now), isTimeProven
	if !inbox.restoreTail() || !inbox.finishBranchChange() {
		return
	}
	inbox.applyTokenMode()
	inbox.Chain.VerifyAncestors()
	inbox.advanceSlots()
	inbox.applyBudget()
	inbox.recordLoss()
	inbox.recordConflict()
	inbox.recordGap()
	inbox.finishMigration()
	inbox.updateCompleteHeight()
	if now.Local >= inbox.nextSweepAt {
		inbox.nextSweepAt = now.Local.Add(sweepInterval)
		inbox.deliverOverdue()
		inbox.offerUnimported()
		inbox.sweepForks()
		inbox.offerUnlisted()
		inbox.applyRetention(inbox.sweepPool())
	}
	inbox.saveProgressIfDue()
}

// Add takes a message from a neighbor or a relay tree. Its signature and token must have been verified.
func (inbox *Inbox) Add(now clock.Instant, added *message.Message) Result {
	if inbox.now = inbox.selectTime(now); inbox.IsRestoring() {
		return ResultRefused
	}
	key := inbox.GetKey(added.Fingerprint())
	delete(inbox.declined.discardedAt, key.Short)
	if listed := inbox.slots.byShort[key.Short]; listed != nil {
		return inbox.fillSlot(listed, added)
	}
	return inbox.addToPool(key, added)
}

// AddListed is Add for a message that a checkpoint has listed. It never enters the pool.
func (inbox *Inbox) AddListed(now clock.Instant, added *message.Message) Result {
	if inbox.slots.byShort[inbox.getShortID(added.ID())] == nil {
		return ResultDuplicate
	}
	return inbox.Add(now, added)
}

// TakesCheckpoints is false while the inbox restores its state or changes its branch. HandleCheckpoint then ignores every checkpoint.
func (inbox *Inbox) TakesCheckpoints() bool { return !inbox.IsRestoring() && inbox.change.epoch == nil }

// HandleCheckpoint verifies a checkpoint of any height, and applies its verdicts.
func (inbox *Inbox) HandleCheckpoint(now clock.Instant, checkpoint *chain.Checkpoint) error {
	if inbox.now = inbox.selectTime(now); !inbox.TakesCheckpoints() {
		return nil
	}
	previous, previousHead, wasFresh := inbox.Chain.Head(), inbox.Chain.GetHeadCheckpoint(), inbox.Chain.IsFresh(now.Local)
	result, err := inbox.Chain.AddCheckpoint(now, checkpoint)
	switch {
	case err != nil:
		inbox.Counters.Increment(counter.CheckpointInvalid)
		return err
	case result == follower.ResultHead:
		inbox.Counters.Increment(counter.CheckpointReceived)
		if inbox.expireDiscarded(checkpoint); !wasFresh {
			inbox.pool.resumedAt = now.Local
		}
		if !checkpoint.ContinuesHistory(previous) {
			inbox.recordSkip(previousHead)
		}
		inbox.compareWithSkipped(checkpoint)
		inbox.recordResumption(previous, checkpoint)
		inbox.recordHead(checkpoint, previous.Listed.End)
		inbox.openPositions(checkpoint, checkpoint.Listed, PriorityUrgent, maxUrgentCount)
		inbox.applyVerdictsToPool(checkpoint)
		inbox.findPredecessors()
		inbox.updateCompleteHeight()
	case result == follower.ResultOtherBranch:
		inbox.recordSkip(previousHead)
		inbox.compareWithSkipped(checkpoint)
		inbox.followBranch(checkpoint)
	case result == follower.ResultStored:
		inbox.compareWithSkipped(checkpoint)
		inbox.openPositions(checkpoint, checkpoint.Listed, PriorityHistory, 0)
		inbox.advanceSlots()
	}
	return nil
}

// FindLogged returns where the log has any version of the message with this fingerprint and form, or its skip.
func (inbox *Inbox) FindLogged(fingerprint message.Fingerprint, form message.Form) (LoggedVersion, error) {
	found, err := inbox.findVersion(fingerprint, form)
	if err == nil && !found.IsLogged && inbox.skips.mayHaveSkips {
		found, err = inbox.findVersion(toSkipFingerprint(fingerprint), form)
		found.IsSkipped = found.IsLogged
	}
	return found, err
}

func (inbox *Inbox) findVersion(fingerprint message.Fingerprint, form message.Form) (LoggedVersion, error) {
	key := inbox.GetKey(fingerprint)
	switch position, isLogged, err := inbox.Log.Find(key); {
	case isLogged:
		return LoggedVersion{IsLogged: true, Hour: key.Hour, Position: position}, nil
	case err != nil || form == message.FormFixed:
		return LoggedVersion{}, err
	}
	var firstHour message.Hour
	if form == message.FormOriginal && !inbox.Log.IsMarkedRenewed(key.Short) {
		firstHour = key.Hour + 1
	}
	found, err := inbox.Log.FindVersion(key.Short, firstHour)
	if found.IsLogged {
		return found, nil
	}
	return found, err
}

func (inbox *Inbox) selectTime(now clock.Instant) clock.Instant {
	if inbox.UsesChainTime {
		now.Network = inbox.Chain.Head().Time
	}
	return now
}

// getAppendTime returns the time with which to date an entry. No later entry can have an earlier one, so a time that only
// a minority has counts at most up to the host's clock, and that clock alone up to the chain's time.
func (inbox *Inbox) getAppendTime() clock.Network {
	if inbox.isTimeProven {
		return inbox.now.Network
	}
	appendTime, head := min(inbox.now.Network, clock.Network(inbox.now.Local)), inbox.Chain.Head()
	if chainTime := max(head.Time, head.FloorTime); inbox.IsUnsynchronized && chainTime != 0 {
		return min(appendTime, chainTime)
	}
	return appendTime
}

// deliver moves an entry's body to the log.
func (inbox *Inbox) deliver(entry *Entry) {
	entry.position, entry.isDelivered = inbox.Log.End(), true
	inbox.Log.AppendMessage(entry.body, inbox.getAppendTime())
	if entry.body.Form() == message.FormRenewed {
		inbox.Log.MarkRenewed(inbox.GetKey(entry.Fingerprint).Short)
	}
	if !inbox.isLate(inbox.Chain.Head().Time) {
		inbox.history.liveLogEnd = entry.position + 1
	}
	entry.body = nil
	inbox.Counters.Increment(counter.MessageDelivered)
}
