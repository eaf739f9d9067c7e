package client

import (
	"context"
	"net/http"
	"net/url"
)

// ReleaseRisk is what a sender accepts with ReleaseBroadcast.
const ReleaseRisk = "Other desks have seen when this desk came back. If the tip leaves now, they can guess that it came from this desk, " +
	"and so did the other tips of its channel and its replies and corrections. Its channel ends."

// Reason is what a pending tip waits for.
type Reason string

// The values of Reason. A later release may add others.
const (
	// ReasonOffline: the desk cannot send, and Status.Warnings says why.
	ReasonOffline Reason = "offline"
	// ReasonUDPBlocked: the desk's network blocks UDP, without which only public tips can leave.
	ReasonUDPBlocked Reason = "udp_blocked"
	// ReasonPredecessor: an earlier tip of its channel, or the one that it amends, must leave first.
	ReasonPredecessor Reason = "predecessor"
	// ReasonDeferred: it follows an outage of the desk, and leaves at a random time. ReleaseBroadcast ends that wait.
	ReasonDeferred Reason = "deferred"
	// ReasonRetryLimit: it has had so many attempts that it is retried once an hour.
	ReasonRetryLimit Reason = "retry_limit"
	// ReasonOverload: the network limits the rate of tips.
	ReasonOverload Reason = "overload"
	// ReasonDirectories: the network's directories do not list tips now.
	ReasonDirectories Reason = "directories"
	// ReasonSending: it is on its way.
	ReasonSending Reason = "sending"
	// ReasonConfirmation: it has spread, and awaits its acceptance.
	ReasonConfirmation Reason = "confirmation"
)

// OutboxEntry is a tip in StatePending or StateFailed. A failed one has only its Receipt.
type OutboxEntry struct {
	Receipt
	Reason Reason `json:"reason,omitzero"`
	// MaxWaitSeconds bounds the remaining wait for ReasonDeferred and ReasonRetryLimit.
	MaxWaitSeconds int `json:"max_wait_s,omitzero"`
	// CanCancel: the tip has not left the desk, as far as the node knows.
	CanCancel bool `json:"can_cancel,omitzero"`
	// IsEncrypted: it is a question or an answer, and has neither Kind nor Payload here.
	IsEncrypted bool   `json:"is_encrypted,omitzero"`
	Kind        Kind   `json:"kind,omitzero"`
	Payload     []byte `json:"payload,omitzero"`
}

// Outbox is the response of GET /v1/broadcasts.
type Outbox struct {
	// Broadcasts are in the order of their submission.
	Broadcasts []OutboxEntry `json:"broadcasts"`
	// OmittedCount later ones exceed the response's limit.
	OmittedCount int `json:"omitted_count,omitzero"`
	// IsSinceStart: the list lacks a pending tip from before the node's start. That applies to the api_token
	// once the desk has had a named token, because the disk does not say whose they are.
	IsSinceStart bool `json:"is_since_start,omitzero"`
}

// ListOutbox returns the pending and failed tips of the client's token.
func (client *Client) ListOutbox(ctx context.Context) (Outbox, error) {
	return getJSON[Outbox](ctx, client, "/v1/broadcasts", nil)
}

// ReleaseBroadcast sends a tip with ReasonDeferred now. Calling it is the sender's consent to
// ReleaseRisk. For any other tip, the error is CodeNotDeferred or CodeNotFound.
func (client *Client) ReleaseBroadcast(ctx context.Context, id string) (Receipt, error) {
	return requestJSON[Receipt](ctx, client, http.MethodPatch, "/v1/broadcasts/"+url.PathEscape(id), newQuery("release", "true", "accept_exposure", "true"))
}
