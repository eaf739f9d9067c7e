package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
)

// MaxPayloadSize is the size in bytes of the largest payload.
const MaxPayloadSize = 4096

const (
	// maxRepeatAge is the time for which a node certainly keeps an idempotency key. Later
	// repeats are lookups, so that they are safe even if the node's clock was set back.
	maxRepeatAge = 110 * time.Second
	// attemptTimeout ends a stalled request that can be repeated.
	attemptTimeout          = 20 * time.Second
	revocationCheckInterval = 3 * time.Second
)

// State is the stage of a stored broadcast.
type State string

// The states of a broadcast. All but pending end a wait. Failed means that the node cannot
// confirm the broadcast, which may have been delivered or may be later.
const (
	StatePending  State = "pending"
	StateAccepted State = "accepted"
	StateFailed   State = "failed"
	// StateCancelled follows CancelBroadcast. The broadcast is never sent.
	StateCancelled State = "cancelled"
	// StateListed is final: the network has delivered the broadcast, but this node has learned that only after the relays'
	// history ended. Nodes that were away meanwhile have a gap for it. Submitting it again would duplicate it.
	StateListed State = "listed"
)

// Receipt describes a stored broadcast. ID and Tag are hexadecimal.
type Receipt struct {
	ID       string `json:"id"`
	State    State  `json:"state"`
	Tag      string `json:"tag"`
	Sequence uint32 `json:"sequence"`
	// Remaining is the number of broadcasts that the channel allows after this
	// one, or nil for an unlimited channel.
	Remaining *int `json:"remaining"`
	// HasSpread: the broadcast is pending, but gossip already carries it to the other nodes.
	HasSpread bool `json:"has_spread,omitzero"`
	// LinkedCount is the number of broadcasts that have spent the leak budget of the tip with Submission.Secret.
	LinkedCount int `json:"linked_count,omitzero"`
	// Revision orders the corrections and retractions of one tip.
	Revision int `json:"revision,omitzero"`
	// IsTipUnknown: the node has no tip with the Secret of this answer or amendment, so that may be mistyped.
	// Unless Submission.IsTipPublished, a retraction is then sent without its reason.
	IsTipUnknown bool `json:"is_tip_unknown,omitzero"`
	// Successors are the later tips of the channel that CancelTip has ended with this one.
	Successors []Successor `json:"successors,omitzero"`
	// NeedsRetraction: CancelTip has cancelled this tip, but a correction of it may be public.
	NeedsRetraction bool `json:"needs_retraction,omitzero"`

	// submission is set in a pending receipt from StoreSubmission.
	submission *Submission
}

// Successor is a tip that no node delivers, because an earlier one of its channel was cancelled. Payload can be submitted again.
type Successor struct {
	ID string `json:"id"`
	// State is StateCancelled, or StateFailed if relays may have seen the tip.
	State   State  `json:"state"`
	Payload []byte `json:"payload"`
}

// Submission is a request to broadcast.
type Submission struct {
	// Payload has 1 to MaxPayloadSize bytes.
	Payload []byte
	// Channel is a local name. Broadcasts of one channel share a tag and are
	// delivered in order. If it is empty, the broadcast has a tag of its own.
	Channel string
	// IsUnlimited lifts the length limit, and with it the anonymity promise, if
	// this submission opens Channel.
	IsUnlimited bool
	// IsPublic makes Channel a feed: unlimited, fast, and sent without any anonymity.
	// Every submission to such a channel must set it, and no other may.
	IsPublic bool
	// IsLast ends Channel with this broadcast, and tells its readers.
	IsLast bool
	// IsNewChannel refuses the submission with CodeChannelExists if Channel is in
	// use, instead of linking it to that channel's broadcasts.
	IsNewChannel bool
	// ExpectedTag, if not empty, refuses the submission with CodeChannelChanged unless
	// Channel exists and has this tag.
	ExpectedTag string
	// IdempotencyKey makes a repeated submission the same broadcast, until two minutes after acceptance.
	IdempotencyKey string
	// IdempotencyStamp is that of a Status from before the first request. With it, a later
	// repeat is refused instead of becoming a second broadcast.
	IdempotencyStamp string
	// IsLookup stores nothing: the result is the broadcast of IdempotencyKey, or CodeOutcomeUnknown.
	IsLookup bool
	// AcceptsExposure is the sender's consent to being identified. Without it, a node with
	// Status.NeedsConsent refuses all but a public submission with CodeConsentRequired.
	AcceptsExposure bool
	// IsQueueable makes a desk that is cut off store the tip, instead of refusing it with CodeBusy. A later tip of an anonymous channel is still refused.
	IsQueueable bool

	// Kind is KindTip if it is empty. Only a tip can have a Channel, and only a retraction an empty Payload.
	Kind Kind
	// Secret makes a tip accept replies and amendments, and a question accept answers. The other kinds need that of their tip.
	Secret Secret
	// Passphrase replaces Secret in a tip or a question. ListKeyring then finds its secret.
	Passphrase Passphrase
	// To is the ID of a question's tip, or of an answer's question.
	To string
	// IsSigned shows this desk's certified name to the recipient of a question, or with IsPublic to all readers of a tip.
	IsSigned bool
	// LinkedCount is that of the latest Receipt for the tip's Secret. It keeps the leak budget beyond the node's retention.
	LinkedCount int
	// LastRevision is the highest Receipt.Revision for that Secret. A correction then supersedes those that the node lacks.
	LastRevision int
	// IsTipPublished asserts that the tip of this amendment has left its desk. Without it, a node that lacks
	// the tip refuses a correction with CodeTipUnknown, and omits the reason of a retraction.
	IsTipPublished bool
}

