package watchkeeper

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/matchcache"
	"treecast/internal/host/query"
	"treecast/internal/host/store"
)

// Rule is a watch with its parsed query.
type Rule struct {
	store.Watch
	// Selection is the watch's query without the matches of the exclusions.
	Selection query.Query
	// TipID is not nil if the query is a tip's ID. That tip matches too, whatever its text.
	TipID *message.ID
}

// GetDigest is the kept.Coverage.RuleDigest of the watch. A later exclusion, or its removal, leaves what was kept complete as it was.
func (rule *Rule) GetDigest() [16]byte {
	digest := sha256.Sum256(append([]byte{byte(rule.Syntax)}, rule.Query...))
	return [16]byte(digest[:])
}

// RuleSet is the parsed form of all stored watches and exclusions. It is immutable.
type RuleSet struct {
	// Rules are the watches in their stored order.
	Rules []Rule
	// Unexcluded selects the payloads that match no exclusion.
	Unexcluded query.Query
	version    matchcache.Version
}

// ParseRules returns the rules of stored.
func ParseRules(stored []store.Watch) (*RuleSet, error) {
	var exclusions []query.Query
	set, digest := &RuleSet{}, sha256.New()
	for _, watch := range stored {
		parsed, err := query.ParseStored(watch.Query, watch.Syntax)
		if err != nil {
			return nil, err
		}
		if _, _ = fmt.Fprintf(digest, "%q %d %t\n", watch.Query, watch.Syntax, watch.IsExclusion); watch.IsExclusion {
			exclusions = append(exclusions, parsed)
			continue
		}
		rule := Rule{Watch: watch, Selection: parsed}
		if id, err := message.ParseID(strings.TrimSpace(watch.Query)); err == nil {
			rule.TipID = &id
		}
		set.Rules = append(set.Rules, rule)
	}
	set.Unexcluded, set.version = query.MatchNone(exclusions...), matchcache.Version(digest.Sum(nil))
	for index := range set.Rules {
		set.Rules[index].Selection = query.MatchAll(set.Rules[index].Selection, set.Unexcluded)
	}
	return set, nil
}

// FindMatches returns the indexes of the rules that a message matches by its own text or ID.
func (set *RuleSet) FindMatches(cache *matchcache.Cache, entry inboxlog.Entry) (matches matchcache.Set) {
	_, next := inboxlog.SplitCursor(entry.Cursor)
	// An amendment stays out of the cache, so that the keeper reads it and tests its tip. So does a name, which a roster can end.
	isCacheable := next > 0 && (entry.Annotation == nil || entry.Annotation.Kind == "" && entry.Annotation.DeskName == "")
	if cached, exists := cache.GetMatches(set.version, next-1); isCacheable && exists {
		return cached
	}
	document := query.NewDocument(entry.GetPayload())
	document.DeskName = entry.GetDeskName()
	for index := range set.Rules {
		if rule := &set.Rules[index]; rule.Selection.MatchesDocument(document) || rule.TipID != nil && *rule.TipID == entry.Message.ID() {
			matches.Add(index)
		}
	}
	if isCacheable {
		cache.PutMatches(set.version, next-1, matches)
	}
	return matches
}
