package searchindex

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/postings"
	"treecast/internal/host/query"
	"treecast/internal/host/wait"
)

const (
	// defaultMinLogSize is a log that one search request can scan. A smaller one gets no search index.
	defaultMinLogSize = 16 << 20
	// indexedBatchCount bounds the records in memory, and the time for which the relay on the same processor waits.
	indexedBatchCount = 16
	// searchPriorityDelay follows each batch while a search runs, which leaves that about 90% of the processor.
	searchPriorityDelay = 10 * time.Millisecond
	// pollInterval is the time between two extensions of the index.
	pollInterval = time.Second
	// indexRetryInterval keeps searches from filling a disk again and again.
	indexRetryInterval = time.Hour
)

// TextLister returns each text by which a search can match payload, or none if that also depends on other messages.
type TextLister func(payload []byte) [][]byte

// StartSearchIndex announces searches, so that the index can be complete before the first one.
func (index *Index) StartSearchIndex() {
	select {
	case index.searchSignal <- struct{}{}:
	default:
	}
}

// MaintainSearchIndex waits for StartSearchIndex or the first search, unless there is an index, and then indexes the whole log and its growth.
// So the files depend on no query. It must return, at the end of ctx, before the log's Close.
func (index *Index) MaintainSearchIndex(ctx context.Context, listTexts TextLister) {
	log := index.log
	if slices.ContainsFunc(log.ListSegments(), func(listed inboxlog.Segment) bool { return len(index.listBlocks(listed)) > 0 }) {
		index.StartSearchIndex()
	}
	select {
	case <-index.searchSignal:
	case <-ctx.Done():
		return
	}
	for delay := time.Duration(0); wait.SleepAligned(ctx, delay) == nil; {
		delay = pollInterval
		// The next call repeats any other failed step. Searches scan meanwhile.
		if err := index.extendSearchIndex(ctx, listTexts); diskio.IsDiskFull(err) || diskio.IsDiskFull(log.Err()) {
			index.logger.Warn("deleting the search index, because the disk is full", "error", index.deleteSearchIndex())
			delay = indexRetryInterval
		}
	}
}

func (index *Index) deleteSearchIndex() (err error) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	clear(index.blocks)
	for _, listed := range index.log.ListSegments() {
		err = errors.Join(err, diskio.RemoveIfExists(index.files, listed.TermsPath))
	}
	return err
}

// extendSearchIndex indexes the newest segment first. It leaves less than a block at the end of the log.
func (index *Index) extendSearchIndex(ctx context.Context, listTexts TextLister) error {
	log := index.log
	segments, start, logSize := log.ListSegments(), log.GetStartPosition(), int64(0)
	index.mutex.Lock()
	maps.DeleteFunc(index.blocks, func(first inbox.Position, _ []termBlock) bool { return first < start })
	index.mutex.Unlock()
	for _, listed := range segments {
		logSize += listed.Size
	}
	if logSize < index.minLogSize {
		return nil
	}
	var indexer *termIndexer // Its memory is released between the calls.
	minCount := inbox.Position(postings.MaxDocumentCount)
	for _, listed := range slices.Backward(segments) {
		for {
			block := startTermBlock(listed, index.listBlocks(listed))
			if block.First+minCount > listed.End {
				break
			}
			if indexer == nil {
				indexer = &termIndexer{terms: index, listTexts: listTexts}
			}
			if err := errors.Join(indexer.writeBlock(listed, &block), ctx.Err()); err != nil {
				return err
			}
			index.addBlock(listed, block)
		}
		minCount = 1
	}
	return nil
}

type termIndexer struct {
	terms     *Index
	listTexts TextLister
	reader    inboxlog.PayloadReader
	extractor query.KeyExtractor
	keys      []postings.Key
	builder   postings.Builder
}

// writeBlock completes and stores an empty block. It needs no sync, because a reader detects a torn block.
func (indexer *termIndexer) writeBlock(listed inboxlog.Segment, block *termBlock) error {
	log, files, path := indexer.terms.log, indexer.terms.files, listed.TermsPath
	block.End, block.seed = indexer.addRecords(block.First, listed.End), rand.Uint32()
	var encoded []byte
	encoded, block.pageCount = indexer.builder.EncodeBlock(block.seed)
	opened, err := files.OpenFile(path, os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	if _, err = opened.WriteAt(encoded, block.offset); err == nil {
		_, err = opened.WriteAt(block.encodeHeader(listed), block.offset-termBlockHeaderSize)
	}
	if err = errors.Join(err, opened.Close()); listed.First < log.GetStartPosition() {
		return errors.Join(errors.New("retention has removed the segment"), diskio.RemoveIfExists(files, path))
	}
	return err
}

// addRecords fills the builder with positions from first on, and returns their end, which is at most limit.
func (indexer *termIndexer) addRecords(first, limit inbox.Position) (end inbox.Position) {
	builder, reader, log := &indexer.builder, &indexer.reader, indexer.terms.log
	defer reader.CloseFiles()
	builder.Reset()
	for end = first; end < limit && !builder.IsFull(); end = first + inbox.Position(builder.DocumentCount) {
		if runtime.Gosched(); indexer.terms.searchCount.Load() > 0 {
			time.Sleep(searchPriorityDelay)
		}
		if !reader.VisitPayloads(log, end, int(min(limit-end, indexedBatchCount)), indexer.addMessage) && !reader.VisitPayloads(log, end, 1, indexer.addMessage) {
			builder.AddDocument([]postings.Key{query.UnindexedKey}) // It is a gap, or unreadable at present.
		}
	}
	return end
}

func (indexer *termIndexer) addMessage(tag message.Tag, payload []byte) {
	if indexer.builder.IsFull() {
		return
	}
	texts := indexer.listTexts(payload)
	if indexer.keys = append(indexer.keys[:0], query.GetTagKey(tag[:])); len(texts) == 0 {
		indexer.keys[0] = query.UnindexedKey
	}
	for _, text := range texts {
		indexer.keys = indexer.extractor.AppendKeys(indexer.keys, text)
	}
	indexer.builder.AddDocument(indexer.keys)
}
