// Package api serves a node's HTTP API.
//
// NewHandler(token, backend, log) returns the handler. It sets its own body and
// write deadlines, so the http.Server needs only ReadHeaderTimeout and
// IdleTimeout. Streams end when the context of their request is cancelled, which
// the server's BaseContext should do at shutdown.
package api

import (
	"context"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/conversation"
)

// Backend is the running node. Its methods are called concurrently, and return
// an error if ctx ends or the node stops before they have a result.
type Backend interface {
	// Submit hands submission to the core and waits until the broadcast is
	// accepted, failed or refused. Once timeout has passed, or when the node stops,
	// it returns as soon as the broadcast is pending; it never returns a receipt in
	// outbox.StateStoring. A refusal by the core is returned as the core's error.
	// Any other error means that the broadcast may or may not have been stored.
	// After storeDeadline, unless that is zero, it treats submission as a lookup.
	Submit(ctx context.Context, submission outbox.Submission, storeDeadline time.Time, timeout time.Duration) (outbox.Receipt, error)
	// GetReceipt looks up one of this node's recent broadcasts.
	GetReceipt(ctx context.Context, id message.ID) (receipt outbox.Receipt, exists bool, err error)
	// CancelBroadcast returns once the cancellation is durable.
	CancelBroadcast(ctx context.Context, id message.ID) (outbox.Receipt, error)
	// CancelWithDependents is CancelBroadcast for sender.Sender.CancelWithDependents. It returns the successors with an error too.
	CancelWithDependents(ctx context.Context, id message.ID) (outbox.Receipt, []outbox.Successor, error)
	// ListProgress describes the pending and failed tips of all tokens.
	ListProgress(ctx context.Context) ([]outbox.Progress, error)
	// ReleaseBroadcast ends the deferral of a tip.
	ReleaseBroadcast(ctx context.Context, id message.ID) (outbox.Receipt, error)
	// GetConversationLog returns the node's index of replies and amendments.
	GetConversationLog() *conversation.Log
	// ListChannels describes this node's channels.
	ListChannels(ctx context.Context) ([]outbox.ChannelSummary, error)
	// CloseChannel returns once the channel's erasure is durable.
	CloseChannel(ctx context.Context, name string) (outbox.Closure, error)
	// StoreUptime returns once every later process will find at least the present uptime in Status.EarlierRuns.
	StoreUptime(ctx context.Context) error
	// SearchArchive durably replaces the search of the network's archive, or ends it if query is empty.
	SearchArchive(query string, since clock.Network) error
	// GetStatus describes the node's health.
	GetStatus(ctx context.Context) (Status, error)
}

// Status is the health of the core and of its driver.
type Status struct {
	node.Status
	// NeedsConsent: Submit refuses an anonymous submission without AcceptsExposure.
	NeedsConsent bool
	// Archive may be nil.
	Archive *archive.Status
	// StoreError is the error of the latest write if that failed, and otherwise nil.
	StoreError error
	// ReadError is a recent failure to read the log, or nil.
	ReadError error
	// TransportCounters must not depend on whether the node itself sends.
	TransportCounters []Counter
	// Run is this process. EarlierRuns are those that its outbox listed at the start, oldest first.
	Run         outbox.Run
	EarlierRuns []outbox.Run
}

// Counter is a count that never decreases within one process.
type Counter struct {
	// Name is in snake case, such as "datagrams_dropped_invalid". The metric is
	// treecast_transport_NAME_total.
	Name string
	// Help is a sentence that explains the count.
	Help  string
	Value uint64
}
