package api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"treecast/client"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
	"treecast/internal/host/store"
)

const (
	watchPathPrefix  = "/v1/watches/"
	maxWatchNameSize = 128
)

func (handler *handler) serveWatchList(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	list, err := handler.watches.listWatches(request.Context())
	if err == nil {
		writeJSON(writer, http.StatusOK, list)
	}
	return err
}

// serveWatchCreation keeps the SeenCursor of a watch that it replaces, so that a repeat changes nothing.
func (handler *handler) serveWatchCreation(writer http.ResponseWriter, request *http.Request, parameters url.Values) error {
	created := store.Watch{Name: strings.TrimPrefix(request.URL.Path, watchPathPrefix), Query: parameters.Get("match"), SeenCursor: handler.log.EndCursor()}
	if name := created.Name; len(name) > maxWatchNameSize || !utf8.ValidString(name) || slices.Contains([]string{"", ".", "..", client.AnyWatch}, name) {
		return newError(client.CodeInvalidRequest, `a watch's name must have 1 to %d bytes of text, and cannot be ".", ".." or "*"`, maxWatchNameSize)
	}
	if parsed, err := parseQueryText(created.Query, query.Parse); err != nil || parsed.IsEmpty() {
		return cmp.Or[error](err, newError(client.CodeInvalidRequest, "a watch needs a query"))
	}
	return handler.serveWatchChange(writer, func(watches []*parsedWatch) error {
		if replaced, _ := findWatch(watches, created.Name); replaced != nil {
			created.SeenCursor = replaced.SeenCursor
		}
		return handler.log.PutWatch(created)
	})
}

// serveWatchCursor never moves a valid SeenCursor back, because several readers can share a watch.
func (handler *handler) serveWatchCursor(writer http.ResponseWriter, request *http.Request, parameters url.Values) error {
	seenCursor := cmp.Or(parameters.Get("seen_cursor"), handler.log.EndCursor())
	if err := checkCursor(handler.log, seenCursor); err != nil {
		return err
	}
	return handler.serveWatchChange(writer, func(watches []*parsedWatch) error {
		watch, err := findWatch(watches, strings.TrimPrefix(request.URL.Path, watchPathPrefix))
		if err != nil || checkCursor(handler.log, watch.SeenCursor) == nil && inboxlog.CompareCursors(seenCursor, watch.SeenCursor) <= 0 {
			return err
		}
		return handler.log.PutWatch(store.Watch{Name: watch.Name, Query: watch.Query, SeenCursor: seenCursor})
	})
}

func (handler *handler) serveWatchRemoval(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	return handler.serveWatchChange(writer, func(watches []*parsedWatch) error {
		watch, err := findWatch(watches, strings.TrimPrefix(request.URL.Path, watchPathPrefix))
		if err == nil {
			handler.watches.removals.addRemoval()
			_, err = handler.log.RemoveWatch(watch.Name)
		}
		return err
	})
}

func (handler *handler) serveWatchChange(writer http.ResponseWriter, change func([]*parsedWatch) error) error {
	err := handler.watches.changeWatches(change)
	if err == nil {
		writeJSON(writer, http.StatusOK, struct{}{})
	}
	return err
}
