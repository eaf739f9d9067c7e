package api

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"treecast/client"
	"treecast/internal/core/recent"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
	"treecast/internal/host/matchcache"
	"treecast/internal/host/query"
	"treecast/internal/host/store"
	"treecast/internal/host/watchkeeper"
)

// maxCountedEntryCount bounds the time of one request for the watches.
const maxCountedEntryCount = 1 << 13

// WatchStorage holds the saved queries. *store.Store implements it.
type WatchStorage interface {
	ListWatches() ([]store.Watch, error)
	PutWatch(watch store.Watch) error
	RemoveWatch(watch store.Watch) (existed bool, err error)
	GetMatchCache() *matchcache.Cache
	ListReaderStates() ([]store.ReaderState, error)
	UpdateReaderStates(update func([]store.ReaderState) []store.ReaderState) error
}

// parsedWatch is a stored watch and its count of new matches, which exists only in memory.
type parsedWatch struct {
	watchkeeper.Rule
	collection kept.Collection

	// matches and hasGap describe the entries from SeenCursor to countedCursor. watchTable.mutex guards them and the following fields.
	countedCursor string
	matches       matchCount
	hasGap        bool
	isUnfollowed  bool
	// earlyCounts has, by author key, the amendments that count once their tip arrives and matches.
	earlyCounts recent.Map[string, matchCount]
	backfill    backfillCount
}

// matchCount is a number of entries, and the cursor of the first.
type matchCount struct {
	count       uint64
	firstCursor string
}

func (total matchCount) add(other matchCount) matchCount {
	if total.count == 0 || other.count > 0 && inboxlog.CompareCursors(other.firstCursor, total.firstCursor) < 0 {
		total.firstCursor = other.firstCursor
	}
	return matchCount{total.count + other.count, total.firstCursor}
}

// maxEarlyAuthorCount is the least number of authors whose early amendments a watch remembers.
const maxEarlyAuthorCount = 1024

// countMessage takes an entry that follows countedCursor, and whether its own text matches.
func (watch *parsedWatch) countMessage(entry inboxlog.Entry, isMatch bool) {
	annotation, match := cmp.Or(entry.Annotation, &inboxlog.Annotation{}), matchCount{1, entry.Cursor}
	early, _ := watch.earlyCounts.Get(annotation.AuthorKey)
	switch {
	case isMatch:
		if watch.matches = watch.matches.add(match); annotation.AcceptsReplies && early.count > 0 {
			watch.matches = watch.matches.add(early)
			watch.earlyCounts.Set(annotation.AuthorKey, matchCount{})
		}
	case !isAmendment(entry):
	case annotation.TipID == "":
		watch.earlyCounts.Capacity = maxEarlyAuthorCount
		watch.earlyCounts.Set(annotation.AuthorKey, early.add(match))
	case watch.Selection.MatchesPayload(annotation.TipText):
		watch.matches = watch.matches.add(match)
	}
}

// watchTable counts matches only on request, so a node's work on a delivery does not depend on its watches.
type watchTable struct {
	storage Storage

	// mutex serializes changes and counting.
	mutex    sync.Mutex
	removals removalCounter
	// watches is nil until the first use. Streams read it without waiting for a write.
	watches atomic.Pointer[[]*parsedWatch]
	// rules has the same watches in the same order. It is set before watches.
	rules atomic.Pointer[watchkeeper.RuleSet]
	// stored is the list from which both were parsed.
	stored []store.Watch
	// watchesByPerson has the copies of watches that count, for each person who has listed them.
	watchesByPerson map[string][]*parsedWatch
}

// getUnexcludedQuery selects everything while the exclusions are unreadable, so that the desk can still read its tips.
func (table *watchTable) getUnexcludedQuery() query.Query {
	if _, err := table.getWatches(); err != nil {
		return query.Query{}
	}
	return table.rules.Load().Unexcluded
}

func listExclusions(stored []store.Watch) []store.Watch {
	return slices.DeleteFunc(slices.Clone(stored), func(watch store.Watch) bool { return !watch.IsExclusion })
}

