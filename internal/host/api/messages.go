package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"time"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

const (
	defaultPageLimit = 1000
	maxPageLimit     = 10_000
	// batchEntryCount bounds a response's memory, at about 10 KiB per entry.
	batchEntryCount = 64
	// writeChunkSize is the most bytes that are written within one transferTimeout. With
	// the overhead of TLS, they fit into one segment on loopback.
	writeChunkSize = 63 << 10
	// keepAliveInterval is the longest silence on a stream.
	keepAliveInterval = 15 * time.Second

	streamPath = "/v1/messages/stream"
)

// LogReader reads the durable part of the delivery log. *store.Store implements it.
type LogReader interface {
	ReadEntries(after string, limit int) (entries []inboxlog.Entry, nextCursor string, err error)
	SearchEntries(ctx context.Context, search inboxlog.Search) (nextCursor string, remainingCount uint64, err error)
	StartSearchIndex()
	FindEntry(id message.ID) (entry inboxlog.Entry, exists bool, err error)
	WaitForEntries(ctx context.Context, after string) error
	EndCursor() string
	HistoryCursor() string
	CheckHistoryCursor(cursor string) error
	// OutboxGeneration identifies the history of the outbox beside the log.
	OutboxGeneration() uint64
}

// Storage is what the API uses of a node's data directory.
type Storage interface {
	LogReader
	PinStorage
	WatchStorage
	KeptStorage
}

var _ Storage = (*store.Store)(nil)

func (handler *handler) servePage(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	limit, err := parseLimit(query, defaultPageLimit, maxPageLimit)
	if err != nil {
		return err
	}
	isGapsOnly, err := parseFlag(query, "gaps_only")
	if err != nil {
		return err
	}
	filter, err := handler.parseFilter(query)
	if err != nil {
		return err
	}
	until := query.Get("until")
	if err := checkCursor(handler.log, until); err != nil {
		return err
	}
	entries, cursor, err := handler.readEntries(query.Get("after"), until, min(limit, batchEntryCount))
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	encoder := filter.newEncoder()
	buffer := []byte(`{"messages":[`)
	entryCount, listedCount, isShortened := 0, 0, false
	for len(entries) > 0 {
		for _, entry := range mergeSkips(entries) {
			if (entry.Gap != nil || !isGapsOnly) && filter.matchesEntry(entry) {
				buffer = encoder.appendListItem(buffer, filter.markUnmatched(entry), listedCount)
				listedCount++
			}
		}
		if entryCount += len(entries); entryCount >= limit {
			break
		}
		// An error only shortens this page; the request for the next one reports it.
		nextEntries, nextCursor, err := handler.readEntries(cursor, until, min(limit-entryCount, batchEntryCount))
		if isShortened = cmp.Or(err, handler.auth.checkAccess(request, accessRead)) != nil; isShortened || len(nextEntries) == 0 {
			break
		}
		if !writeBatch(writer, buffer) {
			return nil
		}
		runtime.Gosched() // A batch without a match makes no system call.
		entries, cursor, buffer = nextEntries, nextCursor, buffer[:0]
	}
	buffer = append(append(buffer, "\n],\"next_cursor\":\""...), cursor...)
	if buffer = append(buffer, '"'); isShortened || entryCount >= limit && listedCount < entryCount {
		buffer = append(buffer, `,"has_more":true`...)
	}
	writeBatch(writer, append(buffer, "}\n"...))
	return nil
}

// checkCursor returns the error with which the log rejects cursor, without reading the disk.
func checkCursor(log LogReader, cursor string) error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	if err := log.WaitForEntries(ctx, cursor); errors.Is(err, inboxlog.ErrUnknownCursor) || errors.Is(err, inboxlog.ErrMalformedCursor) {
		return err
	}
	return nil
}

// readEntries is LogReader.ReadEntries for a log that ends at the cursor until, unless that is empty.
func (handler *handler) readEntries(after, until string, limit int) ([]inboxlog.Entry, string, error) {
	entries, nextCursor, err := handler.log.ReadEntries(after, limit)
	if err != nil || until == "" || inboxlog.CompareCursors(nextCursor, until) <= 0 {
		return entries, nextCursor, err
	}
	keptCount := 0
	for _, entry := range entries {
		// A retention gap can start before until and end after it.
		isRetention := entry.Gap != nil && entry.Gap.Reason == inboxlog.GapRetention
		if inboxlog.CompareCursors(after, until) >= 0 || inboxlog.CompareCursors(entry.Cursor, until) > 0 && !isRetention {
			break
		}
		after, keptCount = entry.Cursor, keptCount+1
	}
	return entries[:keptCount], slices.MaxFunc([]string{after, until}, inboxlog.CompareCursors), nil
}

