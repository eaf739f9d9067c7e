package api

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"treecast/client"
	"treecast/internal/core/outbox"
)

// NewWaitingHandler returns the API of a node that is not a member yet. Its status
// has only the warnings, and it refuses every other request for the node with the first of them.
// hasOutbox: the desk has run with an earlier key, so it may have stored broadcasts. readRun returns Status.Run.
func NewWaitingHandler(token, sessionDirectory string, hasOutbox bool, getWarnings func() []client.Warning, readRun func() outbox.Run) http.Handler {
	waiting := newHandler(token, sessionDirectory, nil, nil)
	serveWaiting := func(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
		status := client.Status{IsCatchingUp: true, Warnings: getWarnings(), Counters: map[string]uint64{}}
		switch {
		case request.URL.Path == "/v1/status":
			status.IdempotencyStamp = newStamp("", 0, Status{Run: readRun()}).String()
			writeJSON(writer, http.StatusOK, status)
			return nil
		case hasOutbox && (request.Header.Get("Idempotency-Key") != "" || strings.HasPrefix(request.URL.Path, receiptPathPrefix)):
			return newError(client.CodeUnavailable, "this node cannot open its outbox until its new key is in force: %s", status.Warnings[0].Message)
		}
		busyErr := newError(client.CodeBusy, "this node has not joined its network yet: %s", status.Warnings[0].Message)
		return cmp.Or[error](checkRevocation(status), busyErr)
	}
	for index, endpoint := range waiting.routes {
		if endpoint.access != accessPublic && !strings.HasPrefix(endpoint.path, tokensPath) {
			waiting.routes[index].serve = serveWaiting
		}
	}
	return waiting
}
