package inboxlog

import (
	"fmt"
	"slices"
)

// CheckHistoryCursor takes an earlier result of HistoryCursor. It returns ErrUnknownCursor if a restart has lost that history,
// because a search with Search.ReorderUntil would then continue in another order, and miss entries.
func (store *Store) CheckHistoryCursor(cursor string) error {
	log := store.log
	end, err := log.resolveCursor(cursor)
	if err != nil || slices.ContainsFunc(log.listHistory(end), func(listed historyRange) bool { return listed.End == end }) || end <= log.Start() {
		return err
	}
	return fmt.Errorf("%w: a restart has changed the order of the search; begin it again", ErrUnknownCursor)
}
