package api

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/archive"
	"treecast/internal/format/clock"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/watchkeeper"
)

const (
	archiveSearchPath = "/v1/backfill/search"
	// backfillCursorPrefix precedes the number of a kept record.
	backfillCursorPrefix = "archive."
	// backfillPageCount bounds the records that one request reads.
	backfillPageCount = 256
)

var backfillStates = map[archive.Phase]client.BackfillState{
	archive.PhaseComplete: client.BackfillComplete, archive.PhaseWaiting: client.BackfillWaiting, archive.PhaseFetching: client.BackfillFetching,
	archive.PhaseUnavailable: client.BackfillUnavailable, archive.PhaseCapped: client.BackfillCapped,
}

func convertSpans(spans []archive.Span) (converted []client.BackfillSpan) {
	for _, span := range spans {
		converted = append(converted, client.BackfillSpan{From: convertTime(span.From), Until: convertTime(span.Until), TipCount: span.Count()})
	}
	return converted
}

func convertProgress(status archive.JobStatus) client.BackfillProgress {
	progress := client.BackfillProgress{
		State: backfillStates[status.Phase], FetchedCount: status.FetchedCount, Missing: convertSpans(status.Missing), Expired: convertSpans(status.Expired),
	}
	if status.Err != nil {
		progress.Error = status.Err.Error()
	}
	return progress
}

// convertBackfillStatus takes nil for a node without an archive.Archiver.
func convertBackfillStatus(status *archive.Status, showsSearch bool) (converted client.BackfillStatus) {
	if status == nil {
		return converted
	}
	converted = client.BackfillStatus{BackfillProgress: convertProgress(status.Backfill), MonthSize: status.MonthSize, MonthlyLimit: status.MonthlyLimit, HeldSize: status.HeldSize}
	if status.Query != "" && showsSearch {
		text, hasWholeWords := watchkeeper.SplitSearch(status.Query)
		converted.Search = &client.ArchiveSearchStatus{
			ArchiveSearch: client.ArchiveSearch{Match: text, HasWholeWords: hasWholeWords, Since: convertTime(status.Since)}, BackfillProgress: convertProgress(status.Search),
		}
	}
	return converted
}

func (handler *handler) serveArchiveSearch(writer http.ResponseWriter, request *http.Request, parameters url.Values) error {
	var search string
	var since time.Time
	if request.Method == http.MethodPut {
		parsed, syntax, err := parseMatch(parameters)
		if err != nil || parsed.IsEmpty() {
			return cmp.Or[error](err, newError(client.CodeInvalidRequest, "a search of the archive needs a query"))
		}
		if since, err = time.Parse(time.RFC3339, parameters.Get("since")); err != nil || since.Year() < 1971 || since.Year() > 2200 {
			return newError(client.CodeInvalidRequest, "since is %.100q; expected a time such as 2027-01-08T17:00:00Z", parameters.Get("since"))
		}
		search = watchkeeper.JoinSearch(parameters.Get("match"), syntax)
	}
	err := handler.backend.SearchArchive(search, clock.Network(max(since.Unix(), 0))*clock.Network(time.Second))
	if err == nil {
		writeJSON(writer, http.StatusOK, struct{}{})
	}
	return err
}

func (handler *handler) serveBackfill(writer http.ResponseWriter, _ *http.Request, parameters url.Values) error {
	filter, err := handler.parseFilter(parameters)
	if err != nil {
		return err
	}
	return handler.serveArchived(writer, parameters.Get("after"), &filter, handler.log.GetKeptStore().GetEvictedNumber, func(collection kept.Collection) bool {
		return collection == kept.Amendments || collection != kept.Searches && filter.selectsCollection(collection)
	})
}

func (handler *handler) serveArchiveResults(writer http.ResponseWriter, _ *http.Request, parameters url.Values) error {
	getEvictedNumber := func() uint64 { return 0 }
	return handler.serveArchived(writer, parameters.Get("after"), &entryFilter{}, getEvictedNumber, func(collection kept.Collection) bool { return collection == kept.Searches })
}

// listArchived returns the first selected record of each backfilled message if that follows afterNumber, in the order of their numbers.
func listArchived(records []kept.Record, afterNumber uint64, isSelected func(kept.Collection) bool) (listed []kept.Record) {
	for _, record := range records {
		if !record.IsBackfilled() || !isSelected(record.GetCollection()) {
			continue
		}
		if last := len(listed) - 1; last < 0 || listed[last].Key != record.Key {
			listed = append(listed, record)
		} else if record.GetNumber() < listed[last].GetNumber() {
			listed[last] = record
		}
	}
	listed = slices.DeleteFunc(listed, func(record kept.Record) bool { return record.GetNumber() <= afterNumber })
	slices.SortFunc(listed, func(a, b kept.Record) int { return cmp.Compare(a.GetNumber(), b.GetNumber()) })
	return listed
}

func formatBackfillCursor(number uint64) string {
	return backfillCursorPrefix + strconv.FormatUint(number, 10)
}

// serveArchived writes one page. A gap stands at the last record that the quota has evicted.
func (handler *handler) serveArchived(writer http.ResponseWriter, after string, filter *entryFilter, getEvictedNumber func() uint64, isSelected func(kept.Collection) bool) error {
	digits, hasPrefix := strings.CutPrefix(after, backfillCursorPrefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	if after != "" && after != client.BackfillEnd && (!hasPrefix || err != nil) {
		return newError(client.CodeInvalidRequest, "after is %.100q; expected a cursor from this endpoint, or %q", after, client.BackfillEnd)
	}
	records, err := handler.log.GetKeptStore().ListRecords()
	if err != nil {
		return err
	}
	evictedNumber, listed := getEvictedNumber(), listArchived(records, number, isSelected)
	if after == client.BackfillEnd {
		for number = evictedNumber; len(listed) > 0; listed = listed[1:] {
			number = max(number, listed[0].GetNumber())
		}
	}
	var entries []inboxlog.Entry
	addGap := func(nextNumber uint64) {
		if number < evictedNumber && evictedNumber < nextNumber {
			number = evictedNumber
			entries = append(entries, inboxlog.Entry{Cursor: formatBackfillCursor(number), Gap: &inboxlog.Gap{Reason: inboxlog.GapRetention}})
		}
	}
	for _, record := range listed[:min(len(listed), backfillPageCount)] {
		runtime.Gosched() // A node has one processor, and its relay must not wait for a page.
		entry, isVisible, err := handler.log.ReadKeptEntry(record)
		if err != nil {
			return err
		}
		addGap(record.GetNumber())
		if number = record.GetNumber(); isVisible && filter.matchesEntry(entry) {
			entry.Cursor = formatBackfillCursor(number)
			entries = append(entries, filter.markUnmatched(entry))
		}
	}
	if len(listed) <= backfillPageCount {
		addGap(evictedNumber + 1)
	}
	encoder, buffer := filter.newEncoder(), []byte(`{"messages":[`)
	for index, entry := range entries {
		buffer = encoder.appendListItem(buffer, entry, index)
	}
	writer.Header().Set("Content-Type", "application/json")
	writeBatch(writer, fmt.Appendf(buffer, "\n],\"next_cursor\":%q,\"has_more\":%t}\n", formatBackfillCursor(number), len(listed) > backfillPageCount))
	return nil
}
