package inboxlog

import (
	"cmp"
	"context"
	"slices"

	"treecast/internal/core/inbox"
)

// orderByAge divides the positions before end into ranges, oldest first: history precedes the live entries from its CatchUpStart on.
func orderByAge(history []historyRange, end inbox.Position) (ordered []PositionRange) {
	pending := slices.SortedStableFunc(slices.Values(history), func(a, b historyRange) int { return cmp.Compare(a.CatchUpStart, b.CatchUpStart) })
	var position inbox.Position
	for _, next := range append(slices.Clip(history), historyRange{First: end}) {
		for ; len(pending) > 0 && pending[0].CatchUpStart <= next.First; pending = pending[1:] {
			start := max(position, pending[0].CatchUpStart)
			ordered, position = append(ordered, PositionRange{position, start}, PositionRange{pending[0].First, pending[0].End}), start
		}
		ordered, position = append(ordered, PositionRange{position, next.First}), next.End
	}
	return slices.DeleteFunc(ordered, func(span PositionRange) bool { return span.First == span.End })
}

// listSearchRanges returns the retained positions that search has yet to visit, oldest first.
func (log *diskLog) listSearchRanges(search Search) ([]PositionRange, error) {
	reorderEnd, err := log.resolveCursor(search.ReorderUntil)
	if err != nil {
		return nil, err
	}
	until, err := log.resolveCursor(search.Until)
	if err != nil || search.Until != "" && until == 0 {
		return nil, err
	}
	var ranges []PositionRange
	start := log.Start()
	for _, span := range orderByAge(log.listHistory(reorderEnd), max(reorderEnd, until)) {
		hasUntil := span.First < until && until <= span.End
		if hasUntil {
			span.End = until
		}
		if span.First = max(span.First, start); span.First < span.End {
			ranges = append(ranges, span)
		}
		if hasUntil {
			break
		}
	}
	return ranges, nil
}

// searchReordered is SearchEntries for a search with ReorderUntil. A GapRetention has no
// position in that order, so the cursor of position 0 stands for it.
func (store *Store) searchReordered(ctx context.Context, search Search) (nextCursor string, remainingCount uint64, err error) {
	log := store.log
	ranges, err := log.listSearchRanges(search)
	isVisiting := true
	visit := func(entry Entry) bool {
		isVisiting = entry.Gap != nil && entry.Gap.Reason == GapRetention || search.Visit(entry)
		return isVisiting
	}
	for budget := search.MaxEntryCount; err == nil && isVisiting && budget > 0 && len(ranges) > 0; {
		span := &ranges[len(ranges)-1]
		count := min(budget, uint64(span.End-span.First))
		budget -= count
		nextCursor, _, err = store.SearchEntries(ctx, Search{Until: log.formatCursor(span.End), MaxEntryCount: count, MayMatch: search.MayMatch, Plan: search.Plan, Visit: visit})
		next, _ := decodeCursor(nextCursor) // The empty cursor gives position 0.
		if span.End = next.position; span.End <= span.First {
			ranges = ranges[:len(ranges)-1]
		}
	}
	if start := log.Start(); err == nil && len(ranges) == 0 && start > 0 {
		if !isVisiting {
			return log.formatCursor(0), 0, nil
		}
		return store.SearchEntries(ctx, Search{Until: log.formatCursor(start), MaxEntryCount: 1, Visit: search.Visit})
	}
	if err != nil || len(ranges) == 0 {
		return "", 0, err
	}
	for _, span := range ranges {
		remainingCount += uint64(span.End - span.First)
	}
	return log.formatCursor(ranges[len(ranges)-1].End), remainingCount, nil
}
