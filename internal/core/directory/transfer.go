package directory

import (
	"errors"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
)

// requestTimeout is how long a request to a peer may be unanswered. One of each kind is outstanding, which bounds the bytes in flight.
const requestTimeout = time.Second

// indexTransfer fetches the index from its end to its start, so that each chunk is verified against a signed hash before it is stored.
type indexTransfer struct {
	target chain.Range
	// missing is the start of target that is not verified yet, and missingHash its hash.
	missing     chain.Range
	missingHash chain.Hash
	// fetched follows missing. earlier is that of an interrupted transfer, which this one skips if it reaches it.
	fetched, earlier fetchedRun
	// sourceIndex selects the peer to ask. It advances unless that peer has answered.
	sourceIndex   int
	nextRequestAt clock.Local
}

func (index *listingIndex) newTransfer(header *chain.Header) *indexTransfer {
	return &indexTransfer{target: getIndexSpan(header), missing: getIndexSpan(header), missingHash: header.IndexHash, earlier: index.fetched}
}

// advanceTo records that the index has the records of target from first on, before which the running hash is firstHash.
func (transfer *indexTransfer) advanceTo(first chain.Position, firstHash chain.Hash) {
	if transfer.fetched.End == 0 {
		// A later target has another last chunk, but the same earlier ones.
		transfer.fetched.End, transfer.fetched.EndHash = first, firstHash
	}
	if earlier := transfer.earlier; !earlier.IsEmpty() && earlier.End == first && earlier.EndHash == firstHash && earlier.First >= transfer.target.First {
		first, firstHash = earlier.First, earlier.FirstHash
	}
	transfer.missing.End, transfer.missingHash, transfer.fetched.First, transfer.fetched.FirstHash = first, firstHash, first, firstHash
}

// hasIndex reports whether the index matches the sequencer's state. Until then the directory only stores entries and votes.
func (g *group) hasIndex() bool { return g.transfer == nil && !g.isRebuilding }

// ReadIndexHash returns the hash of the index over span, or nil unless this is a working directory whose chain has those positions.
func (directory *Directory) ReadIndexHash(span chain.Range) (*chain.Hash, error) {
	g := directory.group
	if g == nil || !g.hasIndex() || span.First != g.sequencer.state.header.IndexStart || span.End > g.sequencer.state.header.Listed.End {
		return nil, nil
	}
	if span.IsEmpty() {
		return &chain.Hash{}, nil
	}
	chunk, err := g.index.readLastChunk(span)
	if err != nil {
		return nil, err
	}
	return new(chunk.computeHash()), nil
}

func (g *group) prepareIndex() error {
	if g.transfer != nil {
		if err := g.advanceTransfer(); err != nil || g.transfer != nil {
			return err
		}
	}
	if g.isRebuilding {
		return g.rebuildIndex()
	}
	return nil
}

func (g *group) advanceTransfer() error {
	transfer := g.transfer
	if g.now.Local < transfer.nextRequestAt || len(g.db.overlay) > 8*indexChunkLength {
		return nil
	}
	isComplete, err := g.index.matchesHash(transfer.missing, transfer.missingHash)
	switch {
	case err != nil:
		return err
	case isComplete:
		if g.transfer = nil; transfer.missing != transfer.target {
			g.index.writeChunk(indexChunk{}, transfer.target)
		}
		return nil
	}
	transfer.nextRequestAt = g.now.Local.Add(heartbeatInterval)
	for range g.peers {
		transfer.sourceIndex++
		if g.Send(g.peers[transfer.sourceIndex%len(g.peers)], g.encodeMessage(kindIndexRequest, transfer.missing)) {
			transfer.nextRequestAt = g.now.Local.Add(requestTimeout)
			break
		}
	}
	return nil
}

// indexRequest is a peer's latest request. span is empty once that is answered.
type indexRequest struct {
	span chain.Range
	// budget pays for the answers, and chunkBudget for the chunks that the peer sends.
	budget, chunkBudget workBudget
}

func (directory *Directory) handleIndexRequest(peerIndex int, encoded []byte) {
	var span chain.Range
	if codec.Decode(encoded, &span) {
		directory.indexRequests[peerIndex].span = span
	}
}

func (directory *Directory) hasIndexRequest() bool {
	return slices.ContainsFunc(directory.indexRequests, func(request indexRequest) bool { return !request.span.IsEmpty() })
}

func (directory *Directory) answerIndexRequests() {
	for peerIndex := range directory.indexRequests {
		request := &directory.indexRequests[peerIndex]
		if !directory.index.coversSpan(request.span) {
			request.span = chain.Range{}
		}
		if request.span.IsEmpty() || request.budget.isInDebt(directory.now.Local) {
			continue
		}
		chunk, err := directory.index.readLastChunk(request.span)
		if request.budget.chargeCost(directory.now.Local, indexChunkCost, 0); errors.Is(err, ErrReadPending) {
			continue
		}
		if request.span = (chain.Range{}); err == nil {
			directory.Send(directory.peers[peerIndex], codec.AppendList(directory.encodeMessage(kindIndexChunk, chunk.previousHash), chunk.records))
		}
	}
}

func (g *group) handleIndexChunk(encoded []byte) {
	transfer := g.transfer
	if transfer == nil || transfer.missing.IsEmpty() {
		return
	}
	chunk := indexChunk{first: getLastChunkStart(transfer.missing)}
	reader := codec.NewReader(encoded, &chunk.previousHash)
	chunk.records = codec.ReadList[indexRecord](reader)
	if reader.Finish() != nil || chunk.getEnd() != transfer.missing.End || chunk.computeHash() != transfer.missingHash {
		return
	}
	transfer.advanceTo(chunk.first, chunk.previousHash)
	g.index.writeFetchedChunk(chunk, g.index.stored.Intersect(chain.Range{End: chunk.first}), transfer.fetched)
	transfer.nextRequestAt = g.now.Local
	transfer.sourceIndex += len(g.peers) - 1
}

// rebuildIndex implements chain.IndexFromFloor, one chunk per call.
func (g *group) rebuildIndex() error {
	header := &g.sequencer.state.header
	span := getIndexSpan(header)
	if g.index.coversSpan(span) {
		chunk, err := g.index.readLastChunk(span)
		header.IndexHash, g.isRebuilding = chunk.computeHash(), err != nil
		return err
	}
	if head := g.Inbox.Chain.Head(); head.Epoch == g.epoch.ID() {
		// The floor may have passed those checkpoints, but a quorum has the index by now.
		g.transfer = g.index.newTransfer(head)
		return nil
	}
	chunk := indexChunk{first: g.index.stored.End}
	for chunk.getEnd() < span.End && len(chunk.records) < indexChunkLength && g.db.isSynced() {
		checkpoint, _ := g.Inbox.Chain.LoadCheckpoint(chunk.getEnd())
		if checkpoint == nil || !g.Inbox.Chain.IsVerified(chunk.getEnd()) {
			break
		}
		chunk.addListings(checkpoint.Listings[chunk.getEnd()-checkpoint.Listed.First:])
	}
	if len(chunk.records) == 0 {
		return nil
	}
	previous, err := g.index.readLastChunk(g.index.stored)
	if err == nil {
		chunk.previousHash = previous.computeHash()
		g.index.writeChunk(chunk, chain.Range{First: span.First, End: chunk.getEnd()})
	}
	return err
}
