package client

import (
	"context"
	"iter"
)

// Filter selects messages. Its zero value selects all.
type Filter struct {
	// Text holds words that must all occur in the payload, in any letter case.
	Text string
	// Tag, if not empty, is the only channel to search.
	Tag string
}

// Search yields the matching messages of the node's whole log, newest first, and
// the gaps that may hide further ones. An error is yielded last.
func (client *Client) Search(ctx context.Context, filter Filter) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for until := ""; ; {
			page, err := client.fetchPage(ctx, "/v1/messages/search", newQuery("text", filter.Text, "tag", filter.Tag, "until", until), client.sendRequest)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
			if until = page.NextCursor; until == "" {
				return
			}
		}
	}
}
