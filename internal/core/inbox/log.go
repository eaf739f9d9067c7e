package inbox

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Position numbers the entries of one node's log, starting at 0. An entry is a message, a replica or a
// gap. The order differs from that of chain.Position, and from node to node.
type Position uint64

// Gap is a log entry that stands for messages that this node cannot obtain. A skip uses the fields as NewSkip sets them.
type Gap struct {
	// Tag, Sequence and Hour name the last missing message of one channel. That
	// message and all earlier ones of the channel are never delivered afterwards.
	// Sequence is 0 in a time gap. Only earlier releases wrote time gaps with a Tag.
	Tag      message.Tag
	Sequence uint32
	Hour     message.Hour
	// From and Until delimit a time gap: messages that were listed in this interval
	// may be missing. From is 0 if the node started with no log.
	From, Until clock.Network
}

// IsChannelGap distinguishes a channel gap from a time gap.
func (gap Gap) IsChannelGap() bool { return gap.Sequence > 0 }

// HasTag reports whether the gap concerns only the channel with its Tag.
func (gap Gap) HasTag() bool { return gap.Tag != message.Tag{} && !gap.IsSkip() }

// EarlyKey is a message that the node has delivered, and has not matched to a chain.Position.
type EarlyKey struct {
	Fingerprint message.Fingerprint
	Position    Position
	// IsPooled: the node still offers the message.
	IsPooled bool
}

// RetentionMark says that the log's entries from Position on must stay until the floor reaches End.
type RetentionMark struct {
	End      chain.Position
	Position Position
}

// Progress relates the log's entries before LogEnd to the chain. A restarted node takes the later
// entries for early deliveries, so a stale value is safe. It is immutable once it has been handed over.
type Progress struct {
	LogEnd Position
	// Epoch and Head are the newest that the node knows. Each may be nil.
	Epoch *chain.Epoch
	Head  *chain.Checkpoint
	// Unverified is the result of Follower.GetUnverified.
	Unverified chain.Range
	// Done has the positions that are delivered or in a gap, and Gaps the latter.
	Done, Gaps chain.RangeSet
	// CompleteUntil is the time of a replicated checkpoint up to which all positions are done. No branch that prevails has listed others before it.
	CompleteUntil clock.Network
	// BarHour: a message of an earlier hour may lie in a gap.
	BarHour message.Hour
	// OpenGaps are the channel gaps whose messages may have an hour that is still open.
	OpenGaps []Gap
	// EarlyKeys has at most MaxEarlyKeyCount elements.
	EarlyKeys      []EarlyKey
	RetentionMarks []RetentionMark
	// Apart from IsMatched, Migrated is zero unless a release without checkpoints has written to the log.
	Migrated Migrated
	// MayHaveSkips is durable before the log has a skip. Other logs need no lookup of skips.
	MayHaveSkips bool
	// SkipEnd follows the last position of Done that is a skip.
	SkipEnd chain.Position
	Void    Void
	// EvictedKeys has the log positions of the early keys for which EarlyKeys had no room.
	EvictedKeys chain.RangeSet
	Forks       Forks
	// CatchUps are in ascending order of both fields.
	CatchUps []CatchUp
	// RosterSerial is the highest under which the node may have received messages. That roster may not have been stored.
	RosterSerial uint64
}

// MaxEarlyKeyCount bounds Progress.EarlyKeys.
const MaxEarlyKeyCount = 5 << 16

