package client

import (
	"errors"
	"time"
)

// ErrorCode is the stable identifier of an API error.
type ErrorCode string

// The error codes of the API.
const (
	CodeInvalidRequest   ErrorCode = "invalid_request"
	CodeUnauthorized     ErrorCode = "unauthorized"
	CodeForbidden        ErrorCode = "forbidden"
	CodeNotFound         ErrorCode = "not_found"
	CodeMethodNotAllowed ErrorCode = "method_not_allowed"
	CodeChannelExhausted ErrorCode = "channel_exhausted"
	CodeChannelExists    ErrorCode = "channel_exists"
	CodeUnknownCursor    ErrorCode = "unknown_cursor"
	CodePayloadTooLarge  ErrorCode = "payload_too_large"
	CodeBusy             ErrorCode = "busy"
	// CodeMissingScope: the named token may not make this request.
	CodeMissingScope ErrorCode = "missing_scope"
	// CodeChannelChanged: the channel that had Submission.ExpectedTag is closed.
	CodeChannelChanged ErrorCode = "channel_changed"
	// CodeSubmissionExpired: no request with this Submission.IdempotencyStamp was stored, and none will be.
	CodeSubmissionExpired ErrorCode = "submission_expired"
	// CodeOutcomeUnknown: this request stored nothing, but the node may have sent and erased an earlier one.
	CodeOutcomeUnknown ErrorCode = "outcome_unknown"
	// CodeBudgetExhausted: another answer or correction would endanger the tip's sender.
	CodeBudgetExhausted ErrorCode = "budget_exhausted"
	// CodeSecretInUse: another tip has Submission.Secret.
	CodeSecretInUse ErrorCode = "secret_in_use"
	// CodeTipRetracted: the tip takes no further amendment.
	CodeTipRetracted ErrorCode = "tip_retracted"
	// CodeTipUnknown: the node lacks the tip of this correction, which may never have left its desk. See Submission.IsTipPublished.
	CodeTipUnknown ErrorCode = "tip_unknown"
	// CodeConsentRequired: the desk cannot hide the sender. See Submission.AcceptsExposure.
	CodeConsentRequired ErrorCode = "consent_required"
	// CodeNotCancellable: the broadcast may have left the node, or has pending successors.
	CodeNotCancellable ErrorCode = "not_cancellable"
	// CodeNotDeferred: the tip does not have ReasonDeferred.
	CodeNotDeferred ErrorCode = "not_deferred"
	// CodeBroadcastCancelled: the broadcast was cancelled, and is never sent.
	CodeBroadcastCancelled ErrorCode = "broadcast_cancelled"
	// CodeRevoked: the operator has shut this node out, so a repeat cannot succeed.
	CodeRevoked ErrorCode = "revoked"
	// CodeBroadcastFailed: the node gave up on the broadcast. Some nodes may have delivered it.
	CodeBroadcastFailed ErrorCode = "broadcast_failed"
	// CodeStorageFailed: the node could not write its outbox.
	CodeStorageFailed ErrorCode = "storage_failed"
	// CodeUnavailable: the node is stopping, waits for its new key or cannot read its log.
	// A submission may or may not have been stored.
	CodeUnavailable ErrorCode = "unavailable"
)

// Error is an error response of the API.
type Error struct {
	Code       ErrorCode `json:"error"`
	Message    string    `json:"message"`
	StatusCode int       `json:"-"`
	// RetryAfter is set with CodeBusy.
	RetryAfter time.Duration `json:"-"`
}

func (err *Error) Error() string { return string(err.Code) + ": " + err.Message }

// GetErrorCode returns the code of the *Error that err wraps, or "" if there is none.
func GetErrorCode(err error) ErrorCode {
	if apiErr, ok := errors.AsType[*Error](err); ok {
		return apiErr.Code
	}
	return ""
}

// isDefinitive reports whether err is the node's decision about a request,
// rather than a failure to obtain one.
func isDefinitive(err error) bool {
	code := GetErrorCode(err)
	return code != "" && code != CodeUnavailable
}

// isRefusal reports whether err proves that the node does not send the request's submission.
func isRefusal(err error) bool {
	code := GetErrorCode(err)
	return isDefinitive(err) && code != CodeBroadcastFailed && code != CodeOutcomeUnknown
}

// permanentError is a failure outside the node that a repeat of the request does not cure.
type permanentError struct{ error }

func (err permanentError) Unwrap() error { return err.error }

// isTransient reports whether err means that the node cannot be reached, or cannot answer, for now.
func isTransient(err error) bool {
	_, isPermanent := errors.AsType[permanentError](err)
	return err != nil && !isPermanent && !isDefinitive(err)
}
