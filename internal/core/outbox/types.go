package outbox

import (
	"errors"
	"fmt"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Limits on a Submission and on the outbox's tables.
const (
	MaxChannelNameSize    = 128
	MaxIdempotencyKeySize = 256
	MaxChannelCount       = 4096
)

// How long the node keeps running with a Receipt after the broadcast left the
// pending state. A restart begins the interval again. An accepted broadcast's
// receipt marks the node as its sender, so it is kept briefly.
const (
	AcceptedReceiptLifetime = 2 * time.Minute
	FailedReceiptLifetime   = 24 * time.Hour
)

// Submission is a request to broadcast.
type Submission struct {
	Payload []byte
	// Channel is a local name. If empty, the broadcast gets a throwaway key.
	Channel string
	// IsUnlimited lifts max_channel_length if this submission opens Channel.
	IsUnlimited bool
	// IsPublic must equal Channel.IsPublic, unless this submission opens the channel.
	IsPublic bool
	// IsLast ends Channel with this broadcast, and marks the message.
	IsLast bool
	// IsNewChannel refuses the submission with ErrChannelExists if Channel is in use.
	IsNewChannel bool
	// IsChannelEncrypted: Channel is the ciphertext of a valid name, and may exceed MaxChannelNameSize.
	IsChannelEncrypted bool
	// IdempotencyKey, if not empty, makes a repeated submission return the first
	// one's Receipt.
	IdempotencyKey string
	// IsLookup refuses the submission with ErrUnknownKey unless it repeats a stored one.
	IsLookup bool
	// ExpectedTag, if not zero, refuses the submission with ErrChannelChanged unless Channel has this tag.
	ExpectedTag message.Tag
	// Seed, if not nil, replaces the random draws on which the message's ID depends.
	Seed *Seed
	// IsLinked: readers can link the broadcast to others outside its channel, so it is charged like a channel.
	// An anonymous channel reserves a part of its budget for those.
	IsLinked bool
	// IsSigned: the broadcast names this desk to its recipient, so it must not leave together with the others after a hold.
	IsSigned bool
	// AmendedIDs are this node's earlier broadcasts that readers expect before this one. It waits while any of them is deferred, unless it supersedes that one.
	AmendedIDs []message.ID
	// Owner is copied to the Receipt.
	Owner Owner
	// MayHaveLeft: an earlier process may have sent the same message, so it cannot be cancelled.
	MayHaveLeft bool
	// AcceptsExposure: the sender consents to a broadcast that this desk cannot hide. Only the driver reads it.
	AcceptsExposure bool
	// Refusal, if not nil, is the result of a new submission that a ready outbox would store. A repeat still gets its Receipt.
	Refusal error
	// EncodePayload, if not nil, returns the payload of the next message of channel, or a refusal. Payload then only identifies repeats.
	EncodePayload func(channel Channel) ([]byte, error)
}

// Owner is an opaque mark of the client that has submitted a broadcast. It is stored as long as the
// broadcast's ID is stored unencrypted, and is zero in a record from before file version 7.
type Owner [16]byte

// Seed is the same in all requests of one submission. A repeat whose first request a rollback
// of the disk has erased thus gets the same ID, which inboxes deliver once.
type Seed struct {
	// Key signs the broadcast, unless its channel exists.
	Key message.ChannelKey
	// The signed hour is that of Time, postdated by an amount that the uniform PostdatingDraw selects.
	Time           clock.Network
	PostdatingDraw uint64
}

// State is the stage of a stored broadcast.
type State uint8

// The states of a broadcast, which are stored. Those after StatePending are final.
const (
	// StateStoring: the outbox write is in progress. Nothing has been sent.
	StateStoring State = iota
	// StatePending: durable, and being sent.
	StatePending
	// StateAccepted: the network no longer needs the sender.
	StateAccepted
	// StateFailed: the chain cannot list the message any more, or this node cannot
	// learn whether it has. Other nodes may have delivered it.
	StateFailed
	// StateRefused: the outbox write failed. The message is never sent.
	StateRefused
	// StateCancelled: its submitter has withdrawn or retracted it before it left.
	StateCancelled
	// StateListed: the chain lists it, but the floor has passed it before this node could accept it.
	// It has been delivered, except at nodes that have a gap for it.
	StateListed
)

// String returns the state's name in the API.
func (state State) String() string {
	return [...]string{"storing", "pending", "accepted", "failed", "refused", "cancelled", "listed"}[state]
}

// UnlimitedRemaining is Receipt.Remaining for an unlimited channel.
const UnlimitedRemaining = -1

// Receipt describes a stored broadcast to its submitter.
type Receipt struct {
	ID       message.ID
	Tag      message.Tag
	Sequence uint32
	// Remaining is the number of broadcasts that the channel allows after this one.
	Remaining int
	State     State
	// HasSpread: the broadcast is pending, and gossip had carried it at the latest decision. It is never stored.
	HasSpread bool
	// WasSkipped: its first attempt was sent as cover. Only GetReceipt reports it.
	WasSkipped bool
	Owner      Owner
}

// Errors of a refused Submission, which is not stored and never sent. Returned
// errors wrap these or are a *BusyError.
var (
	ErrInvalidSubmission = errors.New("invalid submission")
	ErrPayloadTooLarge   = errors.New("payload too large")
	ErrChannelExhausted  = errors.New("channel exhausted")
	ErrChannelExists     = errors.New("channel exists")
	ErrChannelChanged    = errors.New("channel changed")
	ErrUnknownKey        = errors.New("unknown idempotency key")
)

// CheckingChannelsReason is the reason of the BusyError while Outbox.IsCheckingChannels.
const CheckingChannelsReason = "this node is checking that its stored channels are up to date; " +
	"other broadcasts can be sent"

// BusyError refuses a Submission that may succeed later.
type BusyError struct {
	Reason     string
	RetryAfter time.Duration
	// IsStarting: only the node's start is in the way, so the driver repeats the submission after RetryAfter instead of refusing it.
	IsStarting bool
}

func (err *BusyError) Error() string { return fmt.Sprintf("busy: %s", err.Reason) }

// Snapshot is the whole durable state of an outbox. The driver replaces the
// stored snapshot atomically, so that no erased record remains in any file.
type Snapshot struct {
	Channels []Channel
	// CurrentUntil is when the node was last ready. It is 0 in the first file version. Like
	// Epoch and ScannedEnd, it is also 0 if no channel is open and nothing is pending.
	CurrentUntil clock.Network
	// Epoch is the one to which all positions refer.
	Epoch chain.EpochID
	// ScannedEnd: no earlier position lists a broadcast of an open channel that the snapshot lacks.
	ScannedEnd chain.Position
	// Records are in submission order.
	Records []Record
	// Sealed are the receipts of accepted broadcasts that have no Record, newest
	// first and mixed with padding.
	Sealed []SealedReceipt
	// Outages and ShortOutages are those that an open anonymous channel may yet be charged for, oldest first.
	Outages, ShortOutages []Outage
	// HoldInterval is zero in a small network.
	HoldInterval HoldInterval
	// ExhaustedNames are those of exhausted channels for which Channels has no room.
	ExhaustedNames []NameDigest
	// IsRequested: a client or a stop has caused this write, so its size and duration may depend on its content. It is not stored.
	IsRequested bool
	// IsRestored is set by the driver if a later snapshot may have been stored.
	IsRestored bool
	// IsFromCleanStop is set by the driver if no client has seen the accepted Records.
	IsFromCleanStop bool
	// AmendedIDs is set by the driver, and has Submission.AmendedIDs of the pending Records.
	AmendedIDs map[message.ID][]message.ID
	// Runs is set by the driver. It covers the last AcceptedReceiptLifetime of uptime, oldest first.
	Runs []Run
}

// Run is one process of the node. In a Snapshot, Uptime is that at the process's last write.
type Run struct {
	ID     uint64
	Uptime time.Duration
}

// Channel is the signing state of a named channel. In a Snapshot, an exhausted channel
// has only its NameDigest, or its Name in the first file version, and its Tag while a Record has that.
type Channel struct {
	Name        string
	NameDigest  NameDigest
	Key         message.ChannelKey
	Tag         message.Tag
	IsUnlimited bool
	// IsPublic: the channel is a feed (feed.go). IsUnlimited holds too.
	IsPublic bool
	Last     message.Reference
	// SpentBits is the account of an anonymous channel (account.go).
	SpentBits float32
	// UnmeteredCount is its broadcasts from file versions without an account. Each costs as much as one of a slow channel.
	UnmeteredCount uint16
	// HasReplyReserve: one of its submissions was IsLinked.
	HasReplyReserve bool
	// SubmittedAt is the time of Last, and MinInterval the least time between two
	// submissions. Each is 0 while it is unknown.
	SubmittedAt clock.Network
	MinInterval time.Duration
	// Listed is zero until the chain is known to list one of its broadcasts.
	Listed ChannelListing

	// These are not stored. endCause would narrow down which channel an erased one was.
	endCause       endCause
	meter          *meter
	lastUptimeBits float64
}

// ChannelListing is the position of a channel's latest listed broadcast.
type ChannelListing struct {
	Sequence uint32
	Position chain.Position
}

// SearchResult is what the chain has shown of a pending broadcast.
type SearchResult uint8

// The values of SearchResult, which are stored.
const (
	// SearchOpen: no position before Search.Position lists it.
	SearchOpen SearchResult = iota
	// SearchListed: Search.Position lists it.
	SearchListed
	// SearchGapBeforeSending is SearchOpen, except for unreadable positions from while Renewal.IsUnsent held.
	SearchGapBeforeSending
	// SearchGapAfterSending is SearchOpen, except for unreadable positions that may well list it.
	SearchGapAfterSending
)

// Search is the progress of the search for a broadcast's listing.
type Search struct {
	Result   SearchResult
	Position chain.Position
	// Start is the first position that can list the broadcast. It is 0 before file version 8.
	Start chain.Position
}

// Record is the durable state of one broadcast.
type Record struct {
	// Receipt.State is neither storing nor refused.
	Receipt Receipt
	// Message is nil unless the broadcast is pending.
	Message *message.Message
	// SubmittedAt is 0 unless the broadcast is pending, and in the first file version.
	SubmittedAt clock.Network
	// Search is zero unless the broadcast is pending.
	Search Search
	// Sealed is zero if the submission had no idempotency key.
	Sealed SealedReceipt
	// IsPublic and IsUnlimited are those of the channel, which the broadcast can outlast.
	IsPublic, IsUnlimited bool
	// Renewal is zero unless the broadcast is pending and its Message is renewable.
	Renewal Renewal
	// IsWithheld: another burst would probably name the sender. It fails unless an earlier one has arrived.
	IsWithheld bool
	// ArrivalCount is the expected number of its tag's trees that have reached a leaf while it had its Message.
	// It includes the rest of the present burst, and the minimum charges of treelimit.go.
	ArrivalCount float64
	// IsChannelClosed: the channel is closed, so a final broadcast keeps no ID or tag on disk.
	IsChannelClosed bool
	// IsLinked and IsSigned are those of the Submission, while the broadcast is pending.
	IsLinked, IsSigned bool
	// IsCancellable: the broadcast is pending, and no burst of it has ever started.
	IsCancellable bool
	// AwaitsWrite: no burst starts while the stored record has this flag, so IsCancellable holds after a crash too.
	AwaitsWrite bool
}