// Migrated is the state in which a release without checkpoints left the log.
type Migrated struct {
	// LogEnd is the end of the entries that it wrote.
	LogEnd Position
	// The log had every message that the network delivered before CompleteUntil, apart from
	// its time gaps, of which the latest ends at MissedUntil.
	CompleteUntil, MissedUntil clock.Network
	// ChannelGaps are the messages that it had skipped.
	ChannelGaps []Gap
	// Offered has the log positions of those of its entries that are listed, pooled or of no use to the chain.
	Offered chain.RangeSet
	// IsMatched: all positions of chain.Import are done, and the node has recorded any gap before them.
	IsMatched bool
}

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
	follower.Store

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
	// ScheduleSync has the next sync start after delay, instead of at the end of the log's own interval.
	ScheduleSync(delay time.Duration)
	// SyncCheckpoints reports whether the checkpoints of span are durable, and otherwise has them synced at once.
	SyncCheckpoints(span chain.Range) (isSynced bool)
	// SetRetention sets the only time against which retention measures the age of append times.
	// Whatever its limits, retention removes nothing before the first call, nothing from keptFrom
	// on, and nothing from StoredProgress().LogEnd on.
	SetRetention(now clock.Network, keptFrom Position)

	// AppendMessage and AppendGap add an entry. An appendTime earlier than the previous entry's is raised to that.
	// A skip gets the key of its GetSkipFingerprint.
	AppendMessage(appended *message.Message, appendTime clock.Network)
	AppendGap(gap Gap, appendTime clock.Network)
	// AppendReplica is AppendMessage for a version of a message that has been delivered. Readers of the node's API never get it.
	AppendReplica(appended *message.Message, appendTime clock.Network)

	// Find returns the position of the message with this key under Salt, even if retention has
	// removed the entry. It has no false negatives for hours from FirstIndexedHour on. Of several entries, it prefers a retained one.
	Find(key message.Key) (position Position, isLogged bool, err error)
	// FindOffered is Find for a key that a neighbor has chosen. Its reads have their own queue and cache, so that they displace none of Find.
	FindOffered(key message.Key) (position Position, isLogged bool, err error)
	// FindVersion is Find for the keys with short in all hours from firstHour on. It may
	// return a removed entry with an error, which then concerns the search for a retained one.
	FindVersion(short message.ShortID, firstHour message.Hour) (LoggedVersion, error)
	// ReadMessage returns nil if position is a gap, removed, damaged or past End.
	ReadMessage(position Position) (*message.Message, error)
	// ReadAppendTime returns the append time of an entry before End, or an upper bound if it is removed or damaged.
	ReadAppendTime(position Position) (clock.Network, error)
	// ReadFingerprints fills fingerprints from position first on and returns the
	// count, which is less than len(fingerprints) only at End or with an error. Gaps
	// and removed or damaged entries yield the zero Fingerprint.
	ReadFingerprints(first Position, fingerprints []message.Fingerprint) (int, error)

	// FirstIndexedHour is the first hour from which the log has the keys of all that it has delivered.
	// It never falls. The log raises it past an hour before it answers a lookup without keys
	// that it has lost, and still finds the other keys of that hour.
	FirstIndexedHour() message.Hour
	// ForgetHoursBefore raises FirstIndexedHour, and lets the log drop the keys of earlier hours once that is durable.
	ForgetHoursBefore(hour message.Hour)

	// MarkRenewed records that a message has a renewed version. A dishonest sender can date the original any time after that one, so
	// the record is not kept by hour, but in a RenewedSet. It becomes durable with the next Progress, unless the disk is full.
	MarkRenewed(short message.ShortID)
	IsMarkedRenewed(short message.ShortID) bool

	// SetProgress stores progress within 30 s, at once if isUrgent, and at a clean stop. It
	// becomes durable only after the entries before its LogEnd and all earlier checkpoints.
	// Its RosterSerial becomes durable before any later entry.
	SetProgress(progress *Progress, isUrgent bool)
	// StoredProgress returns the latest durable value, which is the zero Progress in a new log.
	// On a full disk, the log may have advanced its LogEnd by adding early keys.
	StoredProgress() *Progress
}

// LoggedVersion is the result of Log.FindVersion. Its other fields are 0 unless IsLogged.
type LoggedVersion struct {
	IsLogged bool
	// IsSkipped: the entry is a skip. Only Inbox.FindLogged sets it.
	IsSkipped bool
	Hour      message.Hour
	Position  Position
}

// HistoryLog is a Log whose readers can list a catch-up's history apart from the live messages between it.
type HistoryLog interface {
	// MarkHistory says that the message with fingerprint, once it is appended,
	// is older than the unmarked entries from catchUpStart on.
	MarkHistory(fingerprint message.Fingerprint, catchUpStart Position)
}
