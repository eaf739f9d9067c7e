package directory

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

var errDamaged = errors.New("the directory's database is damaged")

// listingIndex maps the listed IDs to their positions. A lookup names the span that counts, so void, replayed and expired records are harmless.
type listingIndex struct {
	db *database
	IndexExtent
}

// getLastChunk returns the part of span after its last multiple of chain.IndexChunkLength.
func getLastChunk(span chain.Range) chain.Range {
	return chain.Range{First: max(span.First, (max(span.End, 1)-1)/chain.IndexChunkLength*chain.IndexChunkLength), End: span.End}
}

func (index *listingIndex) findPosition(id message.ID, span chain.Range) (position chain.Position, isListed bool, err error) {
	return index.db.findPosition(IndexKey{ID: id}, span)
}

func (index *listingIndex) hasSuccessor(predecessor chain.Position, span chain.Range) (bool, error) {
	_, isFound, err := index.db.findPosition(IndexKey{Predecessor: predecessor}, span)
	return isFound, err
}

func (index *listingIndex) coversSpan(span chain.Range) bool {
	return chain.CoversIndex(index.Stored, span)
}

// setStored writes chunks, after which the index has the positions of stored and no others.
func (index *listingIndex) setStored(stored chain.Range, chunks ...IndexChunk) {
	index.IndexExtent = IndexExtent{Stored: stored}
	index.db.writeIndex(IndexWrite{chunks, index.IndexExtent, stored.First})
}

// writeFetched stores the latest chunk of a transfer.
func (index *listingIndex) writeFetched(chunk IndexChunk, fetched FetchedRun) {
	index.IndexExtent = IndexExtent{index.Stored.Intersect(chain.Range{End: chunk.First}), fetched}
	index.db.writeIndex(IndexWrite{Chunks: []IndexChunk{chunk}, Extent: index.IndexExtent})
}

// appendListings stores listings after a covered span, whose hash is previousHash, and returns the hash after them.
func (index *listingIndex) appendListings(span chain.Range, previousHash chain.Hash, listings []chain.Listing, checkpointHour message.Hour) chain.Hash {
	var chunks []IndexChunk
	if !span.IsEmpty() {
		span.First = index.Stored.First
	}
	for len(listings) > 0 {
		chunk := IndexChunk{span.End, previousHash, make([]chain.IndexRecord, min(len(listings), int(chain.IndexChunkLength-span.End%chain.IndexChunkLength)))}
		for offset := range chunk.Records {
			chunk.Records[offset] = chain.IndexRecord{ID: listings[offset].ID, PredecessorDistance: listings[offset].PredecessorDistance, CheckpointHour: checkpointHour}
		}
		chunks, listings, span.End, previousHash = append(chunks, chunk), listings[len(chunk.Records):], chunk.GetSpan().End, chunk.ComputeHash()
	}
	index.setStored(span, chunks...)
	return previousHash
}

// readLastChunk returns the last chunk of a span that the index covers.
func (index *listingIndex) readLastChunk(span chain.Range) (IndexChunk, error) {
	if span.IsEmpty() {
		return IndexChunk{First: span.First}, nil
	}
	chunk, err := index.db.readIndex(getLastChunk(span))
	if offset := slices.Index(chunk.Records, chain.IndexRecord{}); offset >= 0 {
		err = fmt.Errorf("%w: the index lacks position %d", errDamaged, chunk.First+chain.Position(offset))
	}
	return chunk, err
}

// matchesHash reports whether the index has the records of span, and their hash is expected.
func (index *listingIndex) matchesHash(span chain.Range, expected chain.Hash) (bool, error) {
	if span.IsEmpty() || !index.coversSpan(span) {
		return span.IsEmpty(), nil
	}
	chunk, err := index.readLastChunk(span)
	if errors.Is(err, errDamaged) {
		return false, nil
	}
	return err == nil && chunk.ComputeHash() == expected, err
}

// findIndexStart returns the IndexStart that header permits. It is a function of header and of the records that its IndexHash covers.
func (index *listingIndex) findIndexStart(header *chain.Header, minLength chain.Position) (chain.Position, error) {
	const length = chain.IndexChunkLength
	start, limit := header.IndexStart, min(header.Floor, max(header.Listed.First, minLength)-minLength)
	for low, high := start/length+1, limit/length+1; low < high; {
		middle := (low + high) / 2
		last := middle*length + minLength - 1
		chunk, err := index.readLastChunk(chain.Range{First: last, End: last + 1})
		if err != nil {
			return 0, err
		}
		switch hour := chunk.Records[0].CheckpointHour; {
		case hour == 0: // It expires with a later record that has an hour.
			low = middle + 1
		case header.MayExpireIndex(hour):
			start, low = middle*length, middle+1
		default:
			high = middle
		}
	}
	return start, nil
}

// deleteBefore lets the storage delete the records before an earlier IndexStart.
func (index *listingIndex) deleteBefore(start chain.Position) {
	if start > index.Stored.First && start <= index.Stored.End {
		index.setStored(chain.Range{First: start, End: index.Stored.End})
	}
}
