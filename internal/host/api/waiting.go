package api

import (
	"maps"
	"net/http"

	"treecast/client"
)

// NewWaitingHandler returns the API of a node that is not a member yet. Its status
// has only the warning, and it refuses every other request with that warning.
func NewWaitingHandler(token string, getWarning func() client.Warning) http.Handler {
	auth := newAuthenticator(token)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		maps.Copy(writer.Header(), securityHeaders)
		switch warning := getWarning(); {
		case checkRequestSource(request) != nil || auth.getAccessLevel(getBearerToken(request)) < accessSession:
			writeError(writer, newError(client.CodeUnauthorized, "this node has not joined its network yet; \"treecast status\" says why"))
		case request.URL.Path == "/v1/status":
			writeJSON(writer, http.StatusOK, client.Status{Warnings: []client.Warning{warning}, Counters: map[string]uint64{}})
		default:
			writeError(writer, newError(client.CodeBusy, "this node has not joined its network yet: %s", warning.Message))
		}
	})
}