func (table *watchTable) getWatches() ([]*parsedWatch, error) {
	if watches := table.watches.Load(); watches != nil {
		return *watches, nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.reloadLocked()
}

// reloadLocked reads the stored watches, and keeps the counts of those that are unchanged.
func (table *watchTable) reloadLocked() (watches []*parsedWatch, err error) {
	storedWatches, err := table.storage.ListWatches()
	if err != nil {
		return nil, err
	}
	previous := table.watches.Load()
	if previous != nil && slices.Equal(storedWatches, table.stored) {
		return *previous, nil
	}
	rules, err := watchkeeper.ParseRules(storedWatches)
	if err != nil {
		return nil, err
	}
	if previous == nil || !slices.Equal(listExclusions(storedWatches), listExclusions(table.stored)) {
		table.watchesByPerson = map[string][]*parsedWatch{}
	}
	for _, rule := range rules.Rules {
		watches = append(watches, &parsedWatch{Rule: rule, collection: kept.GetWatchCollection(rule.Name)})
	}
	table.stored = storedWatches
	table.rules.Store(rules)
	table.watches.Store(&watches)
	return watches, nil
}

// reuseWatch returns the watch in previous that has rule, with its count, or else one that has counted nothing.
func (table *watchTable) reuseWatch(previous []*parsedWatch, rule watchkeeper.Rule) *parsedWatch {
	watch, _ := findWatch(previous, rule.Name)
	if watch == nil || watch.Watch != rule.Watch {
		watch = &parsedWatch{Rule: rule, collection: kept.GetWatchCollection(rule.Name), countedCursor: rule.SeenCursor}
		if checkCursor(table.storage, rule.SeenCursor) != nil { // The log was lost, so all of the present one is new.
			watch.countedCursor, watch.hasGap = "", true
		}
	}
	return watch
}

func findWatch(watches []*parsedWatch, name string) (*parsedWatch, error) {
	if index := slices.IndexFunc(watches, func(watch *parsedWatch) bool { return watch.Name == name }); index >= 0 {
		return watches[index], nil
	}
	return nil, newError(client.CodeNotFound, "this node has no watch named %.128q", name)
}

// getSelection returns the query and the tips' IDs of the watch with name, which may be client.AnyWatch.
func (table *watchTable) getSelection(name string) (_ query.Query, tipIDs []message.ID, err error) {
	watches, err := table.getWatches()
	switch {
	case err != nil:
	case name != client.AnyWatch:
		var watch *parsedWatch
		watch, err = findWatch(watches, name)
		watches = []*parsedWatch{watch}
	case len(watches) == 0: // A stream would advance its cursor past the matches of watches that were lost.
		err = newError(client.CodeNotFound, "this node has no watches")
	}
	if err != nil {
		return query.Query{}, nil, err
	}
	queries := make([]query.Query, len(watches))
	for index, watch := range watches {
		if queries[index] = watch.Selection; watch.TipID != nil {
			tipIDs = append(tipIDs, *watch.TipID)
		}
	}
	return query.MatchAny(queries...), tipIDs, nil
}

// changeWatches runs change, which writes to the storage, on the present watches.
func (table *watchTable) changeWatches(change func([]*parsedWatch) error) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	watches, err := table.reloadLocked()
	if err != nil {
		return err
	}
	changeErr := change(watches)
	_, err = table.reloadLocked()
	return errors.Join(changeErr, err)
}

