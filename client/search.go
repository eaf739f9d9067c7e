package client

import (
	"context"
	"iter"
	"net/url"
)

// Filter selects the messages that meet all of its conditions, and the gaps that may hide
// such messages. Its zero value selects all.
type Filter struct {
	// Match is a query of words, "phrases", lang:CODE, OR, NOT and parentheses. Letter case and accents are ignored.
	Match string
	// HasWholeWords: the words of Match are whole words, unless an asterisk at either end stands for any rest.
	HasWholeWords bool
	// Text holds words that must all occur in the payload. No character is an operator.
	Text string
	// Tag, if not empty, is the only channel to select.
	Tag string
	// Watch, if not empty, is the name of a Watch whose query must match, or AnyWatch.
	Watch string
	// HasAllAmendments adds the amendments that do not match, with IsUnmatched. Only a stream accepts it.
	HasAllAmendments bool
	// AppliesExclusions omits the matches of the node's exclusions, as Watch always does.
	AppliesExclusions bool
	// HasFingerprints sets Entry.Fingerprint.
	HasFingerprints bool
}

// newQuery returns the filter's parameters, and pairs as the function newQuery does.
func (filter Filter) newQuery(pairs ...string) url.Values {
	for name, isSet := range map[string]bool{
		"all_amendments": filter.HasAllAmendments, "whole_words": filter.HasWholeWords, "exclude": filter.AppliesExclusions, "fingerprints": filter.HasFingerprints,
	} {
		if isSet {
			pairs = append(pairs, name, "true")
		}
	}
	return newQuery(append(pairs, "match", filter.Match, "text", filter.Text, "tag", filter.Tag, "watch", filter.Watch)...)
}

// Search yields the matching messages of the node's whole log and then the kept ones, newest first, and
// the gaps that may hide further ones. An error is yielded last.
func (client *Client) Search(ctx context.Context, filter Filter) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for until := ""; ; {
			page, err := client.fetchPage(ctx, "/v1/messages/search", filter.newQuery("until", until), client.sendRequest)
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
