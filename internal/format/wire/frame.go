// Package wire defines what nodes send to each other, and its encoding: packets
// for the datagram transport and frames for gossip links. The core works on the
// structs, so a simulator may pass them on without encoding them.
package wire

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/extension"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Version is the version of the packet and frame encodings. The transport puts
// it in every datagram and negotiates it for every link.
const Version = 2

// Limits on one Frame. ParseFrame enforces them.
const (
	MaxFrameSize = 544 << 10
	// MaxAnnouncedCount bounds the runs, and the short IDs of all runs together.
	MaxAnnouncedCount = 4096
	// MaxRequestCount bounds Requests, and also Bodies.
	MaxRequestCount = 48
	// MaxQueryCount bounds Queries, and also Answers and AncestorQueries.
	MaxQueryCount = 64
	// MaxListingCount bounds Listing.Keys.
	MaxListingCount = 1024
	// MaxAncestorCount bounds Ancestors.
	MaxAncestorCount = 1024
	// MaxBitmapSize holds one bit for each member of the largest roster.
	MaxBitmapSize = 129 << 10
	// MaxCertificateSize bounds RosterOffer.Certificate.
	MaxCertificateSize = roster.MaxCertificateSize
)

// LinkID identifies one gossip connection. The driver assigns it and never
// reuses it within a process.
type LinkID uint64

// Stream is one of the ordered announcement sequences in each direction of a link.
type Stream uint8

// The streams, in the order in which their bodies are requested.
const (
	// StreamLive announces the log from where it ended when the link was set up, or
	// from shortly before if the history is long.
	StreamLive Stream = iota
	// StreamOrphan announces messages that still await their predecessor. Its
	// positions number the announcer's orphans, not its log.
	StreamOrphan
	// StreamHistory announces the part of the log before StreamLive.
	StreamHistory
	StreamCount
)

// Frame is everything that a node has for one neighbor at one moment, so that it
// all shares one write. It is immutable once it has been handed over.
type Frame struct {
	// Hello is set in the first frame in each direction.
	Hello *Hello
	// Range answers the neighbor's Hello, and is repeated when MissedUntil rises.
	Range *Range
	// Status is set periodically, and whenever Runs is not empty.
	Status *Status
	Runs   []Run
	// Requests ask for announced bodies.
	Requests []Request
	// Bodies answer Requests in order. Nil means no longer available.
	Bodies []*message.Message
	// Queries ask about missing predecessors.
	Queries []message.Fingerprint
	// Answers answer Queries in order.
	Answers []Answer
	// Bitmap is the next item of the link's availability.Stream, not yet verified.
	Bitmap []byte
	// RosterOffer goes to a neighbor with an older roster, which then pulls it.
	RosterOffer   *RosterOffer
	RosterRequest *RosterRequest
	RosterChunk   *RosterChunk
	// DeclinedEnd, unless it is 0, says that Status.Settled passes entries before this
	// position of the receiver's log that the sender could not deliver.
	DeclinedEnd uint64
	// Listing answers ListingRequest. One request may be unanswered at a time.
	ListingRequest *ListingRequest
	Listing        *Listing
	// AncestorQueries name missing predecessors of orphans. Ancestors offer each such message
	// after its own predecessors. They are hints: a query need not be answered. Without a query,
	// Ancestors offer what a Listing has left out.
	AncestorQueries []message.Fingerprint
	Ancestors       []LogEntry
	// HistoryEnd, unless it is 0, extends the receiver's StreamHistory to this position, because
	// the sender settles positions of StreamLive before it without having delivered them.
	HistoryEnd   uint64
	Postponement *Postponement
	// ChannelPage answers ChannelQuery, which names a missing message. One query may be unanswered at a time.
	ChannelQuery *message.Fingerprint
	ChannelPage  *ChannelPage
	// UnknownFields are the optional extension fields of a later release, which this build skips.
	UnknownFields []extension.Field
}

// ChannelPage says that the first EntryCount Ancestors are the queried message and its predecessors, newest first.
type ChannelPage struct {
	EntryCount int
	// Next is the predecessor of the last of them, or zero.
	Next message.Fingerprint
}

// LogEntry is a message in the sender's log, with its key under the receiver's salt.
type LogEntry struct {
	Position uint64
	Key      message.Key
}

