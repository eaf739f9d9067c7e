package directorydb

import (
	"crypto/sha256"
	"slices"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

const (
	// defaultSegmentLength positions form a segment. An entry of its hash table has offsetBitCount bits for the position, and the rest for a fingerprint.
	offsetBitCount       = 20
	defaultSegmentLength = 1 << offsetBitCount
	// Each bucket of the table has a Bloom filter of one cache line, in which a key sets filterBitCount bits.
	filterSize, filterBitCount = 64, 5
	// A record is an ID, a 3-byte hour and a 5-byte distance.
	recordSize, distanceBitCount = 40, 40
)

// getBucketCount gives the filters 12 bits per position.
func getBucketCount(span chain.Range) int { return int(span.Count() * 12 / (8 * filterSize)) }

func appendRecords(encoded []byte, records []chain.IndexRecord) []byte {
	encoded = slices.Grow(encoded, len(records)*recordSize)
	for offset := range records {
		record := &records[offset]
		encoded = byteOrder.AppendUint64(append(encoded, record.ID[:]...), uint64(record.CheckpointHour)<<distanceBitCount|uint64(record.PredecessorDistance))
	}
	return encoded
}

// decodeRecords appends the whole records of encoded to records.
func decodeRecords(records []chain.IndexRecord, encoded []byte) []chain.IndexRecord {
	for records = slices.Grow(records, len(encoded)/recordSize); len(encoded) >= recordSize; encoded = encoded[recordSize:] {
		numbers := byteOrder.Uint64(encoded[len(message.ID{}):])
		records = append(records, chain.IndexRecord{
			ID: message.ID(encoded), PredecessorDistance: chain.Position(numbers % (1 << distanceBitCount)), CheckpointHour: message.Hour(numbers >> distanceBitCount),
		})
	}
	return records
}

// hashSalt is secret, so that nobody can choose IDs which share a bucket.
type hashSalt [16]byte

// keyHash locates a key in the table and the filters of every segment.
type keyHash struct {
	bucketBits, fingerprint uint32
	filterBits              uint64
}

// hashKey omits the end of the ID, so that the input is one block of SHA-256.
func (salt *hashSalt) hashKey(key directory.IndexKey) keyHash {
	digest := sha256.Sum256(byteOrder.AppendUint64(append(append(make([]byte, 0, 48), salt[:]...), key.ID[:24]...), uint64(key.Predecessor)))
	return keyHash{byteOrder.Uint32(digest[:]), byteOrder.Uint32(digest[4:]) >> offsetBitCount, byteOrder.Uint64(digest[8:])}
}

// filterArray has the filters of all buckets of a segment.
type filterArray []byte

func (filters filterArray) getBucket(hash keyHash) int {
	return int(uint64(hash.bucketBits) * uint64(len(filters)/filterSize) >> 32)
}

func (filters filterArray) locateBit(hash keyHash, bitNumber int) (offset int, mask byte) {
	bit := int(hash.filterBits >> (9 * bitNumber) % (8 * filterSize))
	return filters.getBucket(hash)*filterSize + bit/8, 1 << (bit % 8)
}

func (filters filterArray) addHash(hash keyHash) {
	for bitNumber := range filterBitCount {
		offset, mask := filters.locateBit(hash, bitNumber)
		filters[offset] |= mask
	}
}

func (filters filterArray) mayContain(hash keyHash) bool {
	for bitNumber := range filterBitCount {
		if offset, mask := filters.locateBit(hash, bitNumber); filters[offset]&mask == 0 {
			return false
		}
	}
	return true
}

// segment has the records of one span of positions, and a hash table of their keys. The table can also name records that were replaced.
type segment interface {
	getSpan() chain.Range
	// readBucket returns the entries of the bucket of hash, or none if that lacks hash.
	readBucket(hash keyHash) ([]uint32, error)
	// readChunk is directory.Storage.ReadIndex.
	readChunk(span chain.Range) (directory.IndexChunk, error)
}

// findPositions appends the positions of searched whose records have key.
func findPositions(positions []chain.Position, searched segment, key directory.IndexKey, hash keyHash) ([]chain.Position, error) {
	entries, err := searched.readBucket(hash)
	for _, entry := range entries {
		if entry>>offsetBitCount != hash.fingerprint {
			continue
		}
		position := searched.getSpan().First + chain.Position(entry%(1<<offsetBitCount))
		chunk, err := searched.readChunk(chain.Range{First: position, End: position + 1})
		if err != nil {
			return nil, err
		}
		if key.MatchesRecord(position, chunk.Records[0]) && !slices.Contains(positions, position) {
			positions = append(positions, position)
		}
	}
	return positions, err
}

func newAbsentChunk(span chain.Range) directory.IndexChunk {
	return directory.IndexChunk{First: span.First, Records: make([]chain.IndexRecord, span.Count())}
}

// openSegment is a segment in memory, which can be written.
type openSegment struct {
	span chain.Range
	// chunks have no Records until they are written.
	chunks  []directory.IndexChunk
	filters filterArray
	buckets [][]uint32
}

func newOpenSegment(span chain.Range) *openSegment {
	count := getBucketCount(span)
	return &openSegment{span, make([]directory.IndexChunk, span.Count()/chain.IndexChunkLength), make(filterArray, count*filterSize), make([][]uint32, count)}
}

func (open *openSegment) getSpan() chain.Range { return open.span }

func (open *openSegment) getChunk(position chain.Position) *directory.IndexChunk {
	return &open.chunks[(position-open.span.First)/chain.IndexChunkLength]
}

func (open *openSegment) readBucket(hash keyHash) ([]uint32, error) {
	return open.buckets[open.filters.getBucket(hash)], nil
}

func (open *openSegment) readChunk(span chain.Range) (directory.IndexChunk, error) {
	chunk := newAbsentChunk(span)
	chunk.CopyFrom(open.getChunk(span.First))
	return chunk, nil
}

func (open *openSegment) writeChunk(salt *hashSalt, written directory.IndexChunk) {
	chunk := open.getChunk(written.First)
	if chunk.Records == nil {
		first := written.First - written.First%chain.IndexChunkLength
		*chunk = newAbsentChunk(chain.Range{First: first, End: first + chain.IndexChunkLength})
	}
	chunk.CopyFrom(&written)
	for key, position := range written.ListKeys() {
		hash := salt.hashKey(key)
		bucket, entry := &open.buckets[open.filters.getBucket(hash)], hash.fingerprint<<offsetBitCount|uint32(position-open.span.First)
		if !open.filters.mayContain(hash) || !slices.Contains(*bucket, entry) {
			*bucket = append(*bucket, entry)
		}
		open.filters.addHash(hash)
	}
}