// listWatches counts toward the end of the log, with one read of each entry for all watches.
func (table *watchTable) listWatches(ctx context.Context, person string) (client.WatchList, error) {
	list := client.WatchList{Watches: []client.Watch{}}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	watches, err := table.reloadLocked()
	if err == nil {
		watches, err = table.getPersonalWatchesLocked(person, watches)
	}
	list.IsCounting, list.RemovalCount = slices.ContainsFunc(watches, func(watch *parsedWatch) bool { return !watch.isUnfollowed }), table.removals.count
	for entryCount := 0; err == nil && list.IsCounting && entryCount < maxCountedEntryCount; entryCount += batchEntryCount {
		runtime.Gosched() // A node has one processor, and its relay must not wait for a count.
		list.IsCounting, err = table.countBatch(watches)
		err = cmp.Or(err, ctx.Err())
	}
	keptReadCount := 0
	for _, watch := range watches {
		if err == nil && watch.matches.count > 0 && !watch.hasGap { // Retention may have removed matches since they were counted.
			var entries []inboxlog.Entry
			entries, _, err = table.storage.ReadEntries(watch.SeenCursor, 1)
			watch.hasGap = len(entries) > 0 && entries[0].Gap != nil && entries[0].Gap.Reason == inboxlog.GapRetention &&
				inboxlog.CompareCursors(entries[0].Cursor, watch.matches.firstCursor) >= 0 && !table.isKept(watch, watch.SeenCursor, entries[0].Cursor)
		}
		summary, keptErr := table.storage.GetKeptStore().Summarize(watch.collection, watch.SeenNumber)
		if err = cmp.Or(err, keptErr); err == nil && !watch.isUnfollowed {
			err = table.countBackfill(watch, summary, &keptReadCount)
			list.IsCounting = list.IsCounting || watch.backfill.summary != summary
		}
		listed := client.Watch{
			Name: watch.Name, Query: watch.Query, HasWholeWords: watch.Syntax == query.SyntaxWholeWords, SeenCursor: watch.SeenCursor,
			NewCount: watch.matches.count + uint64(len(watch.backfill.matchNumbers)), HasGap: watch.hasGap, KeptCount: summary.RecordCount,
		}
		if watch.isUnfollowed {
			listed.IsUnfollowed, listed.NewCount, listed.HasGap = true, 0, false
		} else if list.CountedCursor == "" || inboxlog.CompareCursors(watch.countedCursor, list.CountedCursor) < 0 {
			list.CountedCursor = watch.countedCursor
		}
		list.Watches = append(list.Watches, listed)
	}
	return list, err
}

// countBatch counts the entries that follow the earliest countedCursor of a followed watch, of which there must be one.
func (table *watchTable) countBatch(watches []*parsedWatch) (hasMore bool, err error) {
	followed := slices.DeleteFunc(slices.Clone(watches), func(watch *parsedWatch) bool { return watch.isUnfollowed })
	earliest := slices.MinFunc(followed, func(a, b *parsedWatch) int { return inboxlog.CompareCursors(a.countedCursor, b.countedCursor) })
	entries, nextCursor, err := table.storage.ReadEntries(earliest.countedCursor, batchEntryCount)
	if err != nil {
		return false, err
	}
	matches := make([]matchcache.Set, len(entries))
	for index, entry := range entries {
		if entry.Gap == nil {
			matches[index] = table.rules.Load().FindMatches(table.storage.GetMatchCache(), entry)
		}
	}
	for watchIndex, watch := range watches {
		if watch.isUnfollowed || inboxlog.CompareCursors(watch.countedCursor, nextCursor) >= 0 {
			continue
		}
		isNew := false
		for index, entry := range entries {
			switch isNew = isNew || inboxlog.CompareCursors(entry.Cursor, watch.countedCursor) > 0; {
			case !isNew:
			case entry.Gap != nil && entry.Gap.Reason == inboxlog.GapRetention:
				after := watch.countedCursor
				if index > 0 { // Retention has run during the read.
					after = slices.MaxFunc([]string{after, entries[index-1].Cursor}, inboxlog.CompareCursors)
				}
				table.countKeptMatches(watch, after, entry.Cursor)
			case entry.Gap != nil: // Any member can cause a gap in a channel of its own.
				watch.hasGap = watch.hasGap || !entry.Gap.Missed.HasTag()
			default:
				watch.countMessage(entry, matches[index].Contains(watchIndex))
			}
		}
		watch.countedCursor = nextCursor
	}
	return len(entries) == batchEntryCount, nil
}
