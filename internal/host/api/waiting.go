package api

import (
	"cmp"
	"maps"
	"net/http"
	"strings"
	"time"

	"treecast/client"
)

// NewWaitingHandler returns the API of a node that is not a member yet. Its status
// has only the warnings, and it refuses every other request with the first of them.
// hasOutbox: the desk has run with an earlier key, so it may have stored broadcasts.
func NewWaitingHandler(token string, hasOutbox bool, getWarnings func() []client.Warning) http.Handler {
	auth := newAuthenticator(token)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		maps.Copy(writer.Header(), securityHeaders)
		status := client.Status{Warnings: getWarnings(), Counters: map[string]uint64{}}
		switch {
		case checkRequestSource(request) != nil || auth.getAccessLevel(getBearerToken(request)) < accessSession:
			writeError(writer, newError(client.CodeUnauthorized, "this node has not joined its network yet; \"treecast status\" says why"))
		case request.URL.Path == "/v1/status":
			status.IdempotencyStamp = idempotencyStamp{issuedAt: time.Now()}.String()
			writeJSON(writer, http.StatusOK, status)
		case hasOutbox && (request.Header.Get("Idempotency-Key") != "" || strings.HasPrefix(request.URL.Path, receiptPathPrefix)):
			writeError(writer, newError(client.CodeUnavailable, "this node cannot open its outbox until its new key is in force: %s",
				status.Warnings[0].Message))
		default:
			busyErr := newError(client.CodeBusy, "this node has not joined its network yet: %s",
				status.Warnings[0].Message)
			writeError(writer, cmp.Or[error](checkRevocation(status), busyErr))
		}
	})
}
