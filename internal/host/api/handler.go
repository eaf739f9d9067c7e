package api

import (
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/host/envelope"
)

// transferTimeout bounds the reading of a request body and each write. A client
// that stalls for longer is disconnected.
const transferTimeout = 30 * time.Second

const receiptPathPrefix = "/v1/broadcasts/"

var submissionParameterNames = []string{
	"channel", "new_channel", "expected_tag", "unlimited", "public", "last", "lookup", "timeout", "accept_exposure", "queue",
	"kind", "to", "signed", "last_revision", "linked_count", "tip_published",
}

// securityHeaders keep every response out of caches, frames and other origins.
var securityHeaders = http.Header{
	"Cache-Control":                {"no-store"},
	"Content-Security-Policy":      {"default-src 'none'; frame-ancestors 'none'"},
	"Cross-Origin-Opener-Policy":   {"same-origin"},
	"Cross-Origin-Resource-Policy": {"same-origin"},
	"Referrer-Policy":              {"same-origin"},
	"X-Content-Type-Options":       {"nosniff"},
}

//go:embed openapi.yaml
var openAPIDescription []byte

// handler never logs or counts requests, because that would mark a sender.
type handler struct {
	auth    *authenticator
	backend *namespacedBackend
	log     Storage
	routes  []route
	replays envelope.ReplayFilter
	batches batchCache
	watches *watchTable

	deviceSite DeviceSite
	pairings   pairingTable
}

// route is one endpoint. serve returns an error only if it has written nothing.
type route struct {
	// path may end in a {parameter}, which matches any rest.
	method, path   string
	access         accessRule
	parameterNames []string
	serve          func(writer http.ResponseWriter, request *http.Request, query url.Values) error
}

// NewHandler returns the API of one node. Every API request must
// present token, or a named token or session token that is recorded in sessionDirectory.
func NewHandler(token, sessionDirectory string, backend Backend, log Storage) http.Handler {
	return newHandler(token, sessionDirectory, backend, log)
}

func newHandler(token, sessionDirectory string, backend Backend, log Storage) *handler {
	handler := &handler{auth: newAuthenticator(token, sessionDirectory), backend: &namespacedBackend{backend, rand.Text()}, log: log}
	handler.watches = &watchTable{storage: log, removals: loadRemovalCounter(sessionDirectory)}
	handler.routes = []route{
		{http.MethodPost, "/v1/broadcasts", accessSend, submissionParameterNames, handler.serveSubmission},
		{http.MethodGet, "/v1/broadcasts", accessSend, nil, handler.serveOutbox},
		{http.MethodDelete, "/v1/broadcasts", accessSend, nil, handler.serveTipCancellation},
		{http.MethodGet, receiptPathPrefix + "{id}", accessSend, nil, handler.serveReceipt},
		{http.MethodPatch, receiptPathPrefix + "{id}", accessSend, []string{"release", "accept_exposure"}, handler.serveRelease},
		{http.MethodDelete, receiptPathPrefix + "{id}", accessSend, nil, handler.serveCancellation},
		{http.MethodGet, "/v1/replies", accessRead, []string{"after"}, handler.serveReplies},
		{http.MethodGet, "/v1/keyring", accessRead, []string{"after"}, handler.serveKeyring},
		{http.MethodPost, "/v1/passphrases", accessSend, nil, servePassphrase},
		{http.MethodGet, authorPathPrefix + "{key}", accessRead, nil, handler.serveTipStatus},
		{http.MethodGet, "/v1/channels", accessSend, nil, handler.serveChannelList},
		{http.MethodDelete, channelPathPrefix + "{name}", accessSend, nil, handler.serveChannelClosure},
		{http.MethodGet, "/v1/messages", accessRead, appendFilterParameters("after", "limit", "until", "gaps_only"), handler.servePage},
		{http.MethodGet, streamPath, accessRead, append(appendFilterParameters("after"), "all_amendments", "lastEventId"), handler.serveStream},
		{http.MethodGet, "/v1/messages/search", accessRead, appendFilterParameters("until", "reorder_until", "history_cursor", "limit"), handler.serveSearch},
		{http.MethodGet, messagePathPrefix + "{id}", accessRead, nil, handler.serveMessage},
		{http.MethodGet, "/v1/backfill/messages", accessRead, appendFilterParameters("after", "all_amendments"), handler.serveBackfill},
		{http.MethodGet, archiveSearchPath, accessRead, []string{"after"}, handler.serveArchiveResults},
		{http.MethodPut, archiveSearchPath, accessCurate, []string{"match", "whole_words", "since"}, handler.serveArchiveSearch},
		{http.MethodDelete, archiveSearchPath, accessCurate, nil, handler.serveArchiveSearch},
		{http.MethodGet, "/v1/pins", accessRead, []string{"match", "watch", "whole_words"}, handler.servePinList},
		{http.MethodPut, pinPathPrefix + "{id}", accessCurate, nil, handler.servePinCreation},
		{http.MethodDelete, pinPathPrefix + "{id}", accessCurate, nil, handler.servePinRemoval},
		{http.MethodGet, "/v1/watches", accessRead, nil, handler.serveWatchList},
		{http.MethodPut, watchPathPrefix + "{name}", accessCurate, []string{"match", "whole_words"}, handler.serveWatchCreation},
		{http.MethodPatch, watchPathPrefix + "{name}", accessReadOrCurate, []string{"seen_cursor", "follow"}, handler.serveReaderChange},
		{http.MethodDelete, watchPathPrefix + "{name}", accessCurate, nil, handler.serveWatchRemoval},
		{http.MethodGet, "/v1/exclusions", accessRead, nil, handler.serveExclusionList},
		{http.MethodPut, exclusionPathPrefix + "{name}", accessCurate, []string{"match", "whole_words"}, handler.serveExclusionCreation},
		{http.MethodDelete, exclusionPathPrefix + "{name}", accessCurate, nil, handler.serveExclusionRemoval},
		{http.MethodGet, "/v1/notices", accessStatus, nil, handler.serveNotices},
		{http.MethodGet, "/v1/status", accessStatus, nil, handler.serveStatus},
		{http.MethodGet, "/metrics", accessMetrics, nil, handler.serveMetrics},
		{http.MethodGet, "/openapi.yaml", accessAnyToken, nil, serveOpenAPIDescription},
		{http.MethodGet, tokensPath, accessAPIToken, nil, handler.serveTokenList},
		{http.MethodPost, tokensPath, accessAPIToken, []string{"name", "scope", "person"}, handler.serveTokenCreation},
		{http.MethodDelete, tokenPathPrefix + "{name}", accessAPIToken, nil, handler.serveTokenRevocation},
		{http.MethodDelete, "/v1/token-channels", accessAPIToken, nil, handler.serveTokenChannelClosure},
		{http.MethodPost, "/v1/pairing-codes", accessAPIToken, []string{"name", "scope", "person"}, handler.servePairingCode},
		{http.MethodPost, PairingPath, accessPublic, nil, handler.servePairing},
		{http.MethodDelete, PairingPath, accessAnyToken, nil, handler.serveUnpairing},
		{http.MethodPost, "/v1/login-codes", accessLogin, nil, handler.serveLoginCode},
		{http.MethodPost, "/v1/sessions", accessPublic, nil, handler.auth.serveSession},
		{http.MethodPost, envelope.Path, accessPublic, []string{envelope.SessionParameter}, handler.serveEnvelope},
	}
	return handler
}

