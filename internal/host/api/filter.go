package api

import (
	"bytes"
	"encoding/hex"
	"net/url"
	"slices"

	"treecast/client"
	"treecast/internal/format/byline"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
)

// appendFilterParameters appends the names of the parameters that parseFilter reads.
func appendFilterParameters(names ...string) []string {
	return append(names, "match", "text", "tag", "watch", "whole_words", "exclude", "fingerprints")
}

// entryFilter selects the entries of a page, a stream or a search.
type entryFilter struct {
	// query is the conjunction of fixedQuery and the query of the watch, if watchName is not empty.
	query, fixedQuery query.Query
	watchName         string
	// tipIDs are the messages that the watch selects apart from query.
	tipIDs []message.ID
	// tag is empty, a message.Tag, or the half of one that "treecast tail" prints.
	tag []byte
	// omitsUnknownTips: an amendment whose tip is not stored matches only by its own text.
	omitsUnknownTips bool
	// hasAllAmendments: every amendment matches.
	hasAllAmendments bool
	// appliesExclusions: query lacks the matches of the exclusions even without a watch.
	appliesExclusions bool
	addsFingerprints  bool
}

func (filter *entryFilter) newEncoder() entryEncoder {
	return entryEncoder{addsFingerprints: filter.addsFingerprints}
}

// parseMatch returns the query in the parameters match and whole_words.
func parseMatch(parameters url.Values) (parsed query.Query, syntax query.Syntax, err error) {
	hasWholeWords, err := parseFlag(parameters, "whole_words")
	if syntax = query.SyntaxSubstrings; hasWholeWords {
		syntax = query.SyntaxWholeWords
	}
	if err == nil {
		parsed, err = parseQueryText(parameters.Get("match"), func(text string) (query.Query, error) { return query.Parse(text, syntax) })
	}
	return parsed, syntax, err
}

func parseQueryText(text string, parse func(string) (query.Query, error)) (query.Query, error) {
	parsed, err := parse(text)
	if err != nil {
		return parsed, newError(client.CodeInvalidRequest, "%v", err)
	}
	return parsed, nil
}

func (handler *handler) parseFilter(parameters url.Values) (filter entryFilter, err error) {
	expression, _, err := parseMatch(parameters)
	if err != nil {
		return filter, err
	}
	words, err := parseQueryText(parameters.Get("text"), query.ParseWords)
	if err != nil {
		return filter, err
	}
	filter.fixedQuery, filter.watchName = query.MatchAll(expression, words), parameters.Get("watch")
	for name, flag := range map[string]*bool{"all_amendments": &filter.hasAllAmendments, "exclude": &filter.appliesExclusions, "fingerprints": &filter.addsFingerprints} {
		if *flag, err = parseFlag(parameters, name); err != nil {
			return filter, err
		}
	}
	const tagSize = len(message.Tag{})
	filter.tag, err = hex.DecodeString(parameters.Get("tag"))
	if parameters.Has("tag") && (err != nil || len(filter.tag) != tagSize && len(filter.tag) != tagSize/2) {
		return filter, newError(client.CodeInvalidRequest, "tag is %.100q; expected %d hexadecimal digits, or the first %d",
			parameters.Get("tag"), 2*tagSize, tagSize)
	}
	err = filter.resolveWatch(handler.watches)
	return filter, err
}

// resolveWatch sets query. A stream repeats the call, so that it follows changes of its watch.
func (filter *entryFilter) resolveWatch(watches *watchTable) error {
	if filter.query = filter.fixedQuery; filter.watchName == "" {
		if filter.appliesExclusions {
			filter.query = query.MatchAll(filter.fixedQuery, watches.getUnexcludedQuery())
		}
		return nil
	}
	watched, tipIDs, err := watches.getSelection(filter.watchName)
	filter.query, filter.tipIDs = query.MatchAll(filter.fixedQuery, watched), tipIDs
	return err
}

// matchesID reports whether entry is a message that the watch selects by its ID, and that meets the other conditions.
func (filter *entryFilter) matchesID(entry inboxlog.Entry) bool {
	if entry.Gap != nil || !slices.Contains(filter.tipIDs, entry.Message.ID()) {
		return false
	}
	return (&entryFilter{query: filter.fixedQuery, tag: filter.tag}).matchesOwnText(entry)
}

func (filter *entryFilter) isEmpty() bool { return filter.query.IsEmpty() && len(filter.tag) == 0 }

func (filter *entryFilter) buildPlan() *query.Plan { return query.NewPlan(filter.query, filter.tag) }

func (filter *entryFilter) matchesMessage(tag message.Tag, payload []byte) bool {
	return filter.matchesSignedMessage(tag, payload, "")
}

func (filter *entryFilter) matchesSignedMessage(tag message.Tag, payload []byte, deskName string) bool {
	return bytes.HasPrefix(tag[:], filter.tag) && filter.query.MatchesTip(payload, deskName)
}

func (filter *entryFilter) matchesOwnText(entry inboxlog.Entry) bool {
	return filter.matchesSignedMessage(entry.Message.Tag(), entry.GetPayload(), entry.GetDeskName())
}

// mayMatchByline reports whether a stored payload would match if its byline were valid, with or without the name.
func (filter *entryFilter) mayMatchByline(tag message.Tag, payload []byte) bool {
	text, credential := byline.Split(payload)
	return text != nil && (filter.matchesSignedMessage(tag, text, credential.ClaimedName) || filter.matchesMessage(tag, text))
}

// matchesEntry is true for a gap that may stand for a matching message.
func (filter *entryFilter) matchesEntry(entry inboxlog.Entry) bool {
	if entry.Gap != nil && entry.Gap.Missed.RepeatsSkip() && len(filter.tag) == 0 {
		return filter.isEmpty()
	}
	if entry.Gap != nil {
		return !entry.Gap.Missed.HasTag() || bytes.HasPrefix(entry.Gap.Missed.Tag[:], filter.tag)
	}
	return filter.matchesOwnText(entry) || filter.matchesAmendedTip(entry) || filter.matchesID(entry)
}

// selectEntries returns the entries of batch for which matchesEntry is true.
func (filter *entryFilter) selectEntries(batch entryBatch) (selected []inboxlog.Entry) {
	if filter.isEmpty() {
		return batch.entries
	}
	for index, entry := range batch.entries {
		usesDocument := entry.Gap == nil && !isAmendment(entry) && len(filter.tag) == 0 && !filter.matchesID(entry) // A tag rejects most messages without folding them.
		if usesDocument && filter.query.MatchesDocument(batch.getDocuments()[index]) || !usesDocument && filter.matchesEntry(entry) {
			selected = append(selected, filter.markUnmatched(entry))
		}
	}
	return selected
}
