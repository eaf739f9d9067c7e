package api

import (
	"context"
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/conversation"
	"treecast/internal/host/inboxlog"
)

// The node cannot notice every rollback of its files, so a key that it lacks may have been stored and sent.
// All requests with one key and stamp therefore sign the same message, and only the process that
// has issued a stamp says that none of them was stored (journal/bugs/send-duplicates-after-restore.md).

var errNoRecord = newError(client.CodeOutcomeUnknown,
	"this node has no record of the idempotency key; it erases a record %s after acceptance", outbox.AcceptedReceiptLifetime)

// submitOnce is Backend.Submit, except that it makes no second broadcast if an earlier request with stamp may have made one.
func (handler *handler) submitOnce(
	ctx context.Context, submission outbox.Submission, stamp *idempotencyStamp, timeout time.Duration,
) (outbox.Receipt, error) {
	status, _ := handler.backend.GetStatus(ctx) // Submit has the same error.
	var storeDeadline time.Time
	// refusal, if not nil, is the answer unless the outbox has the key.
	var refusal error
	if submission.IsLookup {
		refusal = errNoRecord
	} else if stamp != nil {
		// The deadline has no monotonic reading, which would stand still while the host is suspended.
		storeDeadline = time.Now().Round(0).Add(maxStoreAge - stamp.measureAge(status))
		submission.Seed = handler.deriveSeed(getCaller(ctx).namespace, submission, stamp, status)
		submission.MayHaveLeft = stamp.clocks.runID != status.Run.ID
		refusal = handler.checkStamp(ctx, submission, stamp, status)
	}
	if refusal == nil && status.StoreError != nil && (stamp == nil || time.Now().Before(storeDeadline)) {
		refusal = &outbox.BusyError{Reason: "this node cannot write its log: " + status.StoreError.Error()}
	}
	submission.IsLookup = refusal != nil
	receipt, err := handler.backend.Submit(ctx, submission, storeDeadline, timeout)
	if !errors.Is(err, outbox.ErrUnknownKey) {
		return receipt, err
	}
	if refusal == nil {
		refusal = handler.refuseExpiredStamp(ctx, stamp)
	}
	return receipt, refusal
}

// deriveSeed returns nil for the stamp of an earlier release. The node does not store the stamp's salt,
// so its files do not reveal the key, however guessable the idempotency key is.
func (handler *handler) deriveSeed(namespace namespaceKey, submission outbox.Submission, stamp *idempotencyStamp, status Status) *outbox.Seed {
	if stamp.salt == "" {
		return nil
	}
	mac := hmac.New(sha512.New, handler.auth.tokenDigest[:])
	mac.Write(fmt.Appendf(nil, "treecast seed %q %q %q %t %t %q",
		stamp.salt, submission.IdempotencyKey, submission.Channel, submission.IsPublic, submission.IsLast, submission.Payload))
	mac.Write(namespace)
	derived := mac.Sum(nil)
	seed := &outbox.Seed{
		Key: message.ChannelKey(derived), PostdatingDraw: binary.BigEndian.Uint64(derived[len(message.ChannelKey{}):]),
		Time: clock.Network(time.Duration(stamp.clocks.networkMilliseconds) * time.Millisecond),
	}
	if seed.Time == 0 {
		seed.Time = status.Time.Network.Add(-time.Since(stamp.issuedAt))
	}
	return seed
}

// checkStamp returns why a request with stamp must not store submission even before its deadline, or nil.
func (handler *handler) checkStamp(ctx context.Context, submission outbox.Submission, stamp *idempotencyStamp, status Status) error {
	switch {
	case !handler.hasKeysSince(stamp, status):
		return errNoRecord
	case stamp.clocks.runID == status.Run.ID:
		return nil
	case submission.EncodePayload != nil: // A frame depends on the log and on random keys, so its repeat would be another message.
		return errNoRecord
	case stamp.clocks.networkMilliseconds != 0 && readClocks(status).networkMilliseconds == 0:
		return newError(client.CodeUnavailable, "this node has restarted, and cannot tell the stamp's age until it knows the network's time")
	case submission.Channel == "":
		return nil
	case !status.IsReady:
		return &outbox.BusyError{Reason: "this node has restarted, and is not ready to continue a channel"}
	}
	return handler.checkLoggedSuccessors(ctx, submission.Payload, stamp)
}

// checkLoggedSuccessors returns errNoRecord if a channel has continued with payload since stamp. A rolled-back
// channel ends at that broadcast, and its refusal would say that the submission is not stored.
func (handler *handler) checkLoggedSuccessors(ctx context.Context, payload []byte, stamp *idempotencyStamp) error {
	isLogged := false
	const maxScannedCount = 1 << 16
	_, _, err := handler.log.SearchEntries(ctx, inboxlog.Search{
		MaxEntryCount: maxScannedCount,
		MayMatch:      func(_ message.Tag, stored []byte) bool { return conversation.HasSubmittedPayload(stored, payload) },
		Visit: func(entry inboxlog.Entry) bool {
			if inboxlog.CompareCursors(entry.Cursor, stamp.endCursor) <= 0 {
				return false
			}
			isLogged = entry.Gap == nil && entry.Message.HasPredecessor() && conversation.HasSubmittedPayload(entry.Message.Payload(), payload)
			return !isLogged
		},
	})
	if isLogged {
		return errNoRecord
	}
	return err
}

// hasKeysSince is false if the node knows that it may lack an idempotency key that it has stored since stamp.
func (handler *handler) hasKeysSince(stamp *idempotencyStamp, status Status) bool {
	if stamp.endCursor != "" && stamp.generation != handler.log.OutboxGeneration() {
		return false
	}
	// A host that has booted since the stamp may have done so from an image of its disks.
	if issued := stamp.clocks.bootChecksum; issued != 0 && issued != readClocks(status).bootChecksum {
		return false
	}
	return checkCursor(handler.log, stamp.endCursor) == nil && time.Since(stamp.issuedAt) > -clockTolerance &&
		stamp.measureAge(status) < outbox.AcceptedReceiptLifetime-clockTolerance
}

// refuseExpiredStamp returns the answer to a request that was too late to store, and whose key the outbox lacks.
// It is submission_expired only once the stored uptime shows that age, because the other clocks can step back.
func (handler *handler) refuseExpiredStamp(ctx context.Context, stamp *idempotencyStamp) error {
	status, err := handler.backend.GetStatus(ctx)
	if err != nil {
		return err
	}
	// The uptime falls behind the other clocks if the process resumes from an image of its memory.
	uptimeAge := stamp.measureUptimeAge(status)
	if stamp.clocks.runID != status.Run.ID || stamp.measureAge(status) > uptimeAge+clockTolerance || !handler.hasKeysSince(stamp, status) {
		return errNoRecord
	}
	if uptimeAge < maxStoreAge {
		return newError(client.CodeUnavailable, "the stamp is about to expire; repeat the request")
	}
	if err := handler.backend.StoreUptime(ctx); err != nil {
		return fmt.Errorf("store the expiry of the stamp: %w", err)
	}
	return newError(client.CodeSubmissionExpired, "the node did not store the submission within %s, and never will", maxStoreAge)
}
