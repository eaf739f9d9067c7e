package postings

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sort"
)

var errChecksum = errors.New("a block of the search index has a wrong checksum")

// GetBlockSize returns the bytes of a block with pageCount pages.
func GetBlockSize(pageCount int) int64 { return int64(pageCount)*(4+pageSize) + checksumSize }

// Reader looks up keys in one block at a time.
type Reader struct {
	// Err is the first failure since OpenBlock. It invalidates all results.
	Err    error
	source io.ReaderAt
	offset int64
	seed   uint32
	fences []byte
	page   pageBuffer
}

// OpenBlock selects the block at offset. seed and pageCount are those of its EncodeBlock.
func (reader *Reader) OpenBlock(source io.ReaderAt, offset int64, seed uint32, pageCount int) {
	size := 4*pageCount + checksumSize
	reader.source, reader.offset, reader.seed, reader.Err = source, offset, seed, nil
	reader.fences = slices.Grow(reader.fences[:0], size)[:size]
	reader.readVerified(reader.fences, 0, seed)
}

func (reader *Reader) readVerified(buffer []byte, offset int, seed uint32) (isValid bool) {
	if reader.Err == nil {
		_, reader.Err = reader.source.ReadAt(buffer, reader.offset+int64(offset))
	}
	size := len(buffer) - checksumSize
	if reader.Err == nil && crc32.Update(seed, checksumTable, buffer[:size]) != binary.LittleEndian.Uint32(buffer[size:]) {
		reader.Err = errChecksum
	}
	return reader.Err == nil
}

// SelectDocuments returns those of candidates that have a key in keys.
func (reader *Reader) SelectDocuments(candidates Set, keys KeyRange) (selected Set) {
	first, last := uint32(keys.First)<<documentBits, uint32(keys.Last)<<documentBits|(MaxDocumentCount-1)
	getFence := func(index int) uint32 { return binary.LittleEndian.Uint32(reader.fences[4*index:]) }
	pageCount := (len(reader.fences) - checksumSize) / 4
	index := max(sort.Search(pageCount, func(index int) bool { return getFence(index) > first })-1, 0)
	for ; index < pageCount && getFence(index) <= last && selected != candidates; index++ {
		if !reader.readVerified(reader.page[:pageSize], len(reader.fences)+index*pageSize, reader.seed+1+uint32(index)) {
			break
		}
		posting, offset := getFence(index), uint(firstCodeBit)
		for count := binary.LittleEndian.Uint16(reader.page[:]); count > 0 && offset < endCodeBit; count-- {
			word := binary.LittleEndian.Uint64(reader.page[offset/8:]) >> (offset % 8)
			zeroCount := uint(bits.TrailingZeros64(word)) & 31
			highBit := uint64(1) << (zeroCount + codeOrder)
			posting += uint32(word>>(zeroCount+1)&(highBit-1) + highBit - 1<<codeOrder)
			if offset += 2*zeroCount + 1 + codeOrder; posting > last {
				break
			}
			if document := posting % MaxDocumentCount; posting >= first {
				selected[document/64] |= candidates[document/64] & (1 << (document % 64))
			}
		}
	}
	return selected
}
