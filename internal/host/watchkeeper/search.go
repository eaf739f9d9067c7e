package watchkeeper

import (
	"context"
	"slices"

	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/query"
)

// JoinSearch returns the archive.State.Query of a search of the network's archive.
func JoinSearch(text string, syntax query.Syntax) string { return string([]byte{byte(syntax)}) + text }

// SplitSearch is the inverse of JoinSearch.
func SplitSearch(search string) (text string, hasWholeWords bool) {
	return search[1:], query.Syntax(search[0]) == query.SyntaxWholeWords
}

// KeepSearchResults is KeepBackfill for a result of JoinSearch. It keeps the matches that the log lacks, and all replies.
func (keeper *Keeper) KeepSearchResults(ctx context.Context, entries []inboxlog.Entry, search string) error {
	selection, err := query.ParseStored(search[1:], query.Syntax(search[0]))
	if err != nil {
		return err
	}
	annotated, err := keeper.log.AnnotateBackfill(ctx, entries)
	if err != nil {
		return err
	}
	var matches matchSet
	for _, entry := range annotated {
		keeper.addMatches(&matches, &RuleSet{Rules: []Rule{{Selection: selection}}}, entry)
	}
	results := slices.DeleteFunc(matches.entries[""], func(entry inboxlog.Entry) bool {
		_, isLogged, _ := keeper.log.Store.FindEntry(entry.Message.ID()) // After an error, a search finds it twice.
		return isLogged
	})
	if len(results) > 0 {
		if err := keeper.log.Kept.AddEntries(kept.Searches, results); err != nil {
			return err
		}
	}
	return keeper.log.KeepBackfilledFrames(entries, false)
}

// EraseSearchResults removes the matches that KeepSearchResults has kept.
func (keeper *Keeper) EraseSearchResults() error {
	return keeper.log.Kept.RemoveCollections(func(collection kept.Collection) bool { return collection == kept.Searches })
}
