package directorydb

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	// blockLength records share a checksum.
	blockLength = 64
	blockSize   = blockLength*recordSize + diskformat.ChecksumSize
	entrySize   = 4
)

var segmentFormat = diskformat.Format{Magic: "TCdrseg\n", Version: 1}

// segmentName identifies one version of a segment.
type segmentName struct {
	First chain.Position
	ID    uint64
}

func (name segmentName) String() string {
	return fmt.Sprintf("%016x-%016x.segment", name.First, name.ID)
}

// segmentFile is an immutable segment on disk: a header, the blocks of records, a summary and the buckets. The summary is also in memory.
type segmentFile struct {
	name segmentName
	span chain.Range
	path string
	file diskio.File
	// The summary has the PreviousHash of each chunk, the filters, and the number of entries before each bucket and in all.
	hashes, entryCounts []byte
	filters             filterArray
}

func (sealed *segmentFile) getSpan() chain.Range { return sealed.span }

func (sealed *segmentFile) getBlockOffset(position chain.Position) int64 {
	return diskformat.HeaderSize + int64(position-sealed.span.First)/blockLength*blockSize
}

// getBucketOffset also takes the number of buckets.
func (sealed *segmentFile) getBucketOffset(bucket int) int64 {
	summarySize := len(sealed.hashes) + len(sealed.filters) + len(sealed.entryCounts) + diskformat.ChecksumSize
	return sealed.getBlockOffset(sealed.span.End) + int64(summarySize+bucket*diskformat.ChecksumSize) + entrySize*int64(byteOrder.Uint32(sealed.entryCounts[4*bucket:]))
}

// getSeed binds a checksum to its file and offset.
func (name segmentName) getSeed(offset int64) uint32 { return uint32(name.ID) + uint32(offset) }

// writeSegmentFile durably writes open under name.
func writeSegmentFile(files diskio.FileSystem, indexDirectory string, name segmentName, open *openSegment) error {
	file, err := files.OpenFile(filepath.Join(indexDirectory, name.String()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, diskio.FileMode)
	if err != nil {
		return err
	}
	writer, part, offset := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), bufferSize), diskformat.AppendHeader(nil, segmentFormat), int64(diskformat.HeaderSize)
	_, _ = writer.Write(part) // Flush returns the error.
	writePart := func(content []byte) {
		part = diskformat.AppendChecksum(content, 0, name.getSeed(offset))
		_, _ = writer.Write(part)
		offset += int64(len(part))
	}
	var summary []byte
	for _, chunk := range open.chunks {
		if summary = append(summary, chunk.PreviousHash[:]...); chunk.Records == nil {
			chunk = newAbsentChunk(chain.Range{End: chain.IndexChunkLength})
		}
		for ; len(chunk.Records) > 0; chunk.Records = chunk.Records[blockLength:] {
			writePart(appendRecords(part[:0], chunk.Records[:blockLength]))
		}
	}
	summary = byteOrder.AppendUint32(append(summary, open.filters...), 0)
	entryCount := 0
	for _, entries := range open.buckets {
		entryCount += len(entries)
		summary = byteOrder.AppendUint32(summary, uint32(entryCount))
	}
	writePart(summary)
	for _, entries := range open.buckets {
		writePart(diskformat.AppendValue(part[:0], entries))
	}
	return errors.Join(writer.Flush(), file.SyncData(), file.Close(), files.SyncDirectory(indexDirectory))
}

func openSegmentFile(files diskio.FileSystem, indexDirectory string, name segmentName, span chain.Range) (sealed *segmentFile, err error) {
	sealed = &segmentFile{name: name, span: span, path: filepath.Join(indexDirectory, name.String())}
	if sealed.file, err = files.OpenFile(sealed.path, os.O_RDONLY, 0); diskio.IsDamage(err) {
		return nil, describeDamage(sealed.path, "the file is missing")
	} else if err != nil {
		return nil, err
	}
	if err := sealed.readSummary(); err != nil {
		diskio.CloseQuietly(sealed.file)
		return nil, err
	}
	return sealed, nil
}

