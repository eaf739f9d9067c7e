package api

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/store"
)

const (
	defaultSearchLimit = 100
	// maxSearchLimit bounds a response's memory, because it is written at the end.
	maxSearchLimit = 1000
	// maxScannedCount bounds the time of one request.
	maxScannedCount = 1 << 16
)

// searchFilter selects messages.
type searchFilter struct {
	terms *termMatcher
	// tag is empty, a message.Tag, or the half of one that "treecast tail" prints.
	tag []byte
}

func parseSearchFilter(query url.Values) (filter searchFilter, err error) {
	if filter.terms, err = parseSearchTerms(query.Get("text")); err != nil {
		return filter, err
	}
	const tagSize = len(message.Tag{})
	filter.tag, err = hex.DecodeString(query.Get("tag"))
	if query.Has("tag") && (err != nil || len(filter.tag) != tagSize && len(filter.tag) != tagSize/2) {
		return filter, newError(client.CodeInvalidRequest, "tag is %.100q; expected %d hexadecimal digits, or the first %d",
			query.Get("tag"), 2*tagSize, tagSize)
	}
	return filter, nil
}

// matchesEntry is true for a gap that may stand for a matching message.
func (filter searchFilter) matchesEntry(entry store.Entry) bool {
	if entry.Gap != nil {
		return !entry.Gap.Missed.HasTag() || bytes.HasPrefix(entry.Gap.Missed.Tag[:], filter.tag)
	}
	tag := entry.Message.Tag()
	return bytes.HasPrefix(tag[:], filter.tag) && filter.terms.matchesText(entry.Message.Payload())
}

func (handler *handler) serveSearch(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	limit, err := parseLimit(query, defaultSearchLimit, maxSearchLimit)
	if err != nil {
		return err
	}
	filter, err := parseSearchFilter(query)
	if err != nil {
		return err
	}
	var encoder entryEncoder
	buffer, matchCount := []byte(`{"messages":[`), 0
	nextCursor, remainingCount, err := handler.log.SearchEntries(request.Context(), store.Search{
		Until:         query.Get("until"),
		ReorderUntil:  query.Get("reorder_until"),
		MaxEntryCount: maxScannedCount,
		MayMatch:      func(record []byte) bool { return bytes.Contains(record, filter.tag) && filter.terms.mayMatch(record) },
		Visit: func(entry store.Entry) bool {
			if filter.matchesEntry(entry) {
				buffer = encoder.appendListItem(buffer, entry, matchCount)
				matchCount++
			}
			return matchCount < limit
		},
	})
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	writeBatch(writer, fmt.Appendf(buffer, "\n],\"next_cursor\":%q,\"remaining_count\":%d}\n", nextCursor, remainingCount))
	return nil
}
