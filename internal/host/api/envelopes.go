package api

import (
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"treecast/client"
	"treecast/internal/host/envelope"
)

// opaqueOrigin is the Origin header of a page from a file.
const opaqueOrigin = "null"

// serveEnvelope handles the enclosed request like any other with that session token.
func (handler *handler) serveEnvelope(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	claimed := parseClaims(query.Get(envelope.SessionParameter))
	exchange, err := envelope.OpenRequest(request, handler.auth.signSession(claimed))
	// Any site's sandboxed frame has opaqueOrigin too, and must not learn that a node runs here.
	if err == nil || handler.auth.sessions.hasRecord(claimed.id) {
		writer.Header().Set("Access-Control-Allow-Origin", opaqueOrigin)
	}
	if errors.Is(err, envelope.ErrWrongKey) {
		return newError(client.CodeUnauthorized, "%v", err)
	} else if err != nil {
		return err
	}
	epoch, isAdmitted := handler.replays.AdmitRequest(exchange)
	if isAdmitted {
		handler.ServeHTTP(exchange, exchange.Request)
	} else {
		writeError(exchange, newError(client.CodeUnavailable, "the node may have handled this envelope before; repeat the request in a new one"))
	}
	sealed, err := exchange.SealResponse(epoch)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(sealed)))
	writeBatch(writer, sealed)
	return nil
}
