// Package searchindex keeps the postings of each segment of the log, which let a search skip most messages.
package searchindex

import (
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/postings"
	"treecast/internal/host/query"
)

var byteOrder = binary.BigEndian

const termBlockHeaderSize = 2 + 2 + 4 + diskformat.ChecksumSize

// termBlock locates the postings of consecutive positions in a segment's file of the search index.
type termBlock struct {
	inboxlog.PositionRange
	// offset follows the header.
	offset    int64
	seed      uint32
	pageCount int
}

func (block termBlock) getEndOffset() int64 {
	return block.offset + postings.GetBlockSize(block.pageCount)
}

// getHeaderSeed makes a header invalid in another segment, at another position and for other keys.
func (block termBlock) getHeaderSeed(listed inboxlog.Segment) uint32 {
	return listed.Seed + uint32(block.First) + crc32.ChecksumIEEE([]byte(query.KeyVersion))
}

func (block termBlock) encodeHeader(listed inboxlog.Segment) []byte {
	header := byteOrder.AppendUint16(byteOrder.AppendUint16(nil, uint16(block.End-block.First)), uint16(block.pageCount))
	return diskformat.AppendChecksum(byteOrder.AppendUint32(header, block.seed), 0, block.getHeaderSeed(listed))
}

// startTermBlock returns an empty block after blocks, which are those of listed.
func startTermBlock(listed inboxlog.Segment, blocks []termBlock) termBlock {
	first, offset := listed.First, int64(0)
	if len(blocks) > 0 {
		first, offset = blocks[len(blocks)-1].End, blocks[len(blocks)-1].getEndOffset()
	}
	return termBlock{PositionRange: inboxlog.PositionRange{First: first, End: first}, offset: offset + termBlockHeaderSize}
}

// Index implements inboxlog.SearchIndex. A search scans the positions that it lacks.
type Index struct {
	log    *inboxlog.Store
	files  diskio.FileSystem
	logger *slog.Logger
	// minLogSize is the size of the smallest log that gets an index.
	minLogSize int64
	// searchSignal is sent by each search that could use the index.
	searchSignal chan struct{}
	// searchCount is the number of those that are running.
	searchCount atomic.Int32

	mutex sync.Mutex
	// blocks is indexed by a segment's first position. The elements are immutable.
	blocks map[inbox.Position][]termBlock
}

// New returns the index of log, which is stored on files. It does no I/O.
func New(log *inboxlog.Store, files diskio.FileSystem, logger *slog.Logger) *Index {
	return &Index{log: log, files: files, logger: logger, minLogSize: defaultMinLogSize, searchSignal: make(chan struct{}, 1), blocks: map[inbox.Position][]termBlock{}}
}

// listBlocks returns the blocks of a prefix of listed. The first call reads their headers.
func (index *Index) listBlocks(listed inboxlog.Segment) []termBlock {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	blocks, isLoaded := index.blocks[listed.First]
	if isLoaded {
		return blocks
	}
	files, path := diskio.OpenFileCache{FileSystem: index.files}, listed.TermsPath
	defer files.CloseFiles()
	for {
		var header [termBlockHeaderSize]byte
		block := startTermBlock(listed, blocks)
		err := diskio.ReadRange(&files, path, block.offset-termBlockHeaderSize, header[:])
		block.End += inbox.Position(byteOrder.Uint16(header[:]))
		block.pageCount, block.seed = int(byteOrder.Uint16(header[2:])), byteOrder.Uint32(header[4:])
		if _, isValid := diskformat.VerifyChecksum(header[:], block.getHeaderSeed(listed)); err != nil || !isValid ||
			block.End == block.First || block.End > min(listed.End, block.First+postings.MaxDocumentCount) {
			index.blocks[listed.First] = blocks
			return blocks
		}
		blocks = append(blocks, block)
	}
}

// addBlock does nothing if a predecessor of block has been discarded meanwhile.
func (index *Index) addBlock(listed inboxlog.Segment, block termBlock) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if blocks := index.blocks[listed.First]; startTermBlock(listed, blocks).First == block.First {
		index.blocks[listed.First] = append(blocks, block)
	}
}

// discardBlocks has damaged and its successors rebuilt.
func (index *Index) discardBlocks(listed inboxlog.Segment, damaged termBlock) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if count := slices.Index(index.blocks[listed.First], damaged); count >= 0 {
		index.blocks[listed.First] = slices.Clip(index.blocks[listed.First][:count])
	}
}

// candidateFinder applies the search index to one search.
type candidateFinder struct {
	terms    *Index
	plan     *query.Plan
	segments []inboxlog.Segment
	files    diskio.OpenFileCache
	reader   postings.Reader
	// candidates are those of block.
	block      termBlock
	candidates postings.Set
}

// NewFinder implements inboxlog.SearchIndex.
func (index *Index) NewFinder(plan *query.Plan) inboxlog.CandidateFinder {
	index.searchCount.Add(1)
	index.StartSearchIndex()
	return &candidateFinder{terms: index, plan: plan, segments: index.log.ListSegments(), files: diskio.OpenFileCache{FileSystem: index.files}}
}

func (finder *candidateFinder) Close() {
	finder.files.CloseFiles()
	finder.terms.searchCount.Add(-1)
}

func (finder *candidateFinder) FindCandidates(end inbox.Position) inboxlog.PositionRange {
	if end <= finder.block.First || end > finder.block.End {
		index := sort.Search(len(finder.segments), func(index int) bool { return finder.segments[index].First >= end }) - 1
		if index < 0 {
			return inboxlog.PositionRange{End: end}
		}
		listed := finder.segments[index]
		blocks := finder.terms.listBlocks(listed)
		index = sort.Search(len(blocks), func(index int) bool { return blocks[index].End >= end })
		if index == len(blocks) {
			return inboxlog.PositionRange{First: startTermBlock(listed, blocks).First, End: end}
		}
		finder.readBlock(listed, blocks[index])
	}
	first, runEnd := finder.candidates.FindLastRun(int(end - finder.block.First))
	return inboxlog.PositionRange{First: finder.block.First + inbox.Position(first), End: finder.block.First + inbox.Position(runEnd)}
}

// readBlock makes every position of an unreadable block a candidate.
func (finder *candidateFinder) readBlock(listed inboxlog.Segment, block termBlock) {
	count := int(block.End - block.First)
	opened, err := finder.files.OpenFile(listed.TermsPath, os.O_RDONLY, 0)
	if finder.block = block; err == nil {
		finder.reader.OpenBlock(opened, block.offset, block.seed, block.pageCount)
		finder.candidates = finder.plan.SelectCandidates(&finder.reader, count)
	}
	if err != nil || finder.reader.Err != nil {
		finder.candidates = postings.NewFullSet(count)
		finder.terms.discardBlocks(listed, block)
	}
}
