package inbox

import (
	"sort"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// entryState is the stage of an Entry.
type entryState uint8

const (
	// entryPooled: the message has no verdict.
	entryPooled entryState = iota
	entryListed
	// entryDropped: the node does not offer the message any more.
	entryDropped
)

// Entry is a message that the node offers to its neighbors: one in the pool, or a listed one that has just arrived.
type Entry struct {
	// Serial numbers the entries of one process in the order of their arrival, from 1.
	Serial      uint64
	Fingerprint message.Fingerprint
	Token       chain.TokenPrefix
	AddedAt     clock.Local
	// HolderBits, ReleasedAt and IsPushed belong to the gossip.
	HolderBits uint64
	ReleasedAt clock.Local
	IsPushed   bool

	// body is nil if the log has the same bytes at position.
	body     *message.Message
	position Position
	// predecessor is 0 for a first message, and after a restart.
	predecessor message.ShortID
	// addedHeadCount is pool.headCount at AddedAt.
	addedHeadCount uint32
	// PayloadSize is 0 for an entry from before a restart.
	PayloadSize uint16
	state       entryState
	isDelivered bool
	isRenewed   bool
	// isReplay is the result of isRationedReplay at its arrival.
	isReplay bool
	// isRestored: a restart or a new epoch has returned it to the pool.
	isRestored bool
}

// IsPooled reports whether the message awaits a verdict.
func (entry *Entry) IsPooled() bool { return entry.state == entryPooled }

// GetPredecessor returns 0 for a first message, and for an entry from before a restart.
func (entry *Entry) GetPredecessor() message.ShortID { return entry.predecessor }

// IsOffered reports whether the node still offers the message.
func (entry *Entry) IsOffered() bool { return entry.state != entryDropped }

func (inbox *Inbox) newEntry(body *message.Message, state entryState) *Entry {
	entry := &Entry{Fingerprint: body.Fingerprint(), Token: chain.GetTokenPrefix(body), body: body, state: state, isRenewed: body.Form() == message.FormRenewed}
	entry.PayloadSize = uint16(len(body.Payload()))
	if body.HasPredecessor() {
		entry.predecessor = inbox.getShortID(body.PredecessorID())
	}
	return entry
}

// enqueueEntry has entry offered to the neighbors.
func (inbox *Inbox) enqueueEntry(entry *Entry) {
	p := &inbox.pool
	if entry.predecessor == 0 {
		p.firstMessageCount++
	}
	p.lastSerial++
	entry.Serial, entry.AddedAt, entry.addedHeadCount = p.lastSerial, inbox.now.Local, p.headCount
	p.queue = append(p.queue, entry)
}

// GetLastSerial returns the Serial of the newest entry, or 0.
func (inbox *Inbox) GetLastSerial() uint64 { return inbox.pool.lastSerial }

// ListEntries returns the entries with a higher Serial than after, in ascending order. They include
// every pooled one. The slice is valid until the next Tick, and the caller must not modify it.
func (inbox *Inbox) ListEntries(after uint64) []*Entry {
	queue := inbox.pool.queue
	queue = queue[len(queue)-int(min(inbox.pool.lastSerial-after, uint64(len(queue)))):]
	if len(queue) == 0 || queue[0].Serial > after {
		return queue
	}
	return queue[sort.Search(len(queue), func(index int) bool { return queue[index].Serial > after }):]
}

// ReadEntry returns an entry's message, or nil if the node no longer has it. An error means that the answer is unknown for now.
// A message that the log has lost leaves the pool, so that its sender or a neighbor supplies it again. Nobody repeats a void one.
func (inbox *Inbox) ReadEntry(entry *Entry) (*message.Message, error) {
	if entry.body != nil || !entry.isDelivered {
		return entry.body, nil
	}
	body, err := inbox.Log.ReadMessage(entry.position)
	if body == nil && err == nil && entry.IsPooled() && !inbox.isUnlisted(entry) {
		inbox.dropForRepeat(entry)
	}
	return body, err
}

// ReadLogged is ReadEntry for a version of a delivered message that fills a position with fingerprint.
func (inbox *Inbox) ReadLogged(fingerprint message.Fingerprint) (*message.Message, error) {
	found, err := inbox.findRetainedVersion(fingerprint)
	if !found.IsLogged {
		return nil, err
	}
	return inbox.Log.ReadMessage(found.Position)
}
