package inbox

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Position numbers the entries of one node's log, starting at 0. An entry is a
// message or a gap.
type Position uint64

// Gap is a log entry that stands for messages that this node cannot obtain.
type Gap struct {
	// Tag, Sequence and Hour name the last missing message of one channel. That
	// message and all earlier ones of the channel are never delivered afterwards.
	// Sequence is 0 in a time gap, and a Tag then limits it to one blocked channel.
	Tag      message.Tag
	Sequence uint32
	Hour     message.Hour
	// From and Until delimit a time gap: messages that the network delivered in
	// this interval may be missing. From is 0 if the node started with no log.
	// In a channel gap, From is 0 or indexedGapMark.
	From, Until clock.Network
}

// IsChannelGap distinguishes a channel gap from a time gap.
func (gap Gap) IsChannelGap() bool { return gap.Sequence > 0 }

// HasTag reports whether the gap concerns only the channel with its Tag.
func (gap Gap) HasTag() bool { return gap.Tag != message.Tag{} }

// Progress records how far the log is known to agree with the network. A stale
// value is safe: it only causes more announcements after a restart.
type Progress struct {
	// CompleteUntil: the log has every message that neighbors logged earlier,
	// apart from the time gaps that it records.
	CompleteUntil clock.Network
	// MissedUntil is the end of the latest time gap.
	MissedUntil clock.Network
	// SpreadEnd: enough neighbors hold every entry before this position. It moves
	// back when they turn out to have lost some.
	SpreadEnd Position
	// FloodEnd: neighbors in strict mode may have acknowledged entries before this
	// position without taking them.
	FloodEnd Position
	// RefusedFrom, unless it is 0, limits CompleteUntil: strict mode has refused messages
	// that neighbors logged from this time on, and the network may hold some of them.
	RefusedFrom clock.Network
}

// Spread is how many neighbors have announced a log entry themselves.
type Spread uint8

// The values of Spread, in ascending order.
const (
	SpreadFew Spread = iota
	// SpreadCorroborated: enough for a node in strict mode to take it without a token.
	SpreadCorroborated
	// SpreadQuorum: enough for acceptance.
	SpreadQuorum
)

// Log is the delivery log as the core sees it. The driver implements it, as
// storage is injected into a Raft core. No method waits for a sync: appends are
// buffered, visible to every method at once, and become durable in order as
// SyncedEnd advances. The core calls it from one goroutine at a time.
//
// An error always means that the answer is unknown for now, because a read has failed
// or is still in progress. The caller must draw no conclusion and call again later.
// Permanent damage is not an error: such an entry reads like a gap. Unsynced entries
// never cause an error.
type Log interface {
	// Salt is chosen at random when the log is created and never changes.
	Salt() message.Salt
	// Start is the first position that retention has not removed.
	Start() Position
	// End is the position of the next append.
	End() Position
	// SyncedEnd is the first position that is not yet durable. Readers of the
	// node's API see only entries before it.
	SyncedEnd() Position
	// IsSyncFailing reports whether the latest sync has failed, as on a full disk. A slow one has not.
	IsSyncFailing() bool
	// RemovedUntil is the append time of the newest entry that retention has
	// removed, or 0 if it has removed none.
	RemovedUntil() clock.Network
	// ListRemoved returns the removed entries from append time from and position first on, which are
	// fewer than maxCount only at Start. It returns nil if the log no longer knows one of them.
	ListRemoved(from clock.Network, first Position, maxCount int) (*RemovedPage, error)
	// LostUntil is that of the node's Watermark when the log was opened.
	LostUntil() clock.Network
	// SetRetentionTime sets the only time against which retention measures the age of
	// append times. Before the first call, it removes nothing for its age.
	SetRetentionTime(now clock.Network)

	// AppendMessage and AppendGap add an entry. An appendTime earlier than the
	// previous entry's is raised to 1 ns after that, so that the Watermark still advances.
	AppendMessage(appended *message.Message, appendTime clock.Network)
	AppendGap(gap Gap, appendTime clock.Network)

	// Find returns the position of the message with this key under Salt, even if
	// retention has removed the entry. It has no false negatives for hours from
	// FirstIndexedHour on. It finds an indexed gap by Gap.GetFingerprint.
	Find(key message.Key) (position Position, isLogged bool, err error)
	// FindVersion is Find for the keys with short in all hours from firstHour on.
	FindVersion(short message.ShortID, firstHour message.Hour) (LoggedVersion, error)
	// FindFirstAfter returns the first position, at least Start, whose append time
	// is at least appendTime, or End if there is none. With an error, it returns a
	// lower bound of that position.
	FindFirstAfter(appendTime clock.Network) (Position, error)
	// ReadMessage returns nil if position is a gap, removed, damaged or past End.
	ReadMessage(position Position) (*message.Message, error)
	// ReadFingerprints fills fingerprints from position first on and returns the
	// count, which is less than len(fingerprints) only at End or with an error. Gaps
	// and removed or damaged entries yield the zero Fingerprint.
	ReadFingerprints(first Position, fingerprints []message.Fingerprint) (int, error)

	// FirstIndexedHour is the highest value ever passed to ForgetHoursBefore.
	FirstIndexedHour() message.Hour
	// ForgetHoursBefore lets the log drop the keys and channel gaps of earlier
	// hours. The new FirstIndexedHour is durable before anything is dropped.
	ForgetHoursBefore(hour message.Hour)
	// ReadChannelGaps returns the unindexed channel gaps with an Hour from FirstIndexedHour
	// on, even if retention has removed their entries, as far as LimitChannelGaps keeps
	// them. It is called at start-up.
	ReadChannelGaps() []Gap

	// Progress returns the last value passed to SetProgress. After a restart it
	// returns an earlier or equal one, never one set after an entry that was lost.
	Progress() Progress
	SetProgress(progress Progress)
}
