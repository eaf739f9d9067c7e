package store

import (
	"hash/crc32"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/postings"
	"treecast/internal/host/query"
)

const (
	termsSuffix         = ".terms"
	termBlockHeaderSize = 2 + 2 + 4 + diskformat.ChecksumSize
)

// termBlock locates the postings of consecutive positions in a segment's file of the search index.
type termBlock struct {
	positionRange
	// offset follows the header.
	offset    int64
	seed      uint32
	pageCount int
}

func (block termBlock) getEndOffset() int64 {
	return block.offset + postings.GetBlockSize(block.pageCount)
}

// getHeaderSeed makes a header invalid in another segment, at another position and for other keys.
func (block termBlock) getHeaderSeed(listed segment) uint32 {
	return listed.Seed + uint32(block.First) + crc32.ChecksumIEEE([]byte(query.KeyVersion))
}

func (block termBlock) encodeHeader(listed segment) []byte {
	header := byteOrder.AppendUint16(byteOrder.AppendUint16(nil, uint16(block.End-block.First)), uint16(block.pageCount))
	return diskformat.AppendChecksum(byteOrder.AppendUint32(header, block.seed), 0, block.getHeaderSeed(listed))
}

// startTermBlock returns an empty block after blocks, which are those of listed.
func startTermBlock(listed segment, blocks []termBlock) termBlock {
	first, offset := listed.First, int64(0)
	if len(blocks) > 0 {
		first, offset = blocks[len(blocks)-1].End, blocks[len(blocks)-1].getEndOffset()
	}
	return termBlock{positionRange: positionRange{first, first}, offset: offset + termBlockHeaderSize}
}

// termIndex is the directory of the search index. A search scans the positions that it lacks.
type termIndex struct {
	// searchSignal is sent by each search that could use the index.
	searchSignal signal
	// searchCount is the number of those that are running.
	searchCount atomic.Int32

	mutex sync.Mutex
	// blocks is indexed by a segment's first position. The elements are immutable.
	blocks map[inbox.Position][]termBlock
}

// listBlocks returns the blocks of a prefix of listed. The first call reads their headers.
func (index *termIndex) listBlocks(log *diskLog, listed segment) []termBlock {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	blocks, isLoaded := index.blocks[listed.First]
	if isLoaded {
		return blocks
	}
	files, path := diskio.OpenFileCache{FileSystem: log.options.files}, log.getPath(listed.getName(termsSuffix))
	defer files.CloseFiles()
	for {
		var header [termBlockHeaderSize]byte
		block := startTermBlock(listed, blocks)
		err := diskio.ReadRange(&files, path, block.offset-termBlockHeaderSize, header[:])
		block.End += inbox.Position(byteOrder.Uint16(header[:]))
		block.pageCount, block.seed = int(byteOrder.Uint16(header[2:])), byteOrder.Uint32(header[4:])
		if _, isValid := diskformat.VerifyChecksum(header[:], block.getHeaderSeed(listed)); err != nil || !isValid ||
			block.End == block.First || block.End > min(listed.getEnd(), block.First+postings.MaxDocumentCount) {
			index.blocks[listed.First] = blocks
			return blocks
		}
		blocks = append(blocks, block)
	}
}

// addBlock does nothing if a predecessor of block has been discarded meanwhile.
func (index *termIndex) addBlock(listed segment, block termBlock) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if blocks := index.blocks[listed.First]; startTermBlock(listed, blocks).First == block.First {
		index.blocks[listed.First] = append(blocks, block)
	}
}

// discardBlocks has damaged and its successors rebuilt.
func (index *termIndex) discardBlocks(listed segment, damaged termBlock) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if count := slices.Index(index.blocks[listed.First], damaged); count >= 0 {
		index.blocks[listed.First] = slices.Clip(index.blocks[listed.First][:count])
	}
}

func (log *diskLog) listSegments() []segment {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return slices.Clone(log.root.segments)
}

// candidateFinder applies the search index to one search.
type candidateFinder struct {
	store *Store
	plan  *query.Plan
	// segments is empty without a plan.
	segments []segment
	files    diskio.OpenFileCache
	reader   postings.Reader
	// candidates are those of block.
	block      termBlock
	candidates postings.Set
}

func (store *Store) newCandidateFinder(plan *query.Plan) *candidateFinder {
	finder := &candidateFinder{store: store, plan: plan, files: diskio.OpenFileCache{FileSystem: store.log.options.files}}
	if plan != nil {
		store.terms.searchCount.Add(1)
		store.terms.searchSignal.send()
		finder.segments = store.log.listSegments()
	}
	return finder
}

func (finder *candidateFinder) close() {
	if finder.files.CloseFiles(); finder.plan != nil {
		finder.store.terms.searchCount.Add(-1)
	}
}

// findCandidates returns the next positions to scan before end. None matches from their End on.
// If they are empty, their End is below end. Each call needs a lower end than the previous one.
func (finder *candidateFinder) findCandidates(end inbox.Position) positionRange {
	if end <= finder.block.First || end > finder.block.End {
		index := sort.Search(len(finder.segments), func(index int) bool { return finder.segments[index].First >= end }) - 1
		if index < 0 {
			return positionRange{0, end}
		}
		listed := finder.segments[index]
		blocks := finder.store.terms.listBlocks(finder.store.log, listed)
		index = sort.Search(len(blocks), func(index int) bool { return blocks[index].End >= end })
		if index == len(blocks) {
			return positionRange{startTermBlock(listed, blocks).First, end}
		}
		finder.readBlock(listed, blocks[index])
	}
	first, runEnd := finder.candidates.FindLastRun(int(end - finder.block.First))
	return positionRange{finder.block.First + inbox.Position(first), finder.block.First + inbox.Position(runEnd)}
}

// readBlock makes every position of an unreadable block a candidate.
func (finder *candidateFinder) readBlock(listed segment, block termBlock) {
	count := int(block.End - block.First)
	opened, err := finder.files.OpenFile(finder.store.log.getPath(listed.getName(termsSuffix)), os.O_RDONLY, 0)
	if finder.block = block; err == nil {
		finder.reader.OpenBlock(opened, block.offset, block.seed, block.pageCount)
		finder.candidates = finder.plan.SelectCandidates(&finder.reader, count)
	}
	if err != nil || finder.reader.Err != nil {
		finder.candidates = postings.NewFullSet(count)
		finder.store.terms.discardBlocks(listed, block)
	}
}
