package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
)

const (
	// maxStoreAge is the age of a stamp up to which its requests may store a broadcast.
	maxStoreAge = outbox.AcceptedReceiptLifetime / 2
	// clockTolerance allows for corrections of the host's clock.
	clockTolerance = 10 * time.Second
)

// idempotencyStamp names a moment of this node before the first request of a submission.
// The node erases accepted keys, so only the stamp tells a new submission from a late repeat.
type idempotencyStamp struct {
	// issuedAt is by the host's wall clock, which continues across restarts.
	issuedAt time.Time
	// endCursor becomes unknown if the data directory is lost or rolled back.
	endCursor string
	// generation is the outbox's. A node that has not opened its data directory has neither this nor endCursor.
	generation uint64
}

func (stamp idempotencyStamp) String() string {
	return fmt.Sprintf("%d.%s.%d", stamp.issuedAt.UnixMilli(), stamp.endCursor, stamp.generation)
}

// parseStamp returns nil for a request without a stamp.
func parseStamp(header http.Header) (*idempotencyStamp, error) {
	values := header.Values("Idempotency-Stamp")
	if len(values) == 0 {
		return nil, nil
	}
	timeText, rest, _ := strings.Cut(values[0], ".")
	endCursor, generationText, _ := strings.Cut(rest, ".")
	milliseconds, _ := strconv.ParseUint(timeText, 10, 48) // A malformed value fails the comparison.
	generation, _ := strconv.ParseUint(generationText, 10, 64)
	stamp := &idempotencyStamp{time.UnixMilli(int64(milliseconds)), endCursor, generation}
	if len(values) > 1 || stamp.String() != values[0] || header.Get("Idempotency-Key") == "" {
		return nil, newError(client.CodeInvalidRequest,
			"the Idempotency-Stamp header is %.100q; expected one idempotency_stamp of the status, and an Idempotency-Key", values[0])
	}
	return stamp, nil
}

// hasKeysSince reports whether the node still has every idempotency key that it has stored since stamp.
func (handler *handler) hasKeysSince(ctx context.Context, stamp *idempotencyStamp) bool {
	if stamp.endCursor != "" && stamp.generation != handler.log.OutboxGeneration() {
		return false
	}
	age := time.Since(stamp.issuedAt)
	return handler.checkCursor(ctx, stamp.endCursor) == nil && -clockTolerance < age && age < outbox.AcceptedReceiptLifetime-clockTolerance
}

// submitOnce is Backend.Submit, except that it stores nothing if an earlier request with stamp may have done so.
func (handler *handler) submitOnce(
	ctx context.Context, submission outbox.Submission, stamp *idempotencyStamp, timeout time.Duration,
) (outbox.Receipt, error) {
	var storeDeadline time.Time
	if stamp != nil {
		storeDeadline = stamp.issuedAt.Add(maxStoreAge)
		submission.IsLookup = submission.IsLookup || !handler.hasKeysSince(ctx, stamp)
	}
	status, _ := handler.backend.GetStatus(ctx) // Submit has the same error.
	isLookup := submission.IsLookup
	submission.IsLookup = isLookup || status.StoreError != nil
	receipt, err := handler.backend.Submit(ctx, submission, storeDeadline, timeout)
	switch {
	case !errors.Is(err, outbox.ErrUnknownKey):
		return receipt, err
	case isLookup || stamp != nil && !handler.hasKeysSince(ctx, stamp):
		return receipt, newError(client.CodeOutcomeUnknown,
			"this node has no record of the idempotency key; it erases a record %s after acceptance", outbox.AcceptedReceiptLifetime)
	case status.StoreError != nil && (stamp == nil || time.Now().Before(storeDeadline)):
		return receipt, &outbox.BusyError{Reason: "this node cannot write its log: " + status.StoreError.Error()}
	}
	return receipt, newError(client.CodeSubmissionExpired, "the node did not store the submission within %s, and never will", maxStoreAge)
}
