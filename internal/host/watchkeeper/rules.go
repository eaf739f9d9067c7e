package watchkeeper

import (
	"crypto/sha256"
	"strings"

	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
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

// MatchesMessage takes a message with its document.
func (rule *Rule) MatchesMessage(entry inboxlog.Entry, document *query.Document) bool {
	return rule.Selection.MatchesDocument(document) || rule.TipID != nil && *rule.TipID == entry.Message.ID()
}

// GetDigest is the kept.Coverage.RuleDigest of the watch. A later exclusion, or its removal, leaves what was kept complete as it was.
func (rule *Rule) GetDigest() [16]byte {
	digest := sha256.Sum256(append([]byte{byte(rule.Syntax)}, rule.Query...))
	return [16]byte(digest[:])
}

// matchesEntry takes a message and its document. An amendment also matches by its tip.
func (rule *Rule) matchesEntry(entry inboxlog.Entry, document *query.Document) bool {
	return rule.MatchesMessage(entry, document) || entry.Annotation != nil && entry.Annotation.TipID != "" && rule.Selection.MatchesPayload(entry.Annotation.TipText)
}

// ParseRules returns the rules of the stored watches that are no exclusions, and the query of the payloads that match no exclusion.
func ParseRules(stored []store.Watch) (rules []Rule, unexcluded query.Query, err error) {
	var exclusions []query.Query
	for _, watch := range stored {
		parsed, err := query.ParseStored(watch.Query, watch.Syntax)
		if err != nil {
			return nil, query.Query{}, err
		}
		if watch.IsExclusion {
			exclusions = append(exclusions, parsed)
		} else {
			rules = append(rules, Rule{Watch: watch, Selection: parsed})
			if id, err := message.ParseID(strings.TrimSpace(watch.Query)); err == nil {
				rules[len(rules)-1].TipID = &id
			}
		}
	}
	unexcluded = query.MatchNone(exclusions...)
	for index := range rules {
		rules[index].Selection = query.MatchAll(rules[index].Selection, unexcluded)
	}
	return rules, unexcluded, nil
}
