package outbox

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Limits on a Submission and on the outbox's tables.
const (
	MaxChannelNameSize    = 128
	MaxIdempotencyKeySize = 256
	MaxChannelCount       = 4096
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
	// IsQueueable: a node that is cut off stores the tip instead of answering busy.
	IsQueueable bool
	// AcceptsExposure: the sender consents to a broadcast that this desk cannot hide.
	AcceptsExposure bool
	// Refusal, if not nil, is the result of a new submission that a ready outbox would store. A repeat still gets its Receipt.
	Refusal error
	// EncodePayload, if not nil, returns the payload of the next message of channel, or a refusal. Payload then only identifies repeats.
	EncodePayload func(channel Channel) ([]byte, error)
	// SignPayload, if not nil, returns a suffix for the payload. id is that of the message without the suffix.
	SignPayload func(key message.ChannelKey, id message.ID) []byte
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

// BusyError refuses a Submission that may succeed later.
type BusyError struct {
	Reason     string
	RetryAfter time.Duration
	// IsStarting: only the node's start is in the way, so the driver repeats the submission after RetryAfter instead of refusing it.
	IsStarting bool
	// IsSeriesLimit: only the budget of the desk's linked tips is in the way, so the sender's consent overrides the refusal.
	IsSeriesLimit bool
}

func (err *BusyError) Error() string { return fmt.Sprintf("busy: %s", err.Reason) }

// ErrNotCancellable is wrapped by every error of a cancellation. One that may pass also wraps a *BusyError.
var ErrNotCancellable = errors.New("the broadcast cannot be cancelled")

// Successor is a broadcast that has ended because an earlier one of its channel was cancelled.
type Successor struct {
	Message *message.Message
	// State is StateCancelled, or StateFailed if Message may have left. No node delivers it without its predecessor.
	State State
}

// Validate returns why no outbox takes submission, or nil.
func (submission Submission) Validate() error {
	switch {
	case len(submission.Payload) > message.MaxPayloadSize:
		return fmt.Errorf("%w: %d bytes; the limit is %d", ErrPayloadTooLarge, len(submission.Payload), message.MaxPayloadSize)
	case len(submission.Payload) == 0:
		return fmt.Errorf("%w: the payload is empty", ErrInvalidSubmission)
	case len(submission.Channel) > MaxChannelNameSize && !submission.IsChannelEncrypted:
		return fmt.Errorf("%w: the channel name has %d bytes; the limit is %d", ErrInvalidSubmission, len(submission.Channel), MaxChannelNameSize)
	case !utf8.ValidString(submission.Channel), submission.Channel == ".", submission.Channel == "..":
		// Such a name could not be listed as JSON, or closed by its URL.
		return fmt.Errorf("%w: the channel name is %q; expected UTF-8 text other than \".\" and \"..\"", ErrInvalidSubmission, submission.Channel)
	case len(submission.IdempotencyKey) > MaxIdempotencyKeySize:
		return fmt.Errorf("%w: the idempotency key has %d bytes; the limit is %d", ErrInvalidSubmission, len(submission.IdempotencyKey), MaxIdempotencyKeySize)
	}
	return submission.validateChannelOptions()
}

func (submission Submission) validateChannelOptions() error {
	switch {
	case submission.IsUnlimited && submission.Channel == "":
		return fmt.Errorf("%w: unlimited applies only to a named channel", ErrInvalidSubmission)
	case (submission.IsPublic || submission.IsLast) && submission.Channel == "":
		return fmt.Errorf("%w: public and last apply only to a named channel", ErrInvalidSubmission)
	case submission.ExpectedTag != (message.Tag{}) && (submission.Channel == "" || submission.IsNewChannel):
		return fmt.Errorf("%w: expected_tag applies only to an existing channel", ErrInvalidSubmission)
	case submission.IsNewChannel && submission.Channel == "":
		return fmt.Errorf("%w: new_channel applies only to a named channel", ErrInvalidSubmission)
	}
	return nil
}
