package kept

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strconv"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
)

const (
	// minRecordCost is the least that a message counts against the quota, which thus bounds the index in memory.
	minRecordCost = 4096
	// maxChunkCost is the unit of eviction, unless the quota has fewer than minChunkCount of them.
	maxChunkCost  = 1 << 20
	minChunkCount = 16
	// maxHeaderSize exceeds the header of any chunk.
	maxHeaderSize = 1 << 16
)

var chunkFormat = diskformat.Format{Magic: "TCkeptc\n", Version: 1}

// chunk is an immutable file with messages of one collection.
type chunk struct {
	// number is the file's name, and the number of its first record.
	number     uint64
	collection Collection
	bodyOffset int64
	cost       int64
	// hour is that of the last record.
	hour arrivalHour
	// backfillCount of the recordCount records are backfilled.
	recordCount, backfillCount uint64
}

func getRecordCost(size int) int64 { return int64(max(size, minRecordCost)) }

func (store *Store) getChunkPath(number uint64) string {
	return filepath.Join(store.directory, strconv.FormatUint(number, 10))
}

func newKey(entry inboxlog.Entry) Key {
	id := entry.Message.ID()
	_, position := inboxlog.SplitCursor(entry.Cursor)
	return Key{entry.AppendTime, position, [16]byte(id[:])}
}

func encodeChunk(network keys.NetworkID, collection Collection, entries []inboxlog.Entry) []byte {
	var body []byte
	records := make([]storedRecord, len(entries))
	for index, entry := range entries {
		record, offset := &records[index], len(body)
		body = diskformat.AppendChecksum(append(body, entry.Message.Bytes()...), offset, 0)
		record.Key, record.Offset, record.Size = newKey(entry), uint32(offset), uint16(len(body)-offset)
		record.EpochID, _ = inboxlog.SplitCursor(entry.Cursor)
		if entry.Annotation != nil && entry.Annotation.AcceptsReplies {
			author, _ := hex.DecodeString(entry.Annotation.AuthorKey) // Package conversation has encoded it.
			copy(record.AuthorPrefix[:], author)
		}
	}
	header := diskformat.EncodeDocument(chunkFormat, network, diskformat.AppendList(diskformat.AppendList(nil, []byte(collection)), records))
	return append(diskformat.AppendList(nil, header), body...)
}

// decodeHeader returns the records of the chunk with number. header lacks its size.
func decodeHeader(network keys.NetworkID, number uint64, header []byte) (records []Record, err error) {
	input := &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(chunkFormat, network, header)
	decoded := &chunk{number: number, collection: Collection(diskformat.DecodeList[byte](input)), bodyOffset: int64(diskformat.ListCountSize + len(header))}
	for index, stored := range diskformat.DecodeList[storedRecord](input) {
		records, decoded.cost = append(records, Record{stored, uint16(index), decoded}), decoded.cost+getRecordCost(int(stored.Size))
		decoded.hour = getArrivalHour(stored.AppendTime)
		if decoded.recordCount++; records[index].IsBackfilled() {
			decoded.backfillCount++
		}
	}
	return records, input.Finish()
}

func (store *Store) readHeader(number uint64) ([]Record, error) {
	var size [diskformat.ListCountSize]byte
	path := store.getChunkPath(number)
	if err := diskio.ReadRange(store.files, path, 0, size[:]); err != nil {
		return nil, err
	}
	header := make([]byte, min(binary.BigEndian.Uint32(size[:]), maxHeaderSize))
	if err := diskio.ReadRange(store.files, path, int64(len(size)), header); err != nil {
		return nil, err
	}
	return decodeHeader(store.network, number, header)
}

// ReadEntry returns the message of record without an Annotation. If that is damaged, it returns a GapUnreadable, and if it
// has been removed since the record was listed, a GapRetention.
func (store *Store) ReadEntry(record Record) (inboxlog.Entry, error) {
	entry := inboxlog.Entry{Cursor: record.GetLogCursor(), KeptCursor: record.FormatCursor(), IsBackfilled: record.IsBackfilled()}
	data, path := make([]byte, record.Size), store.getChunkPath(record.chunk.number)
	err := diskio.ReadRange(store.files, path, record.chunk.bodyOffset+int64(record.Offset), data)
	if encoded, isValid := diskformat.VerifyChecksum(data, 0); err == nil && isValid {
		entry.Message, err = message.ParseTrusted(store.network, encoded)
	} else {
		err = cmp.Or(err, diskformat.ErrCorrupt)
	}
	switch {
	case err == nil:
		entry.AppendTime = record.AppendTime
	case !store.hasChunk(record.chunk):
		entry.Gap = &inboxlog.Gap{Reason: inboxlog.GapRetention, EntryCount: 1}
	case isDamage(err):
		entry.Gap = &inboxlog.Gap{Reason: inboxlog.GapUnreadable, EntryCount: 1}
	default:
		return entry, fmt.Errorf("read %s: %w", path, err)
	}
	return entry, nil
}
