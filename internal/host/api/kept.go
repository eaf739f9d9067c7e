package api

import (
	"context"
	"runtime"
	"slices"
	"sort"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// maxKeptReadCount bounds the time that one search request spends on kept messages, which have no search index.
const maxKeptReadCount = 1024

// KeptStorage holds the matches of watches that the log lacks. *store.Store implements it.
type KeptStorage interface {
	GetKeptStore() *kept.Store
	ReadKeptEntry(record kept.Record) (entry inboxlog.Entry, isVisible bool, err error)
	GetStartPosition() inbox.Position
}

func (handler *handler) findKeptEntry(id message.ID) (entry inboxlog.Entry, exists bool, err error) {
	record, exists, err := handler.log.GetKeptStore().FindRecord(id)
	if exists {
		entry, exists, err = handler.log.ReadKeptEntry(record)
	}
	return entry, exists && entry.Message != nil && entry.Message.ID() == id, err
}

// selectsCollection reports whether a search reads collection.
func (filter *entryFilter) selectsCollection(collection kept.Collection) bool {
	name, isWatch := collection.GetWatchName()
	return isWatch && (filter.watchName == name || filter.watchName == client.AnyWatch) || filter.watchName == "" && (isWatch || collection == kept.Searches)
}

// searchKeptEntries continues a search that has passed the log, newest first. It starts at until, unless that is nil.
// visit gets each message that the log lacks once, and returns false to end the scan. The results are those of SearchEntries.
func (handler *handler) searchKeptEntries(ctx context.Context, filter *entryFilter, until *kept.Key, isVisiting bool, visit func(inboxlog.Entry) bool) (string, uint64, error) {
	records, err := handler.log.GetKeptStore().ListRecords()
	if until != nil {
		records = records[:sort.Search(len(records), func(index int) bool { return records[index].CompareTo(*until) > 0 })]
	}
	var previous kept.Key
	for index, readCount, start := len(records)-1, 0, handler.log.GetStartPosition(); index >= 0 && err == nil; index-- {
		record := records[index]
		if record.Key == previous || !filter.selectsCollection(record.GetCollection()) || record.Position > start && checkCursor(handler.log, record.GetLogCursor()) == nil {
			continue
		}
		if previous = record.Key; !isVisiting || readCount == maxKeptReadCount || ctx.Err() != nil {
			return record.FormatCursor(), uint64(index + 1), ctx.Err()
		}
		runtime.Gosched() // A node has one processor, and its relay must not wait for a search.
		var entry inboxlog.Entry
		var isVisible bool
		entry, isVisible, err = handler.log.ReadKeptEntry(record)
		isVisiting, readCount = !isVisible || visit(entry), readCount+1
	}
	return "", 0, err
}

// countKeptMatches counts the entries between the cursors after and until, which retention has removed.
func (table *watchTable) countKeptMatches(watch *parsedWatch, after, until string) {
	records, _ := table.storage.GetKeptStore().ListRecords() // After an error, isKept is false.
	_, first := inboxlog.SplitCursor(after)
	_, last := inboxlog.SplitCursor(until)
	isKept := table.isKept(watch, after, until)
	for _, record := range records {
		if record.Position <= first || record.Position > last || record.GetCollection() != watch.collection || checkCursor(table.storage, record.GetLogCursor()) != nil {
			continue
		}
		isMatch := isKept
		if !isKept { // An earlier query may have kept it.
			isMatch, _ = table.matchesRecord(watch, record) // The watch shows a gap anyway.
		}
		if isMatch {
			watch.matches = watch.matches.add(matchCount{1, record.GetLogCursor()})
		}
	}
	watch.hasGap = watch.hasGap || !isKept
}

// matchesRecord reports whether the present query of watch selects a kept message.
func (table *watchTable) matchesRecord(watch *parsedWatch, record kept.Record) (bool, error) {
	runtime.Gosched() // A node has one processor, and its relay must not wait for a count.
	entry, isVisible, err := table.storage.ReadKeptEntry(record)
	filter := entryFilter{query: watch.Selection, omitsUnknownTips: true}
	if watch.TipID != nil {
		filter.tipIDs = []message.ID{*watch.TipID}
	}
	return isVisible && entry.Gap == nil && filter.matchesEntry(entry), err
}

// backfillCount has the unseen backfilled matches of a watch. Its collection can also have those of an earlier query.
type backfillCount struct {
	// summary is that of the last complete count.
	summary kept.Summary
	// matchNumbers ascend, and are those of the matching records up to testedNumber.
	testedNumber uint64
	matchNumbers []uint64
}

// countBackfill tests each record once. It pauses when readCount, which it increments, reaches maxKeptReadCount.
func (table *watchTable) countBackfill(watch *parsedWatch, summary kept.Summary, readCount *int) error {
	count := &watch.backfill
	if summary.NewBackfillCount == 0 {
		*count = backfillCount{summary: summary}
	}
	if count.summary == summary {
		return nil
	}
	records, err := table.storage.GetKeptStore().ListRecords()
	if err != nil {
		return err
	}
	records = listArchived(records, watch.SeenNumber, func(collection kept.Collection) bool { return collection == watch.collection })
	count.matchNumbers = slices.DeleteFunc(count.matchNumbers, func(number uint64) bool { return len(records) == 0 || number < records[0].GetNumber() })
	for _, record := range records {
		if record.GetNumber() <= count.testedNumber {
			continue
		}
		if *readCount++; *readCount > maxKeptReadCount {
			return nil
		}
		isMatch, err := table.matchesRecord(watch, record)
		if err != nil {
			return err
		}
		if count.testedNumber = record.GetNumber(); isMatch {
			count.matchNumbers = append(count.matchNumbers, record.GetNumber())
		}
	}
	count.summary = summary
	return nil
}

// isKept reports whether every match of watch between the cursors after and until is kept.
func (table *watchTable) isKept(watch *parsedWatch, after, until string) bool {
	coverage := table.storage.GetKeptStore().GetCoverage(watch.collection)
	return coverage.RuleDigest == watch.GetDigest() && checkCursor(table.storage, coverage.Until) == nil &&
		inboxlog.CompareCursors(coverage.From, after) <= 0 && inboxlog.CompareCursors(until, coverage.Until) <= 0
}
