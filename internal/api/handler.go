package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"treecast/client"
)

// transferTimeout bounds the reading of a request body and each write. A client
// that stalls for longer is disconnected.
const transferTimeout = 30 * time.Second

const receiptPathPrefix = "/v1/broadcasts/"

// handler never logs or counts requests, because that would mark a sender.
type handler struct {
	tokenDigest [sha256.Size]byte
	backend     Backend
	log         LogReader
}

// route is one endpoint. serve returns an error only if it has written nothing.
type route struct {
	method         string
	parameterNames []string
	serve          func(writer http.ResponseWriter, request *http.Request, query url.Values) error
}

// NewHandler returns the API of one node. Every request must present token.
func NewHandler(token string, backend Backend, log LogReader) http.Handler {
	return &handler{tokenDigest: sha256.Sum256([]byte(token)), backend: backend, log: log}
}

func (handler *handler) findRoute(path string) (route, bool) {
	switch path {
	case "/v1/broadcasts":
		return route{http.MethodPost, []string{"channel", "unlimited", "timeout"}, handler.serveSubmission}, true
	case "/v1/channels":
		return route{http.MethodGet, nil, handler.serveChannelList}, true
	case "/v1/messages":
		return route{http.MethodGet, []string{"after", "limit"}, handler.servePage}, true
	case "/v1/messages/stream":
		return route{http.MethodGet, []string{"after"}, handler.serveStream}, true
	case "/v1/status":
		return route{http.MethodGet, nil, handler.serveStatus}, true
	case "/metrics":
		return route{http.MethodGet, nil, handler.serveMetrics}, true
	}
	if strings.HasPrefix(path, channelPathPrefix) {
		return route{http.MethodDelete, nil, handler.serveChannelClosure}, true
	}
	return route{http.MethodGet, nil, handler.serveReceipt}, strings.HasPrefix(path, receiptPathPrefix)
}

func (handler *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if request.ContentLength != 0 {
		// The server lifts this deadline at the end of the body.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout))
	}
	if err := handler.dispatchRequest(writer, request); err != nil {
		writeError(writer, err)
	}
}

func (handler *handler) dispatchRequest(writer http.ResponseWriter, request *http.Request) error {
	if !handler.isAuthorized(request) {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		return newError(client.CodeUnauthorized, "expected the header \"Authorization: Bearer TOKEN\" with this node's api_token")
	}
	endpoint, exists := handler.findRoute(request.URL.Path)
	if !exists {
		return newError(client.CodeNotFound, "no endpoint has the path %.100q", request.URL.Path)
	}
	if request.Method != endpoint.method {
		writer.Header().Set("Allow", endpoint.method)
		return newError(client.CodeMethodNotAllowed, "method is %.20s; expected %s", request.Method, endpoint.method)
	}
	query, err := parseQuery(request.URL.RawQuery, endpoint.parameterNames)
	if err != nil {
		return newError(client.CodeInvalidRequest, "%v", err)
	}
	return endpoint.serve(writer, request, query)
}

// isAuthorized compares digests, so that timing reveals not even the token's length.
func (handler *handler) isAuthorized(request *http.Request) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	digest := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(digest[:], handler.tokenDigest[:]) == 1 && strings.EqualFold(scheme, "Bearer")
}

// parseQuery refuses unknown parameters: a misspelled channel would otherwise
// silently lose its order.
func parseQuery(rawQuery string, parameterNames []string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, fmt.Errorf("malformed query: %w", err)
	}
	for name, values := range query {
		if !slices.Contains(parameterNames, name) {
			return nil, fmt.Errorf("unknown query parameter %.100q; this endpoint takes %q", name, parameterNames)
		}
		if len(values) > 1 {
			return nil, fmt.Errorf("query parameter %s appears %d times", name, len(values))
		}
	}
	return query, nil
}

func writeJSON[Body client.Receipt | client.Status | client.ChannelList | client.ChannelClosure | *client.Error](writer http.ResponseWriter, statusCode int, body Body) {
	writer.Header().Set("Content-Type", "application/json")
	extendWriteDeadline(writer)
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
}

func extendWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
}
