package directory

import (
	"errors"
	"fmt"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

// indexChunkLength is the distance between the positions whose running hash is stored, and so the unit of a transfer.
const indexChunkLength = 4096

var errDamaged = errors.New("the directory's database is damaged")

// indexRecord is what chain.ExtendIndexHash covers of one listing.
type indexRecord struct {
	ID                  message.ID
	PredecessorDistance chain.Position
}

// indexChunk is a run of records, with the running hash before the first.
type indexChunk struct {
	first        chain.Position
	previousHash chain.Hash
	records      []indexRecord
}

func (chunk *indexChunk) addListings(listings []chain.Listing) {
	for _, listing := range listings {
		chunk.records = append(chunk.records, indexRecord{listing.ID, listing.PredecessorDistance})
	}
}

func (chunk *indexChunk) getEnd() chain.Position {
	return chunk.first + chain.Position(len(chunk.records))
}

func (chunk *indexChunk) computeHash() chain.Hash {
	hash := chunk.previousHash
	for _, record := range chunk.records {
		hash = chain.ExtendIndexHash(hash, record.ID, record.PredecessorDistance)
	}
	return hash
}

// getIndexSpan returns the positions that header.IndexHash covers.
func getIndexSpan(header *chain.Header) chain.Range {
	return chain.Range{First: header.IndexStart, End: header.Listed.End}
}

// getLastChunkStart returns the first position of the last chunk of span.
func getLastChunkStart(span chain.Range) chain.Position {
	return max(span.First, (max(span.End, 1)-1)/indexChunkLength*indexChunkLength)
}

// listingIndex is the permanent index of all listings. Nothing is deleted from it: a lookup names the span
// that counts, and checks its result against the record at that position. So void and replayed listings are harmless.
type listingIndex struct {
	db *database
	// stored has the positions whose records and hashes form one chain.
	stored chain.Range
	// fetched lies above stored, and is zero unless a transfer was the last to write.
	fetched fetchedRun
}

// fetchedRun is a run of whole chunks that a transfer has stored, with the running hashes at its two ends.
type fetchedRun struct {
	chain.Range
	FirstHash, EndHash chain.Hash
}

func (index *listingIndex) restoreRanges(value []byte) {
	if reader := codec.NewReader(value, &index.stored); reader.HasMore() {
		reader.ReadValues(&index.fetched)
	}
}

func getIDKey(id message.ID) []byte { return append([]byte{prefixID}, id[:]...) }

func (index *listingIndex) readRecord(position chain.Position) (indexRecord, error) {
	value, err := index.db.readValue(getNumberKey(prefixPosition, position))
	if err != nil {
		return indexRecord{}, err
	}
	return decodeRecord(position, value)
}

func decodeRecord(position chain.Position, value []byte) (record indexRecord, err error) {
	if !codec.Decode(value, record.ID[:], (*uint64)(&record.PredecessorDistance)) {
		err = fmt.Errorf("%w: the index lacks position %d", errDamaged, position)
	}
	return record, err
}

// followKey returns the position under key and its record, or a zero record if that position is not in span.
func (index *listingIndex) followKey(key []byte, span chain.Range) (position chain.Position, record indexRecord, err error) {
	value, err := index.db.readValue(key)
	if value != nil && codec.Decode(value, (*uint64)(&position)) && span.Contains(position) {
		record, err = index.readRecord(position)
	}
	return position, record, err
}

func (index *listingIndex) findPosition(id message.ID, span chain.Range) (position chain.Position, isListed bool, err error) {
	position, record, err := index.followKey(getIDKey(id), span)
	return position, record.ID == id, err
}

func (index *listingIndex) hasSuccessor(predecessor chain.Position, span chain.Range) (bool, error) {
	position, record, err := index.followKey(getNumberKey(prefixSuccessor, predecessor), span)
	return record.PredecessorDistance > 0 && position-record.PredecessorDistance == predecessor, err
}

// writeChunk stores chunk and the new value of index.stored atomically.
func (index *listingIndex) writeChunk(chunk indexChunk, stored chain.Range) {
	index.writeFetchedChunk(chunk, stored, fetchedRun{})
}

// writeFetchedChunk also sets index.fetched.
func (index *listingIndex) writeFetchedChunk(chunk indexChunk, stored chain.Range, fetched fetchedRun) {
	ranges := codec.Append(nil, stored)
	if !fetched.IsEmpty() {
		ranges = codec.Append(ranges, &fetched)
	}
	batch := append(make([]Change, 0, 2*len(chunk.records)+2), Change{[]byte{prefixIndexRange}, ranges})
	hash := chunk.previousHash
	for offset, record := range chunk.records {
		position := chunk.first + chain.Position(offset)
		key := getNumberKey(prefixPosition, position)
		batch = append(batch, Change{key, codec.Append(nil, record.ID[:], uint64(record.PredecessorDistance))}, Change{getIDKey(record.ID), key[1:]})
		if record.PredecessorDistance > 0 {
			batch = append(batch, Change{getNumberKey(prefixSuccessor, position-record.PredecessorDistance), key[1:]})
		}
		if hash = chain.ExtendIndexHash(hash, record.ID, record.PredecessorDistance); (position+1)%indexChunkLength == 0 {
			batch = append(batch, Change{getNumberKey(prefixIndexHash, position+1), codec.Append(nil, hash)})
		}
	}
	index.stored, index.fetched = stored, fetched
	index.db.writeBatch(batch)
}

func (index *listingIndex) coversSpan(span chain.Range) bool {
	return span.IsEmpty() || span.First == index.stored.First && span.End <= index.stored.End
}

// readLastChunk returns the last chunk of a span that the index covers.
func (index *listingIndex) readLastChunk(span chain.Range) (indexChunk, error) {
	chunk := indexChunk{first: getLastChunkStart(span)}
	if chunk.first > span.First {
		value, err := index.db.readValue(getNumberKey(prefixIndexHash, chunk.first))
		if err != nil {
			return chunk, err
		}
		copy(chunk.previousHash[:], value)
	}
	values, err := index.db.readNumbered(prefixPosition, uint64(chunk.first), int(span.End-chunk.first))
	for _, value := range values {
		record, err := decodeRecord(chunk.getEnd(), value)
		if err != nil {
			return chunk, err
		}
		chunk.records = append(chunk.records, record)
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
	return err == nil && chunk.computeHash() == expected, err
}
