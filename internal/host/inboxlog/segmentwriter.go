package inboxlog

import (
	"errors"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	// The segment gets its blocks for preallocatedCommitCount commits at once, which saves a third of each sync's journal.
	preallocatedCommitCount, maxPreallocatedSize = 32, 4 << 20
	// writeBufferSize holds a round at the peak, because each uncached write waits for the disk. Readers have the tail,
	// and pages of the cache cost more than the write, most of all in a virtual machine (journal/node-cost.md).
	writeBufferSize = 1 << 20
)

// segmentWriter holds the open files of the last segment.
type segmentWriter struct {
	segment        segment
	records, index diskio.File
	creationTime   time.Time
	// unsyncedIndex has the last entries of the index, which neither a sync nor a note has made durable.
	unsyncedIndex []indexEntry
	// allocatedEnd is the offset up to which blocks have been requested.
	allocatedEnd int64
}

// truncateUnsynced frees the space of a failed write. The index comes first, because its entries prove records.
func (writer *segmentWriter) truncateUnsynced() error {
	if err := errors.Join(writer.index.Truncate(writer.segment.getIndexOffset(writer.segment.getEnd())), writer.index.SyncData()); err != nil {
		return err
	}
	writer.allocatedEnd = 0
	return writer.records.Truncate(writer.segment.Size)
}

// preallocate precedes the write of size bytes. It ignores a failure, because the write allocates what it needs.
func (writer *segmentWriter) preallocate(size, segmentSize int64) {
	offset := writer.segment.Size
	if end := min(offset+min(size*preallocatedCommitCount, maxPreallocatedSize), segmentSize); size >= sectorSize && offset+size > writer.allocatedEnd && end > offset+size {
		_, writer.allocatedEnd = writer.records.Preallocate(offset, end-offset), end
	}
}

// syncIndex ignores a failure: the next commit's note has the entries, and a reader rebuilds the index.
func (writer *segmentWriter) syncIndex() {
	if len(writer.unsyncedIndex) > 0 && writer.index.SyncData() == nil {
		writer.unsyncedIndex = writer.unsyncedIndex[:0]
	}
}

// trim frees the preallocated space.
func (writer *segmentWriter) trim() {
	if writer.allocatedEnd > writer.segment.Size {
		_, writer.allocatedEnd = writer.records.Truncate(writer.segment.Size), 0
	}
}

// appendBatch writes the records and notes, syncs them, and then writes the index without a sync. It encodes them in buffer.
func (writer *segmentWriter) appendBatch(batch []logEntry, noted []*chain.Checkpoint, buffer *[writeBufferSize]byte) error {
	updated := writer.segment
	first, offset, output := updated.getEnd(), updated.Size, buffer[updated.Size%diskio.PageSize:][:0]
	if updated.Count == 0 {
		offset, output = 0, byteOrder.AppendUint32(diskformat.AppendHeader(buffer[:0], segmentFormat), updated.Seed)
	}
	index, notedIndexCount := make([]indexEntry, 0, len(batch)), 0
	for _, entry := range batch {
		if len(output)+maxRecordSize > cap(output) {
			if err := diskio.WriteUncached(writer.records, output, offset); err != nil {
				return err
			}
			offset, output = updated.Size, buffer[updated.Size%diskio.PageSize:][:0]
		}
		if len(index) == len(batch)-1 {
			for _, checkpoint := range noted {
				output = note{kind: kindCheckpointNote, body: checkpoint.Bytes()}.appendTo(output, first, updated.Seed)
			}
			output, notedIndexCount = writer.appendIndexNote(output, offset+int64(len(output)))
		}
		start := len(output)
		output = record{entry, updated.getEnd(), first}.appendTo(output, updated.Seed)
		index = append(index, newIndexEntry(entry, offset+int64(start), len(output)-start))
		updated.Count++
		updated.AmendmentSize += entry.getAmendmentSize()
		updated.Size, updated.LastAppendTime = offset+int64(len(output)), entry.appendTime
	}
	if err := diskio.WriteUncached(writer.records, output, offset); err != nil {
		return err
	}
	if err := writer.records.SyncData(); err != nil {
		return err
	}
	if err := updated.writeIndex(writer.index, first, index); err != nil {
		return err
	}
	writer.segment, writer.unsyncedIndex = updated, append(slices.Delete(writer.unsyncedIndex, 0, notedIndexCount), index...)
	return nil
}
