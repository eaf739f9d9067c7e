package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// AnyWatch as a Filter.Watch selects the matches of all watches.
const AnyWatch = "*"

// Watch is a query that the node has saved under a name. Filter.Watch selects its matches.
type Watch struct {
	Name  string `json:"name"`
	Query string `json:"query"`
	// HasWholeWords is as in Filter.
	HasWholeWords bool `json:"whole_words,omitempty"`
	// SeenCursor is the end of the log at the watch's creation, or the cursor of this person's latest MarkWatchSeen.
	SeenCursor string `json:"seen_cursor"`
	// NewCount is the number of matches after SeenCursor, and of those that backfill has added since.
	NewCount uint64 `json:"new_count"`
	// HasGap: entries after SeenCursor were missed, removed or damaged, so there may have been further matches.
	HasGap bool `json:"has_gap,omitempty"`
	// KeptCount is the number of matches that the node keeps apart from its log. Search finds them.
	KeptCount uint64 `json:"kept_count,omitempty"`
	// IsUnfollowed: the caller's person does not follow the watch, so NewCount is 0.
	IsUnfollowed bool `json:"unfollowed,omitempty"`
}

// WatchList is the response to GET /v1/watches.
type WatchList struct {
	Watches []Watch `json:"watches"`
	// IsCounting: the counts have not reached the end of the log, and the next request continues them.
	IsCounting bool `json:"is_counting,omitempty"`
	// CountedCursor is that of the last entry that all counts include. A search from it finds no later match.
	CountedCursor string `json:"counted_cursor,omitempty"`
	// RemovalCount grows with each removal of a watch. One that is gone without that was lost with the node's data.
	RemovalCount uint64 `json:"removal_count,omitempty"`
}

// GetWatchList makes one request, so its counts may be incomplete.
func (client *Client) GetWatchList(ctx context.Context) (WatchList, error) {
	return getJSON[WatchList](ctx, client, "/v1/watches", nil)
}

// ListWatches returns the watches in the order of their names, once their counts are complete.
func (client *Client) ListWatches(ctx context.Context) ([]Watch, error) {
	for {
		if list, err := client.GetWatchList(ctx); err != nil || !list.IsCounting {
			return list.Watches, err
		}
	}
}

// PutWatch saves a query, as in Filter.Match, and replaces the query of a watch with that name.
func (client *Client) PutWatch(ctx context.Context, name, query string) error {
	return client.SaveWatch(ctx, Watch{Name: name, Query: query})
}

// SaveWatch is PutWatch for the Name, Query and HasWholeWords of watch.
func (client *Client) SaveWatch(ctx context.Context, watch Watch) error {
	return client.changeWatch(ctx, http.MethodPut, watch.Name, Filter{Match: watch.Query, HasWholeWords: watch.HasWholeWords}.newQuery())
}

// MarkWatchSeen advances the caller's own SeenCursor of a watch to cursor, or to the end of the log if that is empty.
func (client *Client) MarkWatchSeen(ctx context.Context, name, cursor string) error {
	return client.changeWatch(ctx, http.MethodPatch, name, newQuery("seen_cursor", cursor))
}

// FollowWatch sets whether the node counts a watch's new matches for the caller's person, as it does by default.
func (client *Client) FollowWatch(ctx context.Context, name string, isFollowed bool) error {
	return client.changeWatch(ctx, http.MethodPatch, name, newQuery("follow", strconv.FormatBool(isFollowed)))
}

// RemoveWatch erases a watch and its kept matches. An unknown name gives CodeNotFound.
func (client *Client) RemoveWatch(ctx context.Context, name string) error {
	return client.changeWatch(ctx, http.MethodDelete, name, nil)
}

func (client *Client) changeWatch(ctx context.Context, method, name string, query url.Values) error {
	_, err := requestJSON[struct{}](ctx, client, method, "/v1/watches/"+url.PathEscape(name), query)
	return err
}
