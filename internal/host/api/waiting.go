package api

import (
	"cmp"
	"maps"
	"net/http"

	"treecast/client"
)

// NewWaitingHandler returns the API of a node that is not a member yet. Its status
// has only the warnings, and it refuses every other request with the first of them.
func NewWaitingHandler(token string, getWarnings func() []client.Warning) http.Handler {
	auth := newAuthenticator(token)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		maps.Copy(writer.Header(), securityHeaders)
		status := client.Status{Warnings: getWarnings(), Counters: map[string]uint64{}}
		switch {
		case checkRequestSource(request) != nil || auth.getAccessLevel(getBearerToken(request)) < accessSession:
			writeError(writer, newError(client.CodeUnauthorized, "this node has not joined its network yet; \"treecast status\" says why"))
		case request.URL.Path == "/v1/status":
			writeJSON(writer, http.StatusOK, status)
		default:
			busyErr := newError(client.CodeBusy, "this node has not joined its network yet: %s",
				status.Warnings[0].Message)
			writeError(writer, cmp.Or[error](checkRevocation(status), busyErr))
		}
	})
}
