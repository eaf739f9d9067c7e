package directory

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

const (
	// maxIndexCredit lets the answers reach their rate, although Tick comes late.
	maxIndexCredit = 50 * time.Millisecond
	// The answers to all peers take indexUplinkShare of the configured uplink, but each peer gets one per maxChunkCost.
	indexUplinkShare = 0.75
	maxChunkCost     = requestTimeout / 4
)

// indexPeer is the state of the exchange of the index with one peer.
type indexPeer struct {
	// requests are the peer's unanswered ones, oldest first. Each is one chunk.
	requests []chain.Range
	// budget pays for the answers, and chunkBudget for the chunks that the peer sends.
	budget, chunkBudget workBudget
}

func (peer *indexPeer) handleRequest(encoded []byte) {
	var span chain.Range
	if codec.Decode(encoded, &span) && !span.IsEmpty() && len(peer.requests) < maxRequestCount {
		peer.requests = append(peer.requests, getLastChunk(span))
	}
}

func (directory *Directory) hasIndexRequest() bool {
	return slices.ContainsFunc(directory.indexPeers, func(peer indexPeer) bool { return len(peer.requests) > 0 })
}

func (directory *Directory) getChunkCost(size int) time.Duration {
	sharedSize := 0
	for _, peer := range directory.indexPeers {
		sharedSize += size * min(len(peer.requests), 1)
	}
	seconds := min(float64(8*sharedSize)/(indexUplinkShare*1e6*directory.UploadMbitPerSecond), maxChunkCost.Seconds())
	return max(messageCost+getSizeCost(size), time.Duration(seconds*float64(time.Second)))
}

func (directory *Directory) answerIndexRequests() {
	for peerIndex := range directory.indexPeers {
		peer := &directory.indexPeers[peerIndex]
		peer.requests = slices.DeleteFunc(peer.requests, func(span chain.Range) bool { return !directory.index.coversSpan(span) })
		for len(peer.requests) > 0 && !peer.budget.isInDebt(directory.now.Local) {
			chunk, err := directory.index.readLastChunk(peer.requests[0])
			if errors.Is(err, ErrReadPending) {
				break
			}
			encoded := appendChunk(directory.encodeMessage(kindIndexChunk), chunk)
			peer.budget.chargeCost(directory.now.Local, directory.getChunkCost(len(encoded)), maxIndexCredit)
			if peer.requests = peer.requests[1:]; err == nil {
				directory.Send(directory.peers[peerIndex], encoded)
			}
		}
	}
}

// appendChunk encodes each record as its ID, its distance and the XOR of its hour with the previous one: 34 bytes for most.
func appendChunk(encoded []byte, chunk IndexChunk) []byte {
	encoded = codec.Append(slices.Grow(encoded, 36*len(chunk.Records)), uint64(chunk.First), chunk.PreviousHash[:])
	var previousHour message.Hour
	for _, record := range chunk.Records {
		encoded = binary.AppendUvarint(append(encoded, record.ID[:]...), uint64(record.PredecessorDistance))
		encoded, previousHour = binary.AppendUvarint(encoded, uint64(record.CheckpointHour^previousHour)), record.CheckpointHour
	}
	return encoded
}

// parseChunk is the inverse of appendChunk. Only its hash shows whether the result is true.
func parseChunk(encoded []byte) (chunk IndexChunk, isValid bool) {
	reader := codec.NewReader(encoded, (*uint64)(&chunk.First), chunk.PreviousHash[:])
	var record chain.IndexRecord
	encoded, isValid = reader.Remaining, reader.Err == nil
	readNumber := func() uint64 {
		number, size := binary.Uvarint(encoded)
		encoded, isValid = encoded[max(size, 0):], isValid && size > 0
		return number
	}
	chunk.Records = make([]chain.IndexRecord, 0, min(len(encoded)/len(record.ID), chain.IndexChunkLength))
	for isValid && len(encoded) > 0 && len(chunk.Records) < chain.IndexChunkLength {
		encoded = encoded[copy(record.ID[:], encoded):]
		record.PredecessorDistance = chain.Position(readNumber())
		record.CheckpointHour ^= message.Hour(readNumber())
		chunk.Records = append(chunk.Records, record)
	}
	return chunk, isValid && len(encoded) == 0
}
