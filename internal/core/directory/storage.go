package directory

import (
	"crypto/ed25519"
	"errors"
	"iter"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// ErrReadPending says that a read of the Storage continues in the background, and a later call gets its result.
var ErrReadPending = errors.New("the read of the directory's database is in progress")

// Storage is a directory's database, which the driver implements: a small key-value store for raft, and the index.
// The signing key is created and lost together with the data, so an erased disk has no identity. No method waits for
// the disk. Neither side modifies an argument or a result after the call.
type Storage interface {
	// GetKey returns the signing key, or nil while this node has no database. No other method is called until then.
	GetKey() ed25519.PrivateKey
	// Write and WriteIndex start an atomic write, after all earlier ones. A failed write is repeated until it succeeds.
	Write(batch []Change)
	WriteIndex(write IndexWrite)
	// CountSynced returns how many of this process's writes are durable. Reads see all of those, and may see later ones.
	CountSynced() uint64
	// ListValues returns all keys with their values, in ascending order.
	ListValues() []Change
	// GetIndexExtent returns the Extent of the last IndexWrite.
	GetIndexExtent() IndexExtent
	// FindPositions returns the positions whose records have key, in any order.
	FindPositions(key IndexKey) ([]chain.Position, error)
	// ReadIndex returns the records of a span within one chunk. An absent record is zero.
	ReadIndex(span chain.Range) (IndexChunk, error)
}

// Change sets the value of Key, or deletes the key if Value is nil.
type Change struct{ Key, Value []byte }

// IndexWrite replaces records of the index.
type IndexWrite struct {
	Chunks []IndexChunk
	Extent IndexExtent
	// The records before ExpiredEnd may be deleted.
	ExpiredEnd chain.Position
}

// IndexChunk is a run of records between two multiples of chain.IndexChunkLength.
type IndexChunk struct {
	First chain.Position
	// PreviousHash is the running hash before First. A Storage keeps it if First is such a multiple, and otherwise returns zero.
	PreviousHash chain.Hash
	Records      []chain.IndexRecord
}

// GetSpan returns the positions of Records.
func (chunk *IndexChunk) GetSpan() chain.Range {
	return chain.Range{First: chunk.First, End: chunk.First + chain.Position(len(chunk.Records))}
}

// ComputeHash returns the running hash after the chunk.
func (chunk *IndexChunk) ComputeHash() chain.Hash {
	hash := chunk.PreviousHash
	for offset := range chunk.Records {
		hash = chunk.Records[offset].ExtendHash(hash)
	}
	return hash
}

// CopyFrom takes all that a write of source replaces.
func (chunk *IndexChunk) CopyFrom(source *IndexChunk) {
	if shared := chunk.GetSpan().Intersect(source.GetSpan()); !shared.IsEmpty() {
		copy(chunk.Records[shared.First-chunk.First:], source.Records[shared.First-source.First:])
		if source.First == chunk.First && chunk.First%chain.IndexChunkLength == 0 {
			chunk.PreviousHash = source.PreviousHash
		}
	}
}

// ListKeys returns the keys of all records that are not absent, with their positions.
func (chunk *IndexChunk) ListKeys() iter.Seq2[IndexKey, chain.Position] {
	return func(yield func(IndexKey, chain.Position) bool) {
		for offset := range chunk.Records {
			record, position := &chunk.Records[offset], chunk.First+chain.Position(offset)
			if record.ID != (message.ID{}) && !yield(IndexKey{ID: record.ID}, position) ||
				record.PredecessorDistance > 0 && !yield(IndexKey{Predecessor: position - record.PredecessorDistance}, position) {
				return
			}
		}
	}
}

// IndexKey selects the record with ID or, if that is zero, the successor of the position Predecessor.
type IndexKey struct {
	ID          message.ID
	Predecessor chain.Position
}

// MatchesRecord reports whether key selects the record at position.
func (key IndexKey) MatchesRecord(position chain.Position, record chain.IndexRecord) bool {
	if key.ID != (message.ID{}) {
		return record.ID == key.ID
	}
	return record.PredecessorDistance > 0 && position-record.PredecessorDistance == key.Predecessor
}

// IndexExtent says which records of the index are valid. Others may be left from void listings.
type IndexExtent struct {
	// Stored has the positions whose records and hashes form one chain.
	Stored chain.Range
	// Fetched is zero unless a transfer was the last to write.
	Fetched FetchedRun
}

// FetchedRun is a run of whole chunks above IndexExtent.Stored that a transfer has stored, with the running hashes at its two ends.
type FetchedRun struct {
	chain.Range
	FirstHash, EndHash chain.Hash
}