// ListingRequest asks for the keys of the log entries from time From and position First on.
type ListingRequest struct {
	From  clock.Network
	First uint64
	// IsForRemoved asks for the entries that retention has removed instead of the retained ones.
	IsForRemoved bool
}

// Listing has the keys of consecutive log entries from First, under the salt of its
// receiver. An entry without a message has the zero key. Fewer than MaxListingCount
// keys mean that the log ends there.
type Listing struct {
	First uint64
	Keys  []message.Key
	// Removal is set if the keys are those of removed entries. A short page then ends those.
	Removal *RemovalReport
}

// RemovalReport explains the sender's Range.MissedUntil.
type RemovalReport struct {
	// Retention has removed the entries before End, which were logged until RemovedUntil.
	End          uint64
	RemovedUntil clock.Network
	// UnlistedUntil is the time before which the sender lacks messages that it does not list.
	UnlistedUntil clock.Network
	// IsUndecided: the sender may yet find that it has missed further messages.
	IsUndecided bool
}

// RosterOffer says that the sender can serve a roster.
type RosterOffer struct {
	Serial uint64
	// Certificate is the encoding of a roster.Certificate, not yet verified.
	Certificate []byte
}

// RosterRequest asks for the chunk of roster Serial that starts at member First.
type RosterRequest struct {
	Serial uint64
	// BaseSerial names the roster whose entries the chunk may omit, or is 0.
	BaseSerial uint64
	First      roster.Index
}

// RosterChunk answers a RosterRequest.
type RosterChunk struct {
	Serial uint64
	roster.Chunk
}

// Hello tells a neighbor how and from when to announce.
type Hello struct {
	Salt          message.Salt
	CompleteUntil clock.Network
	// IsQuiet, from the dialer, says that neither side announces on this link.
	IsQuiet bool
}

// Range gives the first position of each stream. StreamHistory ends where
// StreamLive starts, until a Frame.HistoryEnd extends it.
type Range struct {
	First [StreamCount]uint64
	// MissedUntil: the announcer lacks messages delivered before this time.
	MissedUntil clock.Network
}

// Status reports the sender's progress on the link.
type Status struct {
	// Settled is, for each stream that the sender receives, the position before
	// which it needs nothing more and has synced what it took.
	Settled [StreamCount]uint64
	// AnnouncedUntil: with this frame, the streams cover all that the sender logged
	// before this time.
	AnnouncedUntil clock.Network
	// HopSuccess is the sender's own estimate of the share of cells that survive a
	// hop, scaled to 1..255, or 0 if it has none.
	HopSuccess uint8
	// IsCaughtUp: the sender believes that its own log is complete.
	IsCaughtUp bool
	// RosterSerial identifies the newest roster that the sender holds.
	RosterSerial uint64
}

// Run announces messages of one hour at consecutive positions from First.
// Positions that a stream skips hold no message, or one that the acceptor of the
// link has announced from its own log. A Run without ShortIDs only skips.
type Run struct {
	Stream   Stream
	First    uint64
	Hour     message.Hour
	ShortIDs []message.ShortID
}

func (run *Run) getEnd() uint64 { return run.First + uint64(len(run.ShortIDs)) }

// isContinuedBy reports whether next is encoded by its distance from run, which may be nil.
func (run *Run) isContinuedBy(next *Run) bool {
	return run != nil && next.Stream == run.Stream && next.Hour == run.Hour && next.First >= run.getEnd()
}

// Request names an announced message by its position.
type Request struct {
	Stream Stream
	// IsTokenRequired asks for nil in place of a body that has no token.
	IsTokenRequired bool
	Position        uint64
}

// Presence says whether a node can serve a message.
type Presence uint8

// The values of Presence.
const (
	// PresenceUnknown: the node has not delivered the message.
	PresenceUnknown Presence = iota
	// PresenceMissed: the node has not delivered the message, which may lie in a time gap of its log.
	PresenceMissed
	// PresenceRemoved: the node has delivered the message, and retention has removed it.
	PresenceRemoved
	// PresenceLogged: the body is at Answer.Position of the node's log.
	PresenceLogged
)

// IsDelivered reports whether the node has delivered the message.
func (presence Presence) IsDelivered() bool { return presence >= PresenceRemoved }

// Answer answers one query.
type Answer struct {
	Presence Presence
	Position uint64
}
