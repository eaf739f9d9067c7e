package inboxlog

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	historyName = "history"
	// maxHistoryRangeCount bounds the file at 1.5 MiB. Further history counts as live.
	maxHistoryRangeCount = 1 << 16
	// historyMarkCapacity covers the marked messages that wait as orphans.
	historyMarkCapacity = 8192
)

// historyRange is consecutive entries that the catch-up from CatchUpStart has fetched as history.
type historyRange struct{ CatchUpStart, First, End inbox.Position }

// historyTable affects only Search.ReorderUntil. After any failure, entries keep the order
// of delivery. diskLog.mutex guards it.
type historyTable struct {
	marks        recent.Map[message.Fingerprint, struct{}]
	catchUpStart inbox.Position
	// ranges are in ascending order of First.
	ranges []historyRange
	// savedEnd is the end of the file's last range. It belongs to the maintenance goroutine.
	savedEnd inbox.Position
}

// MarkHistory implements inbox.HistoryLog.
func (log *diskLog) MarkHistory(fingerprint message.Fingerprint, catchUpStart inbox.Position) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.history.catchUpStart, log.history.marks.Capacity = catchUpStart, historyMarkCapacity
	log.history.marks.Set(fingerprint, struct{}{})
}

// recordHistoryLocked precedes the append of entry.
func (log *diskLog) recordHistoryLocked(entry logEntry) {
	table, position := &log.history, log.getEndLocked()
	if _, isMarked := table.marks.Get(entry.getFingerprint()); !isMarked {
		return
	}
	for len(table.ranges) > 0 && table.ranges[0].End <= log.root.Start {
		table.ranges = table.ranges[1:]
	}
	first := position
	if unsynced := log.getUnsyncedLocked(); len(unsynced) > 0 && first > table.catchUpStart {
		if gap := unsynced[len(unsynced)-1].gap; gap != nil && gap.IsChannelGap() && gap.Tag == entry.getTag() {
			first-- // That gap belongs before the message.
		}
	}
	if count := len(table.ranges); count > 0 && table.ranges[count-1].CatchUpStart == table.catchUpStart && table.ranges[count-1].End == first {
		table.ranges[count-1].End = position + 1
	} else if count < maxHistoryRangeCount {
		table.ranges = append(table.ranges, historyRange{table.catchUpStart, first, position + 1})
	}
}

// listHistory returns the parts of the ranges that precede end.
func (log *diskLog) listHistory(end inbox.Position) (ranges []historyRange) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, listed := range log.history.ranges {
		if listed.End = min(listed.End, end); listed.First < end {
			ranges = append(ranges, listed)
		}
	}
	return ranges
}

// HistoryCursor returns the cursor of the last synced entry that Search.ReorderUntil puts behind an earlier one, or "".
func (store *Store) HistoryCursor() string {
	log := store.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, listed := range slices.Backward(log.history.ranges) {
		if end := log.root.getSyncedEnd(); listed.CatchUpStart < listed.First && listed.First < end {
			return log.formatCursor(min(listed.End, end))
		}
	}
	return ""
}

// saveHistory writes the synced ranges if they have changed. The next call repeats a failed write.
func (log *diskLog) saveHistory() {
	ranges := log.listHistory(log.SyncedEnd())
	if len(ranges) == 0 || ranges[len(ranges)-1].End == log.history.savedEnd {
		return
	}
	end := ranges[len(ranges)-1].End
	body := diskformat.AppendList(diskformat.AppendList(nil, []byte(log.formatCursor(end))), ranges)
	if diskio.ReplaceFile(log.files, log.getPath(historyName), diskformat.EncodeDocument(historyFormat, log.options.Network, body), diskio.FileMode) == nil {
		log.history.savedEnd = end
	}
}

// loadHistory ignores a file that is unreadable or damaged, or whose cursor is not of this log.
func (log *diskLog) loadHistory() {
	data, _ := diskio.ReadFile(log.files.FileSystem, log.getPath(historyName)) // Incomplete data fails its checksum.
	input := &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(historyFormat, log.options.Network, data)
	endCursor, ranges := diskformat.DecodeList[byte](input), diskformat.DecodeList[historyRange](input)
	if end, err := log.resolveCursor(string(endCursor)); err == nil && input.Finish() == nil {
		log.history.ranges, log.history.savedEnd = ranges, end
	}
}
