package conversation

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"treecast/internal/core/inbox"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/kept"
)

// scanCursorSeparator follows the log's part of a scanCursor, and precedes its number.
const scanCursorSeparator = "~"

// scanCursor follows the frames that a scan has visited. A frame keeps its cursor when it moves from the log to package kept.
type scanCursor struct {
	logCursor string
	// number is that of the last kept frame that was never in this log.
	number uint64
}

func parseScanCursor(text string) (scanCursor, error) {
	logCursor, digits, hasNumber := strings.Cut(text, scanCursorSeparator)
	number, err := strconv.ParseUint(digits, 10, 64)
	if hasNumber && err != nil {
		return scanCursor{}, inboxlog.ErrMalformedCursor
	}
	return scanCursor{logCursor, number}, nil
}

func (cursor scanCursor) formatText() string {
	if cursor.number == 0 {
		return cursor.logCursor
	}
	return cursor.logCursor + scanCursorSeparator + strconv.FormatUint(cursor.number, 10)
}

// frameScan is one page of the frames that a desk stores.
type frameScan struct {
	// positions selects the frames of the log, and isSelected the kept ones.
	positions  *positionSet
	isSelected func(kept.Record) bool
	maxCount   int
	// visit gets each entry with the cursor that follows it. The entry is a gap if it is unreadable.
	visit func(entry inboxlog.Entry, cursor string)
}

// scanStoredFrames visits the frames that retention has removed from the log, then those of the log, and then the backfilled ones.
func (log *Log) scanStoredFrames(ctx context.Context, after string, scan frameScan) (nextCursor string, hasMore bool, err error) {
	cursor, parseErr := parseScanCursor(after)
	first, err := log.ResolveCursor(cursor.logCursor)
	// Retention keeps a frame before it removes it, so the records that are listed later have all that precedes start.
	start := log.GetStartPosition()
	var positions []inbox.Position
	if err := cmp.Or(parseErr, err, log.readIndex(ctx, func() error {
		positions = scan.positions.listPositions(max(first, start), scan.maxCount+1)
		return nil
	})); err != nil {
		return after, false, err
	}
	if cursor.logCursor == "" {
		first = 0
	}
	removed, backfilled, err := log.listScannedRecords(scan.isSelected, first, start, cursor.number)
	totalCount := len(removed) + len(positions) + len(backfilled)
	for index := 0; index < min(totalCount, scan.maxCount) && err == nil; index++ {
		runtime.Gosched() // A node has one processor, and its relay must not wait for a scan.
		var entry inboxlog.Entry
		switch logIndex := index - len(removed); {
		case logIndex < 0:
			entry, err = log.Kept.ReadEntry(removed[index])
			cursor.logCursor = entry.Cursor
		case logIndex < len(positions):
			if entry, err = log.ReadEntryAt(positions[logIndex]); entry.Message == nil && positions[logIndex] < log.GetStartPosition() {
				return cursor.formatText(), true, err // The next page finds it among the kept frames.
			}
			cursor.logCursor = entry.Cursor
		default:
			record := backfilled[logIndex-len(positions)]
			entry, err = log.Kept.ReadEntry(record)
			cursor.number = record.GetNumber()
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			scan.visit(entry, cursor.formatText())
		}
	}
	return cursor.formatText(), totalCount > scan.maxCount, err
}

// listScannedRecords returns in their order the selected records from the positions [first, start), and those after number
// that have no position in this log.
func (log *Log) listScannedRecords(isSelected func(kept.Record) bool, first, start inbox.Position, number uint64) (removed, backfilled []kept.Record, err error) {
	records, err := log.Kept.ListRecords()
	// This log has the positions of each epoch up to its value, which spares most records a check.
	endByEpoch := map[uint64]inbox.Position{}
	for _, record := range slices.Backward(records) {
		if !isSelected(record) {
			continue
		}
		if record.Position > endByEpoch[record.EpochID] && log.hasLogPosition(record) {
			endByEpoch[record.EpochID] = record.Position
		}
		switch {
		case record.IsBackfilled() || record.Position > endByEpoch[record.EpochID]:
			if record.GetNumber() > number {
				backfilled = append(backfilled, record)
			}
		case first < record.Position && record.Position <= start: // A cursor's position follows its entry.
			removed = append(removed, record)
		}
	}
	slices.SortFunc(removed, func(a, b kept.Record) int { return cmp.Compare(a.Position, b.Position) })
	slices.SortFunc(backfilled, func(a, b kept.Record) int { return cmp.Compare(a.GetNumber(), b.GetNumber()) })
	return removed, backfilled, err
}

// hasLogPosition is false for a backfilled record, and for one from a log that has been lost.
func (log *Log) hasLogPosition(record kept.Record) bool {
	if record.IsBackfilled() {
		return false
	}
	_, err := log.ResolveCursor(record.GetLogCursor())
	return err == nil
}
