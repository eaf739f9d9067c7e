package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

// StoreSubmission returns once the node has stored submission, and stores it at most once. If an
// answer is lost, it repeats the request under one idempotency key and stamp until ctx ends. Of the
// refusals of a repeat, only CodeSubmissionExpired proves that nothing was stored, so any other
// is ErrOutcomeUnknown.
func (client *Client) StoreSubmission(ctx context.Context, submission Submission) (Receipt, error) {
	status, err := client.WaitForStatus(ctx)
	if err != nil {
		return Receipt{}, err
	}
	// A joining node cannot look up a key, but one that is drawn here is known to be new.
	switch refusal := checkMembership(status); {
	case submission.IdempotencyKey == "" && refusal != nil:
		return Receipt{}, refusal
	case submission.IdempotencyKey == "":
		submission.IdempotencyKey = rand.Text()
	case GetErrorCode(refusal) == CodeRevoked:
		return Receipt{}, wrapOutcomeUnknown(refusal)
	}
	if submission.IdempotencyStamp == "" {
		submission.IdempotencyStamp = status.IdempotencyStamp
	}
	startTime := time.Now()
	receipt, firstErr := client.attemptSubmission(ctx, submission)
	if !errors.Is(firstErr, ErrOutcomeUnknown) || isDefinitive(firstErr) {
		return receipt, firstErr
	}
	for waitForRetry(ctx) == nil {
		submission.IsLookup = submission.IsLookup || time.Since(startTime) > maxRepeatAge
		receipt, err := client.attemptSubmission(ctx, submission)
		if cause, isAnswered := errors.AsType[*Error](firstErr); isAnswered && GetErrorCode(err) == CodeSubmissionExpired {
			return receipt, fmt.Errorf("%w; the first attempt failed: %s", err, cause.Message)
		} else if err == nil || GetErrorCode(err) == CodeSubmissionExpired {
			return receipt, err
		}
		if isDefinitive(err) && GetErrorCode(err) != CodeBusy {
			return Receipt{}, wrapOutcomeUnknown(err)
		}
	}
	return Receipt{}, firstErr
}

func (client *Client) attemptSubmission(ctx context.Context, submission Submission) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	receipt, err := client.Submit(ctx, submission, 0)
	if receipt.State == StatePending {
		submission.Payload = bytes.Clone(submission.Payload)
		receipt.submission = &submission
	}
	return receipt, err
}

// WaitForStatus is GetStatus with retries. It waits for a node that is stopping or stalled, but not for one that is down at the first attempt.
func (client *Client) WaitForStatus(ctx context.Context) (Status, error) {
	for isFirst := true; ; isFirst = false {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		status, err := client.GetStatus(attemptCtx)
		cancel()
		socketErr, isSocket := errors.AsType[*net.OpError](err)
		if !isTransient(err) || isFirst && isSocket && socketErr.Op == "dial" {
			return status, err
		}
		if ctxErr := waitForRetry(ctx); ctxErr != nil {
			// err is not wrapped, because CodeUnavailable would suggest that something may be stored.
			return Status{}, fmt.Errorf("%w before the node answered: %s", ctxErr, err.Error())
		}
	}
}

// checkMembership returns the refusal that a joining node has for a new submission, or nil.
func checkMembership(status Status) error {
	joining, isJoining := status.FindWarning(WarningJoining)
	if !isJoining {
		return nil
	}
	if revoked, isRevoked := status.FindWarning(WarningRevoked); isRevoked {
		return &Error{Code: CodeRevoked, Message: revoked.Message, StatusCode: http.StatusForbidden}
	}
	return &Error{
		Code: CodeBusy, Message: "this node has not joined its network yet: " + joining.Message,
		StatusCode: http.StatusTooManyRequests, RetryAfter: time.Second,
	}
}