func (sealed *segmentFile) readSummary() error {
	hashesSize, bucketCount := int(sealed.span.Count()/chain.IndexChunkLength)*len(chain.Hash{}), getBucketCount(sealed.span)
	countsOffset := hashesSize + bucketCount*filterSize
	header, err := sealed.readBytes(0, diskformat.HeaderSize)
	if err == nil {
		err = checkHeader(sealed.path, segmentFormat, header)
	}
	if err != nil {
		return err
	}
	summary, err := sealed.readPart(sealed.getBlockOffset(sealed.span.End), int64(countsOffset+4*(bucketCount+1)+diskformat.ChecksumSize))
	if err == nil {
		sealed.hashes, sealed.filters, sealed.entryCounts = summary[:hashesSize], summary[hashesSize:countsOffset], summary[countsOffset:]
	}
	return err
}

func (sealed *segmentFile) readBytes(offset, size int64) ([]byte, error) {
	data := make([]byte, size)
	_, err := sealed.file.ReadAt(data, offset)
	if diskio.IsDamage(err) {
		err = describeDamage(sealed.path, "the file ends before offset %d", offset+size)
	}
	return data, err
}

func (sealed *segmentFile) verifyPart(offset int64, part []byte) ([]byte, error) {
	content, isValid := diskformat.VerifyChecksum(part, sealed.name.getSeed(offset))
	if !isValid {
		return nil, describeDamage(sealed.path, "checksum mismatch at offset %d", offset)
	}
	return content, nil
}

func (sealed *segmentFile) readPart(offset, size int64) ([]byte, error) {
	part, err := sealed.readBytes(offset, size)
	if err != nil {
		return nil, err
	}
	return sealed.verifyPart(offset, part)
}

func (sealed *segmentFile) readBucket(hash keyHash) (entries []uint32, err error) {
	if !sealed.filters.mayContain(hash) {
		return nil, nil
	}
	bucket := sealed.filters.getBucket(hash)
	encoded, err := sealed.readPart(sealed.getBucketOffset(bucket), sealed.getBucketOffset(bucket+1)-sealed.getBucketOffset(bucket))
	for entries = make([]uint32, 0, len(encoded)/entrySize); len(encoded) > 0; encoded = encoded[entrySize:] {
		entries = append(entries, byteOrder.Uint32(encoded))
	}
	return entries, err
}

func (sealed *segmentFile) readChunk(span chain.Range) (directory.IndexChunk, error) {
	chunk, offset := directory.IndexChunk{First: span.First}, sealed.getBlockOffset(span.First)
	blocks, err := sealed.readBytes(offset, sealed.getBlockOffset(span.End-1)+blockSize-offset)
	if err != nil {
		return directory.IndexChunk{}, err
	}
	records := make([]chain.IndexRecord, 0, len(blocks)/blockSize*blockLength)
	for ; len(blocks) > 0; blocks, offset = blocks[blockSize:], offset+blockSize {
		block, err := sealed.verifyPart(offset, blocks[:blockSize])
		if err != nil {
			return directory.IndexChunk{}, err
		}
		records = decodeRecords(records, block)
	}
	if chunk.Records = records[span.First%blockLength:][:span.Count()]; span.First%chain.IndexChunkLength == 0 {
		copy(chunk.PreviousHash[:], sealed.hashes[int((span.First-sealed.span.First)/chain.IndexChunkLength)*len(chain.Hash{}):])
	}
	return chunk, nil
}

// loadSegment returns a copy in memory.
func (sealed *segmentFile) loadSegment(salt *hashSalt) (*openSegment, error) {
	open := newOpenSegment(sealed.span)
	for first := sealed.span.First; first < sealed.span.End; first += chain.IndexChunkLength {
		chunk, err := sealed.readChunk(chain.Range{First: first, End: first + chain.IndexChunkLength})
		if err != nil {
			return nil, err
		}
		open.writeChunk(salt, chunk)
	}
	return open, nil
}
