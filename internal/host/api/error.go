package api

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

var statusCodeByErrorCode = map[client.ErrorCode]int{
	client.CodeInvalidRequest:     http.StatusBadRequest,
	client.CodeUnauthorized:       http.StatusUnauthorized,
	client.CodeForbidden:          http.StatusForbidden,
	client.CodeMissingScope:       http.StatusForbidden,
	client.CodeRevoked:            http.StatusForbidden,
	client.CodeNotFound:           http.StatusNotFound,
	client.CodeMethodNotAllowed:   http.StatusMethodNotAllowed,
	client.CodeChannelExhausted:   http.StatusConflict,
	client.CodeChannelExists:      http.StatusConflict,
	client.CodeChannelChanged:     http.StatusConflict,
	client.CodeSubmissionExpired:  http.StatusConflict,
	client.CodeBudgetExhausted:    http.StatusConflict,
	client.CodeSecretInUse:        http.StatusConflict,
	client.CodeTipRetracted:       http.StatusConflict,
	client.CodeTipUnknown:         http.StatusConflict,
	client.CodeConsentRequired:    http.StatusConflict,
	client.CodeNotDeferred:        http.StatusConflict,
	client.CodeNotCancellable:     http.StatusConflict,
	client.CodeBroadcastCancelled: http.StatusConflict,
	client.CodeOutcomeUnknown:     http.StatusGone,
	client.CodeUnknownCursor:      http.StatusGone,
	client.CodePayloadTooLarge:    http.StatusRequestEntityTooLarge,
	client.CodeBusy:               http.StatusTooManyRequests,
	client.CodeBroadcastFailed:    http.StatusInternalServerError,
	client.CodeStorageFailed:      http.StatusInternalServerError,
	client.CodeUnavailable:        http.StatusServiceUnavailable,
}

var errorCodeByCause = []struct {
	cause error
	code  client.ErrorCode
}{
	{outbox.ErrPayloadTooLarge, client.CodePayloadTooLarge},
	{outbox.ErrInvalidSubmission, client.CodeInvalidRequest},
	{outbox.ErrChannelExhausted, client.CodeChannelExhausted},
	{outbox.ErrChannelExists, client.CodeChannelExists},
	{outbox.ErrChannelChanged, client.CodeChannelChanged},
	{outbox.ErrNotCancellable, client.CodeNotCancellable},
	{outbox.ErrNotDeferred, client.CodeNotDeferred},
	{outbox.ErrUnknownChannel, client.CodeNotFound},
	{outbox.ErrClosureNotStored, client.CodeStorageFailed},
	{store.ErrTooManyPins, client.CodeInvalidRequest},
	{store.ErrTooManyWatches, client.CodeInvalidRequest},
	{store.ErrListNotWritten, client.CodeStorageFailed},
	{inboxlog.ErrMalformedCursor, client.CodeInvalidRequest},
	{inboxlog.ErrUnknownCursor, client.CodeUnknownCursor},
}

func newError(code client.ErrorCode, format string, arguments ...any) *client.Error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// classifyError maps an error of unknown cause to CodeUnavailable, which
// promises nothing about a submission.
func classifyError(err error) *client.Error {
	if apiErr, ok := errors.AsType[*client.Error](err); ok {
		return apiErr
	}
	if busyErr, ok := errors.AsType[*outbox.BusyError](err); ok {
		return &client.Error{Code: client.CodeBusy, Message: busyErr.Reason, RetryAfter: busyErr.RetryAfter}
	}
	for _, mapping := range errorCodeByCause {
		if errors.Is(err, mapping.cause) {
			return newError(mapping.code, "%v", err)
		}
	}
	return newError(client.CodeUnavailable, "%v", err)
}

func writeError(writer http.ResponseWriter, err error) {
	apiErr := classifyError(err)
	if apiErr.Code == client.CodeBusy {
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(apiErr.RetryAfter.Seconds())))))
	}
	if apiErr.Code == client.CodeUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(writer, statusCodeByErrorCode[apiErr.Code], apiErr)
}
