package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"
)

// MaxPayloadSize is the size in bytes of the largest payload.
const MaxPayloadSize = 4096

// maxRepeatInterval bounds the time between two requests with one idempotency
// key. It is half the time for which a running node keeps an accepted key.
const maxRepeatInterval = time.Minute

// State is the stage of a stored broadcast.
type State string

// The states of a broadcast. Accepted and failed are final.
const (
	StatePending  State = "pending"
	StateAccepted State = "accepted"
	StateFailed   State = "failed"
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
}

// Submission is a request to broadcast.
type Submission struct {
	// Payload has 1 to MaxPayloadSize bytes.
	Payload []byte
	// Channel is a local name. Broadcasts of one channel share a tag and are
	// delivered in order. If it is empty, the broadcast is linked to no other.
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
	// IdempotencyKey makes a repeated submission the same broadcast.
	IdempotencyKey string
}

// ErrOutcomeUnknown is wrapped by an error after which the broadcast may still
// be delivered. After any other error, the node does not send the submission.
var ErrOutcomeUnknown = errors.New("the broadcast may or may not be delivered")

// Submit sends one request, which the node answers when the broadcast is accepted,
// or with a pending receipt after timeout. With timeout 0 it answers once the
// broadcast is stored.
func (client *Client) Submit(ctx context.Context, submission Submission, timeout time.Duration) (Receipt, error) {
	query := url.Values{"timeout": {timeout.String()}}
	if submission.Channel != "" {
		query.Set("channel", submission.Channel)
	}
	if submission.IsUnlimited {
		query.Set("unlimited", "true")
	}
	if submission.IsPublic {
		query.Set("public", "true")
	}
	if submission.IsLast {
		query.Set("last", "true")
	}
	if submission.IsNewChannel {
		query.Set("new_channel", "true")
	}
	var hasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }})
	request, err := client.newRequest(ctx, http.MethodPost, "/v1/broadcasts", query, bytes.NewReader(submission.Payload))
	if err != nil {
		return Receipt{}, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	if submission.IdempotencyKey != "" {
		request.Header.Set("Idempotency-Key", submission.IdempotencyKey)
	}
	receipt, err := fetchJSON[Receipt](client, request)
	if err != nil && hasConnected.Load() && !isDefinitive(err) {
		return Receipt{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return receipt, err
}

// GetReceipt returns the state of a recent broadcast of this node. The node erases
// a receipt two minutes after acceptance, and then answers CodeNotFound.
func (client *Client) GetReceipt(ctx context.Context, id string) (Receipt, error) {
	return getJSON[Receipt](ctx, client, "/v1/broadcasts/"+url.PathEscape(id), nil)
}

// Broadcast stores submission at most once and waits until it is accepted or
// failed, across restarts of the node. If ctx ends first, it returns the pending
// receipt and no error.
func (client *Client) Broadcast(ctx context.Context, submission Submission) (Receipt, error) {
	receipt, err := client.StoreSubmission(ctx, submission)
	if err != nil {
		return Receipt{}, err
	}
	return client.WaitUntilFinal(ctx, receipt)
}

// WaitUntilFinal polls a pending broadcast until it is accepted or failed, across
// restarts of the node. If ctx ends first, it returns receipt and no error.
func (client *Client) WaitUntilFinal(ctx context.Context, receipt Receipt) (Receipt, error) {
	for receipt.State == StatePending && waitForRetry(ctx) == nil {
		latest, err := client.GetReceipt(ctx, receipt.ID)
		if isDefinitive(err) {
			return receipt, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		if err == nil {
			receipt = latest
		}
	}
	return receipt, nil
}

// StoreSubmission returns once the node has stored submission. If an answer is
// lost, it repeats the request under one idempotency key until ctx ends. A refusal
// of a repeat does not prove that nothing was stored, so it is ErrOutcomeUnknown.
func (client *Client) StoreSubmission(ctx context.Context, submission Submission) (Receipt, error) {
	if submission.IdempotencyKey == "" {
		submission.IdempotencyKey = rand.Text()
	}
	requestTime := time.Now()
	receipt, firstErr := client.Submit(ctx, submission, 0)
	if !errors.Is(firstErr, ErrOutcomeUnknown) {
		return receipt, firstErr
	}
	for waitForRetry(ctx) == nil && time.Since(requestTime) < maxRepeatInterval {
		requestTime = time.Now()
		receipt, err := client.Submit(ctx, submission, 0)
		if err == nil {
			return receipt, nil
		}
		if isDefinitive(err) && GetErrorCode(err) != CodeBusy {
			return Receipt{}, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
	}
	return Receipt{}, firstErr
}
