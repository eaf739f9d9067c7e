package api

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/host/bootid"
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
	// runID names the process, whose start is the origin of uptimeMilliseconds.
	runID, uptimeMilliseconds uint64
	// networkMilliseconds is 0 until the node has synchronized its clock.
	networkMilliseconds uint64
	// bootChecksum is that of the host's boot ID, or 0 if the host has none.
	bootChecksum uint64
}

var getBootID = bootid.GetID

func readClocks(status Status) stampClocks {
	clocks := stampClocks{runID: status.Run.ID, uptimeMilliseconds: uint64(status.Run.Uptime.Milliseconds())}
	clocks.bootChecksum = uint64(crc32.ChecksumIEEE([]byte(getBootID())))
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
	if stamp.clocks.bootChecksum != 0 {
		text += fmt.Sprintf(".%d", stamp.clocks.bootChecksum)
	}
	return text
}

// measureUptimeAge returns for how long the node has run since stamp. It omits the time from a
// killed process's last write of the outbox, in which no key was durably erased.
func (stamp idempotencyStamp) measureUptimeAge(status Status) time.Duration {
	if stamp.clocks == (stampClocks{}) {
		return 0
	}
	var laterUptime time.Duration
	for _, run := range slices.Backward(append(slices.Clip(status.EarlierRuns), status.Run)) {
		// Every node writes its outbox once a minute, so a much older one may be from a snapshot of the machine.
		age := run.Uptime - time.Duration(stamp.clocks.uptimeMilliseconds)*time.Millisecond
		if run.ID == stamp.clocks.runID && age > -outbox.AcceptedReceiptLifetime {
			return laterUptime + max(0, age)
		}
		laterUptime += run.Uptime
	}
	return outbox.AcceptedReceiptLifetime // The outbox drops a run at this age.
}

// measureAge returns the greatest age that any clock gives stamp.
func (stamp idempotencyStamp) measureAge(status Status) time.Duration {
	age := max(time.Since(stamp.issuedAt), stamp.measureUptimeAge(status))
	if issued := stamp.clocks.networkMilliseconds; issued != 0 {
		age = max(age, time.Duration(readClocks(status).networkMilliseconds-issued)*time.Millisecond)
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
	var fields [7]string
	copy(fields[:], strings.SplitN(values[0], ".", len(fields)))
	parseField := func(index, bitSize int) uint64 {
		value, _ := strconv.ParseUint(fields[index], 10, bitSize)
		return value
	}
	stamp := &idempotencyStamp{
		time.UnixMilli(int64(parseField(0, 48))), fields[1], parseField(2, 64),
		stampClocks{parseField(3, 64), parseField(4, 43), parseField(5, 43), parseField(6, 32)},
	}
	if len(values) > 1 || stamp.String() != values[0] || header.Get("Idempotency-Key") == "" {
		return nil, newError(client.CodeInvalidRequest,
			"the Idempotency-Stamp header is %.100q; expected one idempotency_stamp of the status, and an Idempotency-Key", values[0])
	}
	return stamp, nil
}

// hasKeysSince reports whether the node still has every idempotency key that it has stored since stamp.
func (handler *handler) hasKeysSince(ctx context.Context, stamp *idempotencyStamp, status Status) bool {
	if stamp.endCursor != "" && stamp.generation != handler.log.OutboxGeneration() {
		return false
	}
	// A host that has booted since the stamp may have done so from an image of its disks.
	if issued := stamp.clocks.bootChecksum; issued != 0 && issued != readClocks(status).bootChecksum {
		return false
	}
	return handler.checkCursor(ctx, stamp.endCursor) == nil && time.Since(stamp.issuedAt) > -clockTolerance &&
		stamp.measureAge(status) < outbox.AcceptedReceiptLifetime-clockTolerance
}

// submitOnce is Backend.Submit, except that it stores nothing if an earlier request with stamp may have done so.
func (handler *handler) submitOnce(
	ctx context.Context, submission outbox.Submission, stamp *idempotencyStamp, timeout time.Duration,
) (outbox.Receipt, error) {
	status, _ := handler.backend.GetStatus(ctx) // Submit has the same error.
	var storeDeadline time.Time
	// isAgeUnknown: an earlier run may have answered submission_expired before the wall clock stepped back.
	var isAgeUnknown bool
	if stamp != nil {
		now := readClocks(status)
		// The deadline has no monotonic reading, which would stand still while the host is suspended.
		storeDeadline = time.Now().Round(0).Add(maxStoreAge - stamp.measureAge(status))
		submission.IsLookup = submission.IsLookup || !handler.hasKeysSince(ctx, stamp, status)
		isAgeUnknown = stamp.clocks.runID != now.runID && stamp.clocks.networkMilliseconds != 0 && now.networkMilliseconds == 0
	}
	isLookup := submission.IsLookup
	submission.IsLookup = isLookup || isAgeUnknown || status.StoreError != nil
	receipt, err := handler.backend.Submit(ctx, submission, storeDeadline, timeout)
	if !errors.Is(err, outbox.ErrUnknownKey) {
		return receipt, err
	}
	switch latest, err := handler.backend.GetStatus(ctx); {
	case err != nil:
		return receipt, err
	case isLookup || stamp != nil && !handler.hasKeysSince(ctx, stamp, latest):
		return receipt, newError(client.CodeOutcomeUnknown,
			"this node has no record of the idempotency key; it erases a record %s after acceptance", outbox.AcceptedReceiptLifetime)
	case isAgeUnknown:
		return receipt, newError(client.CodeUnavailable, "this node has restarted, and cannot tell the stamp's age until it knows the network's time")
	case status.StoreError != nil && (stamp == nil || time.Now().Before(storeDeadline)):
		return receipt, &outbox.BusyError{Reason: "this node cannot write its log: " + status.StoreError.Error()}
	}
	return receipt, newError(client.CodeSubmissionExpired, "the node did not store the submission within %s, and never will", maxStoreAge)
}
