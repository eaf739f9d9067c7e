package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"treecast/client"
	"treecast/internal/host/store"
)

const (
	watchPathPrefix  = "/v1/watches/"
	maxWatchNameSize = 128
)

func (handler *handler) serveWatchList(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	list, err := handler.watches.listWatches(request.Context(), getCaller(request.Context()).getPerson())
	if err == nil {
		writeJSON(writer, http.StatusOK, list)
	}
	return err
}

// parseWatch returns the watch or exclusion that a request describes.
func parseWatch(name string, parameters url.Values) (store.Watch, error) {
	if len(name) > maxWatchNameSize || !utf8.ValidString(name) || slices.Contains([]string{"", ".", "..", client.AnyWatch}, name) {
		return store.Watch{}, newError(client.CodeInvalidRequest, `a name must have 1 to %d bytes of text, and cannot be ".", ".." or "*"`, maxWatchNameSize)
	}
	parsed, syntax, err := parseMatch(parameters)
	if err == nil && parsed.IsEmpty() {
		err = newError(client.CodeInvalidRequest, "a watch or an exclusion needs a query")
	}
	return store.Watch{Name: name, Query: parameters.Get("match"), Syntax: syntax}, err
}

// serveWatchCreation keeps what has been seen of a watch that it replaces, so that a repeat changes nothing.
func (handler *handler) serveWatchCreation(writer http.ResponseWriter, request *http.Request, parameters url.Values) error {
	created, err := parseWatch(strings.TrimPrefix(request.URL.Path, watchPathPrefix), parameters)
	if err != nil {
		return err
	}
	created.SeenCursor = handler.log.EndCursor()
	return handler.serveWatchChange(writer, func(watches []*parsedWatch) error {
		if replaced, _ := findWatch(watches, created.Name); replaced != nil {
			created.SeenCursor, created.SeenNumber = replaced.SeenCursor, replaced.SeenNumber
		} else if err := handler.eraseStaleReadersLocked(watches); err != nil { // A lost watch may have had this name.
			return err
		}
		return handler.log.PutWatch(created)
	})
}

func (handler *handler) serveWatchRemoval(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	return handler.serveWatchChange(writer, func(watches []*parsedWatch) error {
		watch, err := findWatch(watches, strings.TrimPrefix(request.URL.Path, watchPathPrefix))
		if err == nil {
			handler.watches.removals.addRemoval()
			_, err = handler.log.RemoveWatch(watch.Watch)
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
