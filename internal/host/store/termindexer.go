package store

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
	"treecast/internal/host/postings"
	"treecast/internal/host/query"
	"treecast/internal/host/wait"
)

const (
	// defaultMinIndexedSize is a log that one search request can scan. A smaller one gets no search index.
	defaultMinIndexedSize = 16 << 20
	// indexedBatchCount bounds the records in memory, and the time for which the relay on the same processor waits.
	indexedBatchCount = 16
	// searchPriorityDelay follows each batch while a search runs, which leaves that about 90% of the processor.
	searchPriorityDelay = 10 * time.Millisecond
	// indexRetryInterval keeps searches from filling a disk again and again.
	indexRetryInterval = time.Hour
)

// TextLister returns each text by which a search can match payload, or none if that also depends on other messages.
type TextLister func(payload []byte) [][]byte

// StartSearchIndex announces searches, so that the index can be complete before the first one.
func (store *Store) StartSearchIndex() { store.terms.searchSignal.send() }

// MaintainSearchIndex waits for StartSearchIndex or the first search, unless there is an index, and then indexes the whole log and its growth.
// So the files depend on no query. It must return, at the end of ctx, before Close.
func (store *Store) MaintainSearchIndex(ctx context.Context, listTexts TextLister) {
	log := store.log
	if slices.ContainsFunc(log.listSegments(), func(listed segment) bool { return len(store.terms.listBlocks(log, listed)) > 0 }) {
		store.terms.searchSignal.send()
	}
	select {
	case <-store.terms.searchSignal:
	case <-ctx.Done():
		return
	}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = retryInterval
		// The next call repeats any other failed step. Searches scan meanwhile.
		if err := store.extendSearchIndex(ctx, listTexts); diskio.IsDiskFull(err) || diskio.IsDiskFull(store.Err()) {
			log.options.Logger.Warn("deleting the search index, because the disk is full", "error", store.deleteSearchIndex())
			delay = indexRetryInterval
		}
	}
}

func (store *Store) deleteSearchIndex() (err error) {
	store.terms.mutex.Lock()
	defer store.terms.mutex.Unlock()
	clear(store.terms.blocks)
	for _, listed := range store.log.listSegments() {
		err = errors.Join(err, diskio.RemoveIfExists(store.log.files, store.log.getPath(listed.getName(termsSuffix))))
	}
	return err
}

// extendSearchIndex indexes the newest segment first. It leaves less than a block at the end of the log.
func (store *Store) extendSearchIndex(ctx context.Context, listTexts TextLister) error {
	log := store.log
	segments, start, logSize := log.listSegments(), log.Start(), int64(0)
	store.terms.mutex.Lock()
	maps.DeleteFunc(store.terms.blocks, func(first inbox.Position, _ []termBlock) bool { return first < start })
	store.terms.mutex.Unlock()
	for _, listed := range segments {
		logSize += listed.Size
	}
	if logSize < log.options.minIndexedSize {
		return nil
	}
	var indexer *termIndexer // Its memory is released between the calls.
	minCount := inbox.Position(postings.MaxDocumentCount)
	for _, listed := range slices.Backward(segments) {
		for {
			block := startTermBlock(listed, store.terms.listBlocks(log, listed))
			if block.First+minCount > listed.getEnd() {
				break
			}
			if indexer == nil {
				indexer = &termIndexer{log: log, terms: &store.terms, listTexts: listTexts}
			}
			if err := errors.Join(indexer.writeBlock(listed, &block), ctx.Err()); err != nil {
				return err
			}
			store.terms.addBlock(listed, block)
		}
		minCount = 1
	}
	return nil
}

type termIndexer struct {
	log       *diskLog
	terms     *termIndex
	listTexts TextLister
	batch     recordBatch
	extractor query.KeyExtractor
	keys      []postings.Key
	builder   postings.Builder
}

// writeBlock completes and stores an empty block. It needs no sync, because a reader detects a torn block.
func (indexer *termIndexer) writeBlock(listed segment, block *termBlock) error {
	log, path := indexer.log, indexer.log.getPath(listed.getName(termsSuffix))
	block.End, block.seed = indexer.addRecords(block.First, listed.getEnd()), rand.Uint32()
	var encoded []byte
	encoded, block.pageCount = indexer.builder.EncodeBlock(block.seed)
	opened, err := log.options.files.OpenFile(path, os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	if _, err = opened.WriteAt(encoded, block.offset); err == nil {
		_, err = opened.WriteAt(block.encodeHeader(listed), block.offset-termBlockHeaderSize)
	}
	if err = errors.Join(err, opened.Close()); listed.First < log.Start() {
		return errors.Join(errRemoved, diskio.RemoveIfExists(log.files, path))
	}
	return err
}

// addRecords fills the builder with positions from first on, and returns their end, which is at most limit.
func (indexer *termIndexer) addRecords(first, limit inbox.Position) (end inbox.Position) {
	builder, batch := &indexer.builder, &indexer.batch
	defer batch.files.CloseFiles()
	builder.Reset()
	for end = first; end < limit && !builder.IsFull(); end = first + inbox.Position(builder.DocumentCount) {
		if runtime.Gosched(); indexer.terms.searchCount.Load() > 0 {
			time.Sleep(searchPriorityDelay)
		}
		if !indexer.log.readRecordBatch(end, int(min(limit-end, indexedBatchCount)), batch) && !indexer.log.readRecordBatch(end, 1, batch) {
			builder.AddDocument([]postings.Key{query.UnindexedKey}) // It is a gap, or unreadable at present.
			continue
		}
		for _, encoded := range batch.records {
			if !builder.IsFull() {
				indexer.addMessage(getRecordTag(encoded), getRecordPayload(encoded))
			}
		}
	}
	return end
}

func (indexer *termIndexer) addMessage(tag message.Tag, payload []byte) {
	texts := indexer.listTexts(payload)
	if indexer.keys = append(indexer.keys[:0], query.GetTagKey(tag[:])); len(texts) == 0 {
		indexer.keys[0] = query.UnindexedKey
	}
	for _, text := range texts {
		indexer.keys = indexer.extractor.AppendKeys(indexer.keys, text)
	}
	indexer.builder.AddDocument(indexer.keys)
}
