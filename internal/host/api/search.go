package api

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"runtime"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

const (
	defaultSearchLimit = 100
	// maxSearchLimit bounds a response's memory, because it is written at the end.
	maxSearchLimit = 1000
	// These bound the time of one request: the entries that it passes, and the bytes of those that the index does not exclude.
	maxSearchedCount = 1 << 20
	maxScannedSize   = 32 << 20
	// minScannedSize is what a shorter payload counts as.
	minScannedSize = 512
	// yieldSize bytes take at most a few milliseconds to fold, for which the relay on the same processor waits.
	yieldSize = 64 << 10
)

func (handler *handler) serveSearch(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	limit, err := parseLimit(query, defaultSearchLimit, maxSearchLimit)
	if err != nil {
		return err
	}
	filter, err := handler.parseFilter(query)
	if err != nil {
		return err
	}
	if err := handler.log.CheckHistoryCursor(query.Get("history_cursor")); err != nil {
		return err
	}
	filter.omitsUnknownTips = true
	encoder := filter.newEncoder()
	var results searchResults
	buffer, scannedSize, isVisiting := []byte(`{"messages":[`), 0, true
	// These are the last match of MayMatch, whose language Visit need not detect again.
	var matchedTag message.Tag
	var matchedPayload []byte
	search := inboxlog.Search{
		Until:         query.Get("until"),
		ReorderUntil:  query.Get("reorder_until"),
		MaxEntryCount: maxSearchedCount,
		Plan:          filter.buildPlan(),
		MayMatch: func(tag message.Tag, payload []byte) bool {
			size := max(len(payload), minScannedSize)
			if scannedSize += size; scannedSize%yieldSize < size {
				runtime.Gosched()
			}
			isMatch := scannedSize < maxScannedSize && filter.matchesMessage(tag, payload)
			if isMatch {
				matchedTag, matchedPayload = tag, append(matchedPayload[:0], payload...)
			}
			return isMatch || scannedSize >= maxScannedSize || filter.mayMatchByline(tag, payload)
		},
		Visit: func(entry inboxlog.Entry) bool {
			isKnownMatch := entry.Gap == nil && entry.GetDeskName() == "" && entry.Message.Tag() == matchedTag && bytes.Equal(entry.GetPayload(), matchedPayload)
			if isKnownMatch || filter.matchesEntry(entry) {
				results.addEntry(entry)
			}
			isVisiting = results.count < limit && results.skipCount < maxSkipsPerSearch && scannedSize < maxScannedSize
			return isVisiting
		},
	}
	// The scan tests no ID, so the tips that a watch selects by theirs come first.
	for _, id := range filter.tipIDs {
		if entry, err := handler.findMessage(id); err == nil && search.Until == "" && filter.matchesID(entry) && !filter.matchesOwnText(entry) {
			results.addEntry(entry)
		} else if err != nil && client.GetErrorCode(err) != client.CodeNotFound {
			return err
		}
	}
	filter.tipIDs = nil
	var nextCursor string
	var remainingCount uint64
	if until, isKept := kept.ParseCursor(search.Until); isKept {
		nextCursor, remainingCount, err = handler.searchKeptEntries(request.Context(), &filter, &until, true, search.Visit)
	} else if nextCursor, remainingCount, err = handler.log.SearchEntries(request.Context(), search); err == nil && nextCursor == "" {
		nextCursor, remainingCount, err = handler.searchKeptEntries(request.Context(), &filter, nil, isVisiting, search.Visit)
	}
	if err != nil {
		return err
	}
	for index, entry := range results.entries {
		buffer = encoder.appendListItem(buffer, entry, index)
	}
	writer.Header().Set("Content-Type", "application/json")
	writeBatch(writer, fmt.Appendf(buffer, "\n],\"next_cursor\":%q,\"remaining_count\":%d}\n", nextCursor, remainingCount))
	return nil
}

// serveLoginCode starts the search index, because a user is opening the web inbox.
func (handler *handler) serveLoginCode(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	handler.log.StartSearchIndex()
	return handler.auth.serveLoginCode(writer, request, query)
}
