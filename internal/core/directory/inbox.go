package directory

import (
	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Inbox is all that a Directory uses of an inbox.Inbox.
type Inbox struct {
	poolReader
	chainKeeper
	// Config follows the roster in force.
	*inbox.Config
	Chain *follower.Follower
}

// ViewInbox returns the Directory's part of full.
func ViewInbox(full *inbox.Inbox) Inbox { return Inbox{full, full, &full.Config, full.Chain} }

// poolReader has the messages that await a verdict.
type poolReader interface {
	GetKey(fingerprint message.Fingerprint) message.Key
	GetLastSerial() uint64
	ListEntries(after uint64) []*inbox.Entry
	FindPooled(short message.ShortID) *inbox.Entry
	CountPooled() int
	ReadEntry(entry *inbox.Entry) (*message.Message, error)
}

// chainKeeper stores the checkpoints, and the messages that they list.
type chainKeeper interface {
	IsRestoring() bool
	HandleCheckpoint(now clock.Instant, checkpoint *chain.Checkpoint) error
	AddListed(now clock.Instant, added *message.Message) inbox.Result
	ReadLogged(fingerprint message.Fingerprint) (*message.Message, error)
	IsDone(position chain.Position) bool
	GetSyncedHeight() chain.Height
	StoreProgress()
}
