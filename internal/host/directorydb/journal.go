package directorydb

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	// The mark has its own page, because every commit overwrites it.
	markOffset, firstRecordOffset = 4096, 8192
	journalHeaderSize             = diskformat.HeaderSize + 4 + diskformat.ChecksumSize
	markSize                      = 8 + diskformat.ChecksumSize
	recordOverhead                = 4 + diskformat.ChecksumSize
	bufferSize                    = 1 << 20
	// defaultSlackSize is how much a journal may exceed twice the size of its state.
	defaultSlackSize = 16 << 20
)

var byteOrder = binary.BigEndian

// journal is an append-only file of records, which is replaced by a snapshot of its state when it has grown. Its mark is a size up
// to which it was synced. An invalid record before the mark is damage, and one after it is a write that a crash has interrupted.
type journal struct {
	files  diskio.FileSystem
	path   string
	format diskformat.Format
	// listSnapshot yields records that have the effect of all appended ones. Each is valid until the next.
	listSnapshot iter.Seq[[]byte]
	slackSize    int64

	// file is nil after a rewrite whose outcome is unknown.
	file diskio.File
	seed uint32
	size int64
}

// describeDamage returns an ErrCorrupt that names the file at path.
func describeDamage(path, format string, values ...any) error {
	return fmt.Errorf("%w: %s: %w", diskformat.ErrCorrupt, path, fmt.Errorf(format, values...))
}

// checkHeader verifies that data starts with the header of format.
func checkHeader(path string, format diskformat.Format, data []byte) error {
	if !bytes.HasPrefix(data, []byte(format.Magic)) {
		return describeDamage(path, "invalid header")
	}
	if version := diskformat.ReadVersion(data); version != format.Version {
		return fmt.Errorf("%s: %w %d; this build reads version %d", path, diskformat.ErrUnknownVersion, version, format.Version)
	}
	return nil
}

func appendRecord(encoded, record []byte, seed uint32, offset int64) []byte {
	return diskformat.AppendChecksum(append(byteOrder.AppendUint32(encoded, uint32(len(record))), record...), len(encoded), seed+uint32(offset))
}

func writeMark(file diskio.File, seed uint32, size int64) error {
	_, err := file.WriteAt(diskformat.AppendChecksum(byteOrder.AppendUint64(nil, uint64(size)), 0, seed), markOffset)
	return err
}

// open calls apply for each record, which may retain it, and makes them all durable.
func (log *journal) open(apply func(record []byte) error) (err error) {
	if log.file, err = log.files.OpenFile(log.path, os.O_RDWR, 0); err != nil {
		return err
	}
	fileSize, err := log.file.GetSize()
	if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(log.file, 0, fileSize), bufferSize)
	syncedSize, err := log.readHeader(reader)
	if err != nil {
		return err
	}
	for log.size = firstRecordOffset; log.size+recordOverhead <= fileSize; {
		record, isValid, err := log.readRecord(reader, fileSize)
		if err == nil && isValid {
			err = apply(record)
		}
		if err != nil {
			return err
		}
		if !isValid {
			break
		}
		log.size += recordOverhead + int64(len(record))
	}
	if log.size < syncedSize || log.size == firstRecordOffset {
		return describeDamage(log.path, "invalid record at offset %d of %d synced bytes", log.size, syncedSize)
	}
	if syncedSize < fileSize {
		return log.syncTail(syncedSize)
	}
	return nil
}

// readHeader returns the mark, or firstRecordOffset if that is invalid.
func (log *journal) readHeader(reader io.Reader) (syncedSize int64, err error) {
	header := make([]byte, firstRecordOffset)
	if _, err := io.ReadFull(reader, header); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, describeDamage(log.path, "the header is truncated")
	} else if err != nil {
		return 0, err
	}
	if _, isValid := diskformat.VerifyChecksum(header[:journalHeaderSize], 0); !isValid {
		return 0, describeDamage(log.path, "checksum mismatch in the header")
	}
	log.seed, syncedSize = byteOrder.Uint32(header[diskformat.HeaderSize:]), firstRecordOffset
	if mark, isValid := diskformat.VerifyChecksum(header[markOffset:][:markSize], log.seed); isValid {
		syncedSize = max(int64(byteOrder.Uint64(mark)), firstRecordOffset)
	}
	return syncedSize, checkHeader(log.path, log.format, header)
}