// findRoute returns the methods of the first pattern that matches path, and its route for method or else its first.
func (handler *handler) findRoute(method, path string) (found route, allowedMethods []string) {
	found.access = accessAnyToken
	for _, endpoint := range handler.routes {
		prefix, _, hasParameter := strings.Cut(endpoint.path, "{")
		if found.path == "" && (path == prefix || hasParameter && strings.HasPrefix(path, prefix)) || endpoint.path == found.path && endpoint.method == method {
			found = endpoint
		}
		if endpoint.path == found.path {
			allowedMethods = append(allowedMethods, endpoint.method)
		}
	}
	return found, allowedMethods
}

func (handler *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	handler.serveRequest(writer, request, checkRequestSource)
}

// serveRequest applies checkRequest, which has the rules of the listener, before those of the route.
func (handler *handler) serveRequest(writer http.ResponseWriter, request *http.Request, checkRequest func(*http.Request) error) {
	maps.Copy(writer.Header(), securityHeaders)
	if request.ContentLength != 0 {
		// The server lifts this deadline at the end of the body.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout))
	}
	if err := checkRequest(request); err != nil {
		writeError(writer, err)
	} else if err := handler.dispatchRequest(writer, request); err != nil {
		writeError(writer, err)
	}
}

func (handler *handler) dispatchRequest(writer http.ResponseWriter, request *http.Request) error {
	endpoint, allowedMethods := handler.findRoute(request.Method, request.URL.Path)
	if endpoint.access != accessPublic {
		authorized, err := handler.auth.authorizeRequest(request, endpoint.access)
		if err != nil {
			return err
		}
		ctx, release := authorized.newContext(request.Context())
		defer release()
		request = request.WithContext(ctx)
	}
	if len(allowedMethods) == 0 {
		return newError(client.CodeNotFound, "no endpoint has the path %.100q", request.URL.Path)
	}
	if request.Method != endpoint.method {
		writer.Header().Set("Allow", strings.Join(allowedMethods, ", "))
		return newError(client.CodeMethodNotAllowed, "method is %.20s; expected %s", request.Method, strings.Join(allowedMethods, " or "))
	}
	query, err := parseQuery(request.URL.RawQuery, endpoint.parameterNames)
	if err != nil {
		return newError(client.CodeInvalidRequest, "%v", err)
	}
	if err = endpoint.serve(writer, request, query); err != nil && endpoint.path == streamPath {
		return deferStream(writer, err)
	}
	return err
}

func serveOpenAPIDescription(writer http.ResponseWriter, _ *http.Request, _ url.Values) error {
	writer.Header().Set("Content-Type", "application/yaml")
	writeBatch(writer, openAPIDescription)
	return nil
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

type responseBody interface {
	client.Outbox | client.Receipt | client.Status | client.Credential | client.ChannelList | client.ChannelClosure | client.WatchList |
		client.ExclusionList | client.KeyringPage | client.NewKeyring | client.Pairing | client.NoticeList |
		client.NamedToken | client.TokenList | client.ReplyList | client.Annotation | *client.Error | struct{}
}

func writeJSON[Body responseBody](writer http.ResponseWriter, statusCode int, body Body) {
	writer.Header().Set("Content-Type", "application/json")
	extendWriteDeadline(writer)
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
}

func extendWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
}