// ErrOutcomeUnknown is wrapped by an error after which the broadcast may still
// be delivered. After any other error, the node does not send the submission.
var ErrOutcomeUnknown = errors.New("the broadcast may or may not be delivered")

func wrapOutcomeUnknown(err error) error {
	if errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}

// Submit sends one request, which the node answers when the broadcast is accepted,
// or with a pending receipt after timeout. With timeout 0 it answers once the
// broadcast is stored.
func (client *Client) Submit(ctx context.Context, submission Submission, timeout time.Duration) (Receipt, error) {
	query := newQuery("timeout", timeout.String(), "channel", submission.Channel, "expected_tag", submission.ExpectedTag,
		"kind", string(submission.Kind), "to", submission.To)
	if submission.LastRevision != 0 {
		query.Set("last_revision", strconv.Itoa(submission.LastRevision))
	}
	if submission.LinkedCount != 0 {
		query.Set("linked_count", strconv.Itoa(submission.LinkedCount))
	}
	for name, isSet := range map[string]bool{
		"signed": submission.IsSigned, "lookup": submission.IsLookup, "unlimited": submission.IsUnlimited, "public": submission.IsPublic,
		"last": submission.IsLast, "new_channel": submission.IsNewChannel,
		"queue": submission.IsQueueable, "accept_exposure": submission.AcceptsExposure, "tip_published": submission.IsTipPublished,
	} {
		if isSet {
			query.Set(name, "true")
		}
	}
	var hasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }})
	request, err := client.newRequest(ctx, http.MethodPost, "/v1/broadcasts", query, bytes.NewReader(submission.Payload))
	if err != nil {
		return Receipt{}, err
	}
	// With GetBody or http.NoBody, net/http repeats a request that has an Idempotency-Key, and hides the first outcome.
	request.Body, request.GetBody = io.NopCloser(bytes.NewReader(submission.Payload)), nil
	request.Header.Set("Content-Type", "application/octet-stream")
	if submission.IdempotencyKey != "" {
		request.Header.Set("Idempotency-Key", submission.IdempotencyKey)
	}
	if submission.Secret != "" {
		request.Header.Set(SecretHeader, string(submission.Secret))
	}
	if submission.Passphrase != "" {
		submission.Passphrase.setHeader(request)
	}
	if submission.IdempotencyStamp != "" {
		request.Header.Set("Idempotency-Stamp", submission.IdempotencyStamp)
	}
	receipt, err := fetchJSON[Receipt](client, request)
	if err != nil && hasConnected.Load() && !isRefusal(err) {
		return Receipt{}, wrapOutcomeUnknown(err)
	}
	return receipt, err
}

// GetReceipt returns the state of a recent broadcast of this node. The node erases
// a receipt two minutes after acceptance, and then answers CodeNotFound.
func (client *Client) GetReceipt(ctx context.Context, id string) (Receipt, error) {
	return getJSON[Receipt](ctx, client, "/v1/broadcasts/"+url.PathEscape(id), nil)
}

// Broadcast stores submission at most once and waits until it is no longer
// pending, across restarts of the node. If ctx ends first, it returns the pending
// receipt and no error.
func (client *Client) Broadcast(ctx context.Context, submission Submission) (Receipt, error) {
	receipt, err := client.StoreSubmission(ctx, submission)
	if err != nil {
		return Receipt{}, err
	}
	return client.WaitUntilFinal(ctx, receipt)
}

// WaitUntilFinal polls a pending broadcast until its state changes, across
// restarts of the node. If ctx ends first, it returns receipt and no error. At a
// revoked desk it returns CodeRevoked with ErrOutcomeUnknown.
func (client *Client) WaitUntilFinal(ctx context.Context, receipt Receipt) (Receipt, error) {
	checkTime := time.Now()
	for receipt.State == StatePending && waitForRetry(ctx) == nil {
		latest, err := client.refreshReceipt(ctx, receipt)
		if isDefinitive(err) {
			return receipt, wrapOutcomeUnknown(err)
		}
		if err == nil {
			receipt = latest
		}
		if receipt.State == StatePending && time.Since(checkTime) >= revocationCheckInterval {
			if err := client.checkRevocation(ctx); err != nil {
				return receipt, wrapOutcomeUnknown(err)
			}
			checkTime = time.Now()
		}
	}
	return receipt, nil
}

// checkRevocation returns an error if the status shows that a pending broadcast cannot be sent.
func (client *Client) checkRevocation(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	status, _ := client.GetStatus(ctx) // A later call checks again.
	if _, isRevoked := status.FindWarning(WarningRevoked); isRevoked {
		return &Error{Code: CodeRevoked, StatusCode: http.StatusForbidden, Message: "the operator has revoked this desk; " +
			"some nodes may have the broadcast, which stays stored and is sent if the desk joins again before it expires"}
	}
	return nil
}

// refreshReceipt falls back on the idempotency key, because only that finds a reported acceptance after a restart.
func (client *Client) refreshReceipt(ctx context.Context, receipt Receipt) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	latest, err := client.GetReceipt(ctx, receipt.ID)
	if GetErrorCode(err) == CodeNotFound && receipt.submission != nil {
		lookup := *receipt.submission
		lookup.IsLookup = true
		latest, err = client.Submit(ctx, lookup, 0)
	}
	// Only the answer to a submission describes the budget of its secret.
	latest.IsTipUnknown = receipt.IsTipUnknown
	if latest.LinkedCount, latest.Revision = receipt.LinkedCount, receipt.Revision; receipt.LinkedCount > int(receipt.Sequence) {
		latest.Remaining = receipt.Remaining
	}
	if latest.State == StatePending {
		latest.submission = receipt.submission
	}
	return latest, err
}
