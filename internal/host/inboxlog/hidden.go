package inboxlog

import (
	"bytes"
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sync"

	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	hiddenName = "hidden"
	// maxHiddenRangeCount is 5 days of one canary a minute, with tips between all of them.
	maxHiddenRangeCount = 8192
	// hiddenBatchCount entries are decoded if one of them may be hidden.
	hiddenBatchCount = 128
)

// HiddenPayloads describes the messages that readers never get, so that a GapRetention does not count them.
type HiddenPayloads struct {
	// Prefix starts every payload for which IsHidden is true, and MaxSize bounds it.
	Prefix   []byte
	MaxSize  int
	IsHidden func(payload []byte) bool
}

// PositionRange excludes End.
type PositionRange struct{ First, End inbox.Position }

// hiddenPositions says which of the positions that retention has removed had hidden messages.
type hiddenPositions struct {
	hiddenHeader
	// ranges are the latest ones, in ascending order.
	ranges []PositionRange
}

type hiddenHeader struct {
	// EpochID and End are the cursor up to which the log has been scanned.
	EpochID uint64
	End     inbox.Position
	// EarlierCount is the number of hidden messages before the first range.
	EarlierCount uint64
}

// hiddenTable holds the log's hiddenPositions. Any failure makes a hidden message count as a visible one.
type hiddenTable struct {
	mutex     sync.Mutex
	positions *hiddenPositions // nil until the file has been read
}

func (hidden hiddenPositions) encode(network keys.NetworkID) []byte {
	return diskformat.EncodeDocument(hiddenFormat, network, diskformat.AppendList(diskformat.AppendValue(nil, hidden.hiddenHeader), hidden.ranges))
}

func decodeHiddenPositions(network keys.NetworkID, data []byte) (hiddenPositions, error) {
	body, err := diskformat.DecodeDocument(hiddenFormat, network, data)
	if err != nil {
		return hiddenPositions{}, err
	}
	input := &diskformat.Decoder{Remaining: body}
	hidden := hiddenPositions{diskformat.DecodeValue[hiddenHeader](input), diskformat.DecodeList[PositionRange](input)}
	return hidden, input.Finish()
}

func (hidden *hiddenPositions) addPosition(position inbox.Position) {
	if count := len(hidden.ranges); count > 0 && hidden.ranges[count-1].End == position {
		hidden.ranges[count-1].End++
		return
	}
	if hidden.ranges = append(hidden.ranges, PositionRange{position, position + 1}); len(hidden.ranges) > maxHiddenRangeCount {
		hidden.EarlierCount += uint64(hidden.ranges[0].End - hidden.ranges[0].First)
		hidden.ranges = hidden.ranges[1:]
	}
}

// getHiddenPositions reads the file at its first success. It ignores one that is damaged or belongs to another history.
func (log *diskLog) getHiddenPositions() (hiddenPositions, error) {
	table := &log.hidden
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.positions == nil {
		data, err := diskio.ReadFile(log.files, log.getPath(hiddenName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return hiddenPositions{}, err
		}
		stored, err := decodeHiddenPositions(log.options.Network, data)
		if _, cursorErr := log.resolveCursor(cursor{stored.EpochID, stored.End}.encode()); err != nil || cursorErr != nil {
			stored = hiddenPositions{}
		}
		table.positions = &stored
	}
	return *table.positions, nil
}

// recordHiddenPositions scans the entries before end, which retention is about to remove.
func (log *diskLog) recordHiddenPositions(end inbox.Position) {
	hidden, err := log.getHiddenPositions()
	if err != nil || end <= hidden.End {
		return
	}
	hidden.ranges = slices.Clone(hidden.ranges)
	positions := append(log.archive.takeHidden(end), log.listHiddenPayloads(max(hidden.End, log.Start()), end)...)
	for _, position := range slices.Compact(slices.Sorted(slices.Values(positions))) {
		if position >= hidden.End {
			hidden.addPosition(position)
		}
	}
	scanned, _ := decodeCursor(log.formatCursor(end)) // The cursor is valid.
	hidden.EpochID, hidden.End = scanned.epochID, end
	log.hidden.mutex.Lock()
	log.hidden.positions = &hidden
	log.hidden.mutex.Unlock()
	if len(hidden.ranges) > 0 {
		// Retention must go on, because it frees a full disk. The next removal repeats the write.
		_ = diskio.ReplaceFile(log.files, log.getPath(hiddenName), hidden.encode(log.options.Network), diskio.FileMode)
	}
}

// listHiddenPayloads returns the positions in [first, end) that Options.HiddenPayloads describes, up to the first read error.
func (log *diskLog) listHiddenPayloads(first, end inbox.Position) (positions []inbox.Position) {
	payloads := log.options.HiddenPayloads
	if payloads == nil {
		return nil
	}
	var err error
	hasPrefix := func(record []byte) bool { return bytes.Contains(record, payloads.Prefix) }
	var batch recordBatch
	defer batch.files.CloseFiles()
	for position := first; position < end && err == nil; runtime.Gosched() {
		if largeCount := log.countLargeMessages(position, end, payloads.MaxSize); largeCount > 0 {
			position += largeCount
			continue
		}
		count := min(end-position, hiddenBatchCount)
		if log.readRecordBatch(position, int(count), &batch) && !slices.ContainsFunc(batch.records, hasPrefix) {
			position += count
			continue
		}
		var entries []logEntry
		entries, err = log.readEntries(position, int(count))
		for _, entry := range entries {
			if entry.isReplica || entry.message != nil && payloads.IsHidden(entry.message.Payload()) {
				positions = append(positions, position)
			}
			position++
		}
	}
	return positions
}

// countLargeMessages returns how many entries from first on have payloads above size, as far as one read of the index shows.
func (log *diskLog) countLargeMessages(first, end inbox.Position, size int) (count inbox.Position) {
	summaries, _ := log.readSummaries(first, int(min(end-first, 4*hiddenBatchCount))) // After an error the caller reads the records.
	for _, summary := range summaries {
		if summary.kind != kindMessage || int(summary.size) <= maxRecordSize-message.MaxPayloadSize+size {
			break
		}
		count++
	}
	return count
}

// countVisibleEntries returns the number of removed entries in [first, end) that are not known to be hidden.
func (log *diskLog) countVisibleEntries(first, end inbox.Position) uint64 {
	count := uint64(end - first)
	hidden, _ := log.getHiddenPositions()
	if first == 0 && len(hidden.ranges) > 0 && hidden.ranges[0].First <= end {
		count -= hidden.EarlierCount
	}
	for _, span := range hidden.ranges {
		if from, until := max(first, span.First), min(end, span.End); from < until {
			count -= uint64(until - from)
		}
	}
	return count
}