func (log *journal) readRecord(reader *bufio.Reader, fileSize int64) (record []byte, isValid bool, err error) {
	prefix, err := reader.Peek(4)
	if err != nil {
		return nil, false, err
	}
	size := int64(byteOrder.Uint32(prefix)) + recordOverhead
	if size == recordOverhead || size > fileSize-log.size {
		return nil, false, nil
	}
	record = make([]byte, size)
	if _, err := io.ReadFull(reader, record); err != nil {
		return nil, false, err
	}
	if record, isValid = diskformat.VerifyChecksum(record, log.seed+uint32(log.size)); isValid {
		record = record[4:]
	}
	return record, isValid, nil
}

// syncTail truncates an interrupted write. It writes the records after syncedSize again, because a failed sync leaves them only in the page cache.
func (log *journal) syncTail(syncedSize int64) error {
	_, err := io.Copy(io.NewOffsetWriter(log.file, syncedSize), io.NewSectionReader(log.file, syncedSize, log.size-syncedSize))
	if err = errors.Join(err, log.file.Truncate(log.size), log.file.SyncData()); err != nil {
		return err
	}
	return writeMark(log.file, log.seed, log.size)
}

// appendRecords durably appends records, none of which is empty. After an error, the next call must start with the same ones.
func (log *journal) appendRecords(records [][]byte) error {
	if log.file == nil {
		if err := log.rewrite(); err != nil {
			return err
		}
	}
	size := 0
	for _, record := range records {
		size += len(record) + recordOverhead
	}
	encoded := make([]byte, 0, size)
	for _, record := range records {
		encoded = appendRecord(encoded, record, log.seed, log.size+int64(len(encoded)))
	}
	if err := diskio.WriteAndSync(log.file, encoded, log.size); err != nil {
		return err
	}
	log.size += int64(len(encoded))
	_ = writeMark(log.file, log.seed, log.size) // The earlier mark is true too. The next commit syncs this one.
	return nil
}

func (log *journal) isOversized(stateSize int64) bool { return log.size > 2*stateSize+log.slackSize }

// rewrite atomically replaces the file, if there is one, by a snapshot.
func (log *journal) rewrite() error {
	temporaryPath, seed := log.path+diskio.TemporarySuffix, uint32(diskformat.GenerateRandomID())
	size, err := log.writeSnapshot(temporaryPath, seed)
	if err == nil {
		log.close() // Windows renames no open file.
		err = log.files.Rename(temporaryPath, log.path)
	}
	if err != nil {
		return errors.Join(err, diskio.RemoveIfExists(log.files, temporaryPath))
	}
	if err := log.files.SyncDirectory(filepath.Dir(log.path)); err != nil {
		return err
	}
	log.seed, log.size = seed, size
	log.file, err = log.files.OpenFile(log.path, os.O_RDWR, 0)
	return err
}

func (log *journal) writeSnapshot(path string, seed uint32) (size int64, err error) {
	file, err := log.files.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, diskio.FileMode)
	if err != nil {
		return 0, err
	}
	writer, encoded := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), bufferSize), make([]byte, firstRecordOffset)
	copy(encoded, diskformat.AppendChecksum(byteOrder.AppendUint32(diskformat.AppendHeader(nil, log.format), seed), 0, 0))
	_, _ = writer.Write(encoded) // The last Flush returns the error.
	// One large write would give the mark a large unit of the page cache, all of which each commit then makes dirty.
	_ = writer.Flush()
	size = firstRecordOffset
	for record := range log.listSnapshot {
		encoded = appendRecord(encoded[:0], record, seed, size)
		_, _ = writer.Write(encoded)
		size += int64(len(encoded))
	}
	return size, errors.Join(writer.Flush(), writeMark(file, seed, size), file.SyncData(), file.Close())
}

func (log *journal) close() {
	if log.file != nil {
		diskio.CloseQuietly(log.file)
		log.file = nil
	}
}
