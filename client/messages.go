package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"
)

// Entry is one record of a node's delivery log: a message, or a gap if Gap is
// not nil. ID and Tag are hexadecimal.
type Entry struct {
	// Cursor resumes reading after this entry. It is valid only on the same node.
	Cursor string `json:"cursor"`
	// ReceivedAt is when this node delivered the message, to the second.
	ReceivedAt time.Time `json:"received_at,omitzero"`
	ID         string    `json:"id,omitempty"`
	Tag        string    `json:"tag,omitempty"`
	Sequence   uint32    `json:"sequence,omitempty"`
	// IsLast: the sender has ended the channel with this message. A channel can also end without one.
	IsLast bool `json:"last,omitempty"`
	Gap    *Gap `json:"gap,omitempty"`
	Annotation
	// KeptCursor is set if the node keeps the message apart from its log, as a watch's match. Cursor is then its former one, or empty.
	KeptCursor string `json:"kept_cursor,omitempty"`
	// IsArchived: the kept message was never in this node's log.
	IsArchived bool `json:"archived,omitempty"`
	// Fingerprint is set with Filter.HasFingerprints.
	Fingerprint Fingerprint `json:"fingerprint,omitempty"`
	// Payload is untrusted: any member can send any bytes.
	Payload []byte `json:"payload,omitempty"`
}

// GapKind tells why messages are missing.
type GapKind string

// The kinds of gap.
const (
	// GapChannel: the entry's Tag lacks messages up to the entry's Sequence, and
	// they will not be delivered later.
	GapChannel GapKind = "channel"
	// GapTime: the node may lack messages that the network delivered between From
	// and Until.
	GapTime GapKind = "time"
	// GapBlocked: messages of the entry's Tag from between From and Until await a
	// predecessor that the node may have missed. They can still be delivered later. Only the logs of earlier releases have it.
	GapBlocked GapKind = "blocked"
	// GapRetention: the node removed entries before this reader had read them.
	GapRetention GapKind = "retention"
	// GapUnreadable: an entry is damaged on the node's disk.
	GapUnreadable GapKind = "unreadable"
	// GapSkipped: the messages with Gap.IDs exceeded the node's download budget, and will not be in its log.
	GapSkipped GapKind = "skipped"
)

// Gap stands for messages that the node cannot deliver.
type Gap struct {
	Kind GapKind `json:"kind"`
	// EntryCount is the number of entries that a GapRetention or GapUnreadable replaces.
	EntryCount uint64 `json:"entry_count,omitempty"`
	// From and Until are zero where they are unknown or do not apply.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// IDs are the messages of a GapSkipped. They can include replies and amendments.
	IDs []string `json:"ids,omitempty"`
	// IsSkipped: the last message of this GapChannel is in an earlier GapSkipped.
	IsSkipped bool `json:"is_skipped,omitempty"`
}

// Page is a run of entries in delivery order.
type Page struct {
	// Entries is empty at the end of the log.
	Entries    []Entry `json:"messages"`
	NextCursor string  `json:"next_cursor"`
}

// ReadPage returns at most limit entries that follow the cursor after. An empty
// after is the start of the log, and limit 0 is the node's default.
func (client *Client) ReadPage(ctx context.Context, after string, limit int) (Page, error) {
	query := newQuery("after", after)
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	return client.fetchPage(ctx, "/v1/messages", query, client.sendWithStallTimeout)
}

func (client *Client) fetchPage(ctx context.Context, path string, query url.Values, send func(*http.Request) (io.ReadCloser, error)) (Page, error) {
	request, err := client.newRequest(ctx, http.MethodGet, path, query, nil)
	if err != nil {
		return Page{}, err
	}
	body, err := send(request)
	if err != nil {
		return Page{}, err
	}
	defer body.Close()
	page, err := decodePage(body)
	if err != nil {
		return Page{}, fmt.Errorf("read the response to GET %s: %w", path, err)
	}
	return page, nil
}

// ReadToEnd calls handle for each entry from the cursor after to the end that the log has at the
// call. It stops at the first error. With or without one, it returns the cursor after the
// entries that it has handled. It fetches the next page while handle processes the current one.
func (client *Client) ReadToEnd(ctx context.Context, after string, handle func(Entry) error) (endCursor string, err error) {
	return client.ReadMatchesToEnd(ctx, after, Filter{}, handle)
}

// ReadMatchesToEnd is ReadToEnd for the entries that filter selects.
func (client *Client) ReadMatchesToEnd(ctx context.Context, after string, filter Filter, handle func(Entry) error) (endCursor string, err error) {
	var fetch sync.WaitGroup
	defer fetch.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statusCtx, cancelStatus := context.WithTimeout(ctx, stallTimeout)
	defer cancelStatus()
	status, err := client.GetStatus(statusCtx)
	if err != nil {
		return after, err
	}
	readPage := func(cursor string) (Page, error) {
		return client.fetchPage(ctx, "/v1/messages", filter.newQuery("after", cursor, "until", status.EndCursor), client.sendWithStallTimeout)
	}
	page, err := readPage(after)
	for err == nil && (len(page.Entries) > 0 || filter != Filter{} && page.NextCursor != after) {
		current := page
		var fetchErr error
		fetch.Go(func() { page, fetchErr = readPage(current.NextCursor) })
		for _, entry := range current.Entries {
			if err := handle(entry); err != nil {
				return after, err
			}
			after = entry.Cursor
		}
		fetch.Wait()
		after, err = current.NextCursor, fetchErr
	}
	if err != nil {
		return after, err
	}
	return page.NextCursor, nil
}