func parseLimit(query url.Values, defaultLimit, maxLimit int) (int, error) {
	if !query.Has("limit") {
		return defaultLimit, nil
	}
	limit, err := strconv.Atoi(query.Get("limit"))
	if err != nil || limit < 1 {
		return 0, newError(client.CodeInvalidRequest, "limit is %.100q; expected a positive integer", query.Get("limit"))
	}
	return min(limit, maxLimit), nil
}

// serveStream ends the stream on any later error, and when its session or watch ends. The client's
// reconnection then gets that error as a response.
func (handler *handler) serveStream(writer http.ResponseWriter, request *http.Request, query url.Values) error {
	filter, err := handler.parseFilter(query)
	if err != nil {
		return err
	}
	// A reconnecting client repeats its first URL, so the header has priority. Some libraries send that as a parameter.
	after := cmp.Or(request.Header.Get("Last-Event-ID"), query.Get("lastEventId"), query.Get("after"))
	batch, err := readBatch(handler.log, after)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	// nginx would otherwise hold the events back until its buffer is full.
	writer.Header().Set("X-Accel-Buffering", "no")
	// Chunked encoding would split each batch into three system calls.
	writer.Header().Set("Transfer-Encoding", "identity")
	encoder := eventEncoder{entryEncoder: filter.newEncoder()}
	if encoder.isBinary = request.Header.Get("Accept") == client.BinaryStreamType; encoder.isBinary {
		writer.Header().Set("Content-Type", client.BinaryStreamType)
	}
	readNextBatch := handler.batches.readBatch
	if filter.query.IsEmpty() {
		readNextBatch = readBatch // The cache would only keep its messages in memory.
	}
	var keepAliveTime time.Time
	hasSkippedEntries := false // since the last event
	for err == nil && handler.auth.checkAccess(request, accessRead) == nil && filter.resolveWatch(handler.watches) == nil {
		entries := filter.selectEntries(batch)
		if len(batch.entries) > 0 {
			hasSkippedEntries = len(entries) == 0 || entries[len(entries)-1].Cursor != batch.entries[len(batch.entries)-1].Cursor
			after = batch.entries[len(batch.entries)-1].Cursor
		}
		// The log hides replies, which a retention gap counts too.
		hasSkippedEntries = hasSkippedEntries || inboxlog.CompareCursors(batch.nextCursor, after) > 0
		after = batch.nextCursor
		if len(entries) > 0 || !time.Now().Before(keepAliveTime) {
			idleText := ": keep-alive\n\n"
			if len(entries) == 0 && hasSkippedEntries {
				// Without this ID, a reconnection would report the skipped entries as a gap once retention has removed them.
				idleText, hasSkippedEntries = "id: "+batch.nextCursor+"\n\n", false
			}
			if !encoder.writeEvents(writer, entries, idleText) {
				break
			}
			keepAliveTime = time.Now().Add(keepAliveInterval)
		} else {
			runtime.Gosched() // A node has one processor, and its relay must not wait for a scan.
		}
		if err = handler.waitForEntries(request.Context(), batch.nextCursor, keepAliveTime); err == nil {
			batch, err = readNextBatch(handler.log, batch.nextCursor)
		}
	}
	return nil
}

// deferStream answers a temporary refusal of a stream with an empty stream, and returns any other err. By the HTML
// standard, an EventSource reconnects after the end of a stream, but closes for good at any status other than 200.
func deferStream(writer http.ResponseWriter, err error) error {
	refusal := classifyError(err)
	if refusal.Code != client.CodeBusy && refusal.Code != client.CodeUnavailable {
		return err
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	// No empty line follows, at which some libraries dispatch an empty event or reset their last event ID.
	writeBatch(writer, fmt.Appendf(nil, ": %s %q\n", refusal.Code, refusal.Message))
	return nil
}

// waitForEntries also returns nil if none arrive before deadline.
func (handler *handler) waitForEntries(ctx context.Context, after string, deadline time.Time) error {
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := handler.log.WaitForEntries(waitCtx, after); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return ctx.Err()
}

// writeBatch reports whether the client is still reading.
func writeBatch(writer http.ResponseWriter, batch []byte) bool {
	for chunk := range slices.Chunk(batch, writeChunkSize) {
		extendWriteDeadline(writer)
		if _, err := writer.Write(chunk); err != nil {
			return false
		}
	}
	return true
}
