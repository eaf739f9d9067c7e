package postings

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"runtime"
	"slices"
)

const (
	pageSize     = 512
	checksumSize = 4
	// A page's codes are between these bit offsets.
	firstCodeBit, endCodeBit = 16, (pageSize - checksumSize) * 8
	// codeOrder is the number of low bits of a difference that its code has verbatim.
	codeOrder = 4
	// fullPostingCount bounds a Builder's memory, at about 10 bytes per posting.
	fullPostingCount = 3 << 17
	// spareCount is room for the document that fills a block.
	spareCount = 1 << 13
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// pageBuffer has room for a 64-bit access at any offset of a page.
type pageBuffer [pageSize + 8]byte

// Builder collects the documents of a block. Its zero value is empty.
type Builder struct {
	// DocumentCount is the number of calls of AddDocument since the last Reset.
	DocumentCount     int
	postings, scratch []uint32
	pages, fences     []byte
	// recent is a direct-mapped cache of the complements of postings, in which 0 is also an empty slot. It drops most duplicates before the sort.
	recent [1 << 13]uint32
}

// Reset starts a new block.
func (builder *Builder) Reset() {
	builder.DocumentCount, builder.postings = 0, builder.postings[:0]
	clear(builder.recent[:])
}

// IsFull reports whether the block takes no further document.
func (builder *Builder) IsFull() bool {
	return builder.DocumentCount == MaxDocumentCount || len(builder.postings) >= fullPostingCount
}

// AddDocument takes keys in any order, and with duplicates.
func (builder *Builder) AddDocument(keys []Key) {
	count := len(builder.postings)
	postings := slices.Grow(builder.postings, max(len(keys), fullPostingCount+spareCount-count))[:count+len(keys)]
	for _, key := range keys {
		posting, slot := uint32(key)<<documentBits|uint32(builder.DocumentCount), &builder.recent[uint32(key)*0x9e3779b1>>19]
		if postings[count] = posting; *slot != ^posting || *slot == 0 {
			count++
		}
		*slot = ^posting
	}
	builder.postings = postings[:count]
	builder.DocumentCount++
}

// sortPostings is a radix sort by key. The documents are in order already.
func (builder *Builder) sortPostings() {
	const digitBits = (KeyBits + 1) / 2
	for shift := documentBits; shift < 32; shift += digitBits {
		runtime.Gosched() // A node has one processor, and its relay must not wait for the index.
		var offsets [1 << digitBits]uint32
		input, output := builder.postings, slices.Grow(builder.scratch[:0], cap(builder.postings))[:len(builder.postings)]
		for _, posting := range input {
			offsets[posting>>(shift&31)%(1<<digitBits)]++
		}
		var sum uint32
		for digit, count := range offsets {
			offsets[digit], sum = sum, sum+count
		}
		for _, posting := range input {
			offset := &offsets[posting>>(shift&31)%(1<<digitBits)]
			output[*offset] = posting
			*offset++
		}
		builder.postings, builder.scratch = output, input
	}
}

// EncodeBlock returns the block, which the next call overwrites. Its checksums start from seed.
func (builder *Builder) EncodeBlock(seed uint32) (block []byte, pageCount int) {
	builder.sortPostings()
	pages, fences := builder.pages[:0], builder.fences[:0]
	for rest := slices.Compact(builder.postings); len(rest) > 0; pageCount++ {
		var page pageBuffer
		fences = binary.LittleEndian.AppendUint32(fences, rest[0])
		rest = rest[page.encodePostings(rest):]
		content := page[:pageSize-checksumSize]
		pages = binary.LittleEndian.AppendUint32(append(pages, content...), crc32.Update(seed+1+uint32(pageCount), checksumTable, content))
	}
	builder.fences = binary.LittleEndian.AppendUint32(fences, crc32.Update(seed, checksumTable, fences))
	builder.pages = slices.Insert(pages, 0, builder.fences...)
	return builder.pages, pageCount
}

// encodePostings returns the number of postings that fit the page.
func (page *pageBuffer) encodePostings(postings []uint32) (count int) {
	previous, offset, partialByte := postings[0], uint(firstCodeBit), uint64(0)
	for _, posting := range postings {
		value := uint64(posting-previous) + 1<<codeOrder
		width := uint(bits.Len64(value)-1) & 63
		zeroCount := (width - codeOrder) & 63
		size := zeroCount + 1 + width
		if offset+size > endCodeBit || size > 56 { // One 64-bit access must hold a code.
			break
		}
		word := partialByte | (value&^(1<<width)<<1|1)<<zeroCount<<(offset%8)
		binary.LittleEndian.PutUint64(page[offset/8:], word)
		previous, offset, partialByte = posting, offset+size, word>>((offset%8+size)&56)
		count++
	}
	binary.LittleEndian.PutUint16(page[:], uint16(count))
	return count
}
