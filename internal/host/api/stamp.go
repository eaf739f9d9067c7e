package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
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
	clocks     stampClocks
}

// stampClocks are the readings that a step of the wall clock does not change.
type stampClocks struct {
	// runID names the handler, whose start is the origin of uptimeMilliseconds.
	runID, uptimeMilliseconds uint64
	// networkMilliseconds is 0 until the node has synchronized its clock.
	networkMilliseconds uint64
}

func (handler *handler) readClocks(status Status) stampClocks {
	clocks := stampClocks{runID: handler.runID, uptimeMilliseconds: uint64(time.Since(handler.auth.startTime).Milliseconds())}
	if !slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == "clock_unsynchronized" }) {
		clocks.networkMilliseconds = uint64(status.Time.Network.Sub(0).Milliseconds())
	}
	return clocks
}

func (stamp idempotencyStamp) String() string {
	text := fmt.Sprintf("%d.%s.%d", stamp.issuedAt.UnixMilli(), stamp.endCursor, stamp.generation)
	if clocks := stamp.clocks; clocks != (stampClocks{}) {
		text += fmt.Sprintf(".%d.%d.%d", clocks.runID, clocks.uptimeMilliseconds, clocks.networkMilliseconds)
	}
	return text
}

// measureAge returns the greatest age that any clock gives stamp.
func (stamp idempotencyStamp) measureAge(now stampClocks) time.Duration {
	age := time.Since(stamp.issuedAt)
	include := func(earlier, later uint64) { age = max(age, time.Duration(later-earlier)*time.Millisecond) }
	switch stamp.clocks.runID {
	case 0:
	case now.runID:
		include(stamp.clocks.uptimeMilliseconds, now.uptimeMilliseconds)
	default:
		include(0, now.uptimeMilliseconds)
	}
	if stamp.clocks.networkMilliseconds != 0 {
		include(stamp.clocks.networkMilliseconds, now.networkMilliseconds)
	}
	return age
}

// parseStamp returns nil for a request without a stamp.
func parseStamp(header http.Header) (*idempotencyStamp, error) {
	values := header.Values("Idempotency-Stamp")
	if len(values) == 0 {
		return nil, nil
	}
	// A missing or malformed field fails the comparison.
	var fields [6]string
	copy(fields[:], strings.SplitN(values[0], ".", len(fields)))
	parseField := func(index, bitSize int) uint64 {
		value, _ := strconv.ParseUint(fields[index], 10, bitSize)
		return value
	}
	stamp := &idempotencyStamp{
		time.UnixMilli(int64(parseField(0, 48))), fields[1], parseField(2, 64), stampClocks{parseField(3, 64), parseField(4, 43), parseField(5, 43)},
	}
	if len(values) > 1 || stamp.String() != values[0] || header.Get("Idempotency-Key") == "" {
		return nil, newError(client.CodeInvalidRequest,
			"the Idempotency-Stamp header is %.100q; expected one idempotency_stamp of the status, and an Idempotency-Key", values[0])
	}
	return stamp, nil
}

// hasKeysSince reports whether the node still has every idempotency key that it has stored since stamp.
func (handler *handler) hasKeysSince(ctx context.Context, stamp *idempotencyStamp, now stampClocks) bool {
	if stamp.endCursor != "" && stamp.generation != handler.log.OutboxGeneration() {
		return false
	}
	return handler.checkCursor(ctx, stamp.endCursor) == nil && time.Since(stamp.issuedAt) > -clockTolerance &&
		stamp.measureAge(now) < outbox.AcceptedReceiptLifetime-clockTolerance
}

// submitOnce is Backend.Submit, except that it stores nothing if an earlier request with stamp may have done so.
func (handler *handler) submitOnce(
	ctx context.Context, submission outbox.Submission, stamp *idempotencyStamp, timeout time.Duration,
) (outbox.Receipt, error) {
	status, _ := handler.backend.GetStatus(ctx) // Submit has the same error.
	var storeDeadline time.Time
	// isAgeUnknown: an earlier run may have erased the key before the wall clock stepped back.
	var isAgeUnknown bool
	if stamp != nil {
		now := handler.readClocks(status)
		// The deadline has no monotonic reading, which would stand still while the host is suspended.
		storeDeadline = time.Now().Round(0).Add(maxStoreAge - stamp.measureAge(now))
		submission.IsLookup = submission.IsLookup || !handler.hasKeysSince(ctx, stamp, now)
		isAgeUnknown = stamp.clocks.runID != now.runID && stamp.clocks.networkMilliseconds != 0 && now.networkMilliseconds == 0
	}
	isLookup := submission.IsLookup
	submission.IsLookup = isLookup || isAgeUnknown || status.StoreError != nil
	receipt, err := handler.backend.Submit(ctx, submission, storeDeadline, timeout)
	switch {
	case !errors.Is(err, outbox.ErrUnknownKey):
		return receipt, err
	case isLookup || stamp != nil && !handler.hasKeysSince(ctx, stamp, handler.readClocks(status)):
		return receipt, newError(client.CodeOutcomeUnknown,
			"this node has no record of the idempotency key; it erases a record %s after acceptance", outbox.AcceptedReceiptLifetime)
	case isAgeUnknown:
		return receipt, newError(client.CodeUnavailable, "this node has restarted, and cannot tell the stamp's age until it knows the network's time")
	case status.StoreError != nil && (stamp == nil || time.Now().Before(storeDeadline)):
		return receipt, &outbox.BusyError{Reason: "this node cannot write its log: " + status.StoreError.Error()}
	}
	return receipt, newError(client.CodeSubmissionExpired, "the node did not store the submission within %s, and never will", maxStoreAge)
}
