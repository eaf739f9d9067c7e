package client

import (
	"context"
	"net/http"
	"time"
)

// BackfillState says what a backfill or a search of the network's archive is doing.
type BackfillState string

// The values of BackfillState.
const (
	// BackfillComplete: nothing is missing, although some tips may have expired.
	BackfillComplete BackfillState = "complete"
	// BackfillWaiting: the node is offline, or first fetches the relays' history.
	BackfillWaiting  BackfillState = "waiting"
	BackfillFetching BackfillState = "fetching"
	// BackfillUnavailable: no holder has supplied the rest, or the node could not store it. It tries again.
	BackfillUnavailable BackfillState = "unavailable"
	// BackfillCapped: the node has reached its backfill_monthly_size, and continues in the next month.
	BackfillCapped BackfillState = "capped"
)

// BackfillSpan stands for TipCount consecutive tips that were listed between From and Until. From is zero if it is unknown.
type BackfillSpan struct {
	From     time.Time `json:"from,omitzero"`
	Until    time.Time `json:"until,omitzero"`
	TipCount uint64    `json:"tip_count"`
}

// BackfillProgress describes the backfill of a node's gaps, or a search.
type BackfillProgress struct {
	State BackfillState `json:"state"`
	// FetchedCount tips have been fetched since nothing was last missing.
	FetchedCount uint64 `json:"fetched_count"`
	// Missing is yet to be fetched, and Expired has left the archive before that. Both are oldest first. In a search, the first span
	// also counts the tips from before its From.
	Missing []BackfillSpan `json:"missing,omitempty"`
	Expired []BackfillSpan `json:"expired,omitempty"`
	// Error says why the node cannot store what it has fetched.
	Error string `json:"error,omitempty"`
}

// CountMissing returns the number of tips in Missing.
func (progress BackfillProgress) CountMissing() (count uint64) {
	for _, span := range progress.Missing {
		count += span.TipCount
	}
	return count
}

// ArchiveSearch selects the tips that a search of the network's archive keeps.
type ArchiveSearch struct {
	// Match and HasWholeWords are as in Filter.
	Match         string `json:"match"`
	HasWholeWords bool   `json:"whole_words,omitempty"`
	// Since is the time of the earliest tips to download.
	Since time.Time `json:"since"`
}

// ArchiveSearchStatus is a search with its progress.
type ArchiveSearchStatus struct {
	ArchiveSearch
	BackfillProgress
}

// BackfillStatus describes a node's use of the network's archive.
type BackfillStatus struct {
	BackfillProgress
	// Search is nil if there is none, or if the token may not read.
	Search *ArchiveSearchStatus `json:"search,omitempty"`
	// MonthSize bytes were downloaded in this calendar month. MonthlyLimit is 0 for no limit.
	MonthSize    int64 `json:"month_bytes"`
	MonthlyLimit int64 `json:"monthly_limit_bytes,omitempty"`
	// HeldSize is the bytes of the archive that this relay stores.
	HeldSize int64 `json:"held_bytes"`
}

// BackfillEnd is the cursor of ReadBackfill after which only future entries follow.
const BackfillEnd = "end"

// ReadBackfill calls handle for each backfilled match of a watch, and each backfilled amendment, that follows the cursor after and that
// filter selects. They are in the order of their arrival, which is about newest first, and a channel's tips can be in any order. These
// cursors differ from those of the log. With or without an error, it returns the cursor after the entries that it has handled.
func (client *Client) ReadBackfill(ctx context.Context, after string, filter Filter, handle func(Entry) error) (nextCursor string, err error) {
	return client.readArchived(ctx, "/v1/backfill/messages", after, filter, handle)
}

// ReadArchiveResults is ReadBackfill for the matches of the present ArchiveSearch.
func (client *Client) ReadArchiveResults(ctx context.Context, after string, handle func(Entry) error) (nextCursor string, err error) {
	return client.readArchived(ctx, archiveSearchPath, after, Filter{}, handle)
}

func (client *Client) readArchived(ctx context.Context, path, after string, filter Filter, handle func(Entry) error) (string, error) {
	for {
		page, err := client.fetchPage(ctx, path, filter.newQuery("after", after), client.sendWithStallTimeout)
		if err != nil || page.NextCursor == after {
			return after, err
		}
		for _, entry := range page.Entries {
			if err := handle(entry); err != nil {
				return after, err
			}
			after = entry.Cursor
		}
		after = page.NextCursor
	}
}

const archiveSearchPath = "/v1/backfill/search"

// SearchArchive replaces the node's search of the network's archive, and erases its results. The node downloads every tip from
// search.Since on that its log lacks, so that no other node learns the query. Status.Backfill has the progress.
func (client *Client) SearchArchive(ctx context.Context, search ArchiveSearch) error {
	query := Filter{Match: search.Match, HasWholeWords: search.HasWholeWords}.newQuery("since", search.Since.Format(time.RFC3339Nano))
	_, err := requestJSON[struct{}](ctx, client, http.MethodPut, archiveSearchPath, query)
	return err
}

// EndArchiveSearch stops the search, and erases it and its results.
func (client *Client) EndArchiveSearch(ctx context.Context) error {
	_, err := requestJSON[struct{}](ctx, client, http.MethodDelete, archiveSearchPath, nil)
	return err
}
