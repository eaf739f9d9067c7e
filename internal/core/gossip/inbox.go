package gossip

import (
	"iter"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Inbox is all that gossip uses of an inbox.Inbox.
type Inbox struct {
	messageSource
	messageSink
	listedMessages
	declinedOffers
	checkpointSink
	Chain  *follower.Follower
	Budget *inbox.Budget
	Log    syncedLog
}

// ViewInbox returns gossip's part of full.
func ViewInbox(full *inbox.Inbox) Inbox {
	return Inbox{full, full, full, full, full, full.Chain, &full.Budget, full.Log}
}

// messageSource has what the node offers and serves.
type messageSource interface {
	GetLastSerial() uint64
	ListEntries(after uint64) []*inbox.Entry
	ListStalled() []*inbox.Entry
	FindPooled(short message.ShortID) *inbox.Entry
	CountPooled() int
	GetHeldRanges() [2]chain.Range
	AwaitsSync() bool
	ReadEntry(entry *inbox.Entry) (*message.Message, error)
	ReadLogged(fingerprint message.Fingerprint) (*message.Message, error)
}

// messageSink takes what the neighbors offer and push.
type messageSink interface {
	GetKey(fingerprint message.Fingerprint) message.Key
	RateOffer(key message.Key, hasToken bool) inbox.Need
	HasPoolRoom(hasToken bool) bool
	AwaitsBufferRoom(requestCount int, hasToken bool) bool
	GetTokenMode(now clock.Instant) chain.TokenMode
	RaiseRosterSerial(serial uint64)
	Add(now clock.Instant, added *message.Message) inbox.Result
}

// listedMessages has what the checkpoints list and the node lacks.
type listedMessages interface {
	HasMissing() bool
	ListMissing(priority inbox.Priority, span chain.Range) iter.Seq[message.Fingerprint]
	ListUnopenedPredecessors() []chain.Position
	GetLag(now clock.Local) time.Duration
	IsFetchingHistory() bool
}

// declinedOffers records what the node leaves to its listing.
type declinedOffers interface {
	DiscardsNewSuccessors() bool
	DeclineOffer(now clock.Local, key message.Key, hasToken bool, holderBit uint64, quorum int)
	DiscardOffer(short message.ShortID)
	AddHolder(now clock.Local, holderBit uint64, linkTarget int)
	RemoveHolder(holderBit uint64)
	LacksUnlisted(now clock.Local) bool
}

// checkpointSink takes the chain, and has the evidence of its abandoned branches.
type checkpointSink interface {
	TakesCheckpoints() bool
	HandleCheckpoint(now clock.Instant, checkpoint *chain.Checkpoint) error
	HandleEpoch(now clock.Instant, next *chain.Epoch)
	GetLoss() *chain.Branch
	HandleLoss(reported *chain.Branch)
	GetConflict() *chain.Conflict
	HandleConflict(reported *chain.Conflict)
	ListUncomparedHeads() iter.Seq[*chain.SignedHeader]
	HandleSkippedHead(head *chain.SignedHeader)
}

// syncedLog is the part of an inbox.Log that neither reads nor appends entries.
type syncedLog interface {
	Salt() message.Salt
	End() inbox.Position
	SyncedEnd() inbox.Position
	ScheduleSync(delay time.Duration)
	StoredProgress() *inbox.Progress
}
