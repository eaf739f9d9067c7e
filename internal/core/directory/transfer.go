package directory

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

const (
	// requestTimeout is how long a request to a peer may be unanswered.
	requestTimeout = time.Second
	// maxRequestCount chunks in flight fill a source's budget at a round trip of 250 ms.
	maxRequestCount = 16
	// pollingAllowance covers the intervals at which both drivers read their sockets.
	pollingAllowance = 100 * time.Millisecond
	// maxSlotCount chunks cover a requestTimeout at 200 Mbit/s, so that one slow source holds up no other.
	maxSlotCount = 192
	// A source that has failed is not asked for sourcePause, unless no other can be.
	sourcePause = 10 * time.Second
	// One event verifies at most maxVerifiedCount chunks, so that cells are not delayed.
	maxVerifiedCount = 4
	// maxUnsyncedRecordCount bounds the fetched records that await the disk.
	maxUnsyncedRecordCount = 64 * chain.IndexChunkLength
)

// indexTransfer fetches the index from all peers at once. It verifies the chunks from the end to the start, so each matches a signed hash before it is stored.
type indexTransfer struct {
	target chain.Range
	// missing is the start of target that is not verified yet, and missingHash its hash.
	missing     chain.Range
	missingHash chain.Hash
	// isCompared: the stored index is known not to match missingHash.
	isCompared bool
	// fetched follows missing. earlier is that of an interrupted transfer, which this one skips if it reaches it.
	fetched, earlier FetchedRun
	// slots are the last chunks of missing, from the last one down.
	slots   []chunkSlot
	sources []*chunkSource
}

type chunkSlot struct {
	span chain.Range
	// source is nil until the chunk is requested, and chunk until source has sent it.
	source *chunkSource
	chunk  *IndexChunk
	// requestCount is that of source after the request.
	requestedAt  clock.Local
	requestCount int
}

type chunkSource struct {
	peer roster.Index
	// requestCount requests are unanswered. window limits that, so that the answers do not queue ahead of raft's messages.
	requestCount, window int
	minResponseTime      time.Duration
	pausedUntil          clock.Local
}

// recordAnswer sets the window that would have given this request a little more than the least response time.
func (source *chunkSource) recordAnswer(now clock.Local, answered *chunkSlot) {
	responseTime := max(now.Sub(answered.requestedAt), 1)
	source.requestCount, source.minResponseTime = source.requestCount-1, min(cmp.Or(source.minResponseTime, responseTime), responseTime)
	target := min(source.minResponseTime*3/2+pollingAllowance, requestTimeout/2)
	source.window = int(min(time.Duration(answered.requestCount)*target/responseTime+1, maxRequestCount))
}

// release makes the slot's chunk due again.
func (slot *chunkSlot) release() {
	if slot.source != nil && slot.chunk == nil {
		slot.source.requestCount--
	}
	*slot = chunkSlot{span: slot.span}
}

// pauseSource follows a timeout or a false chunk, and discards all unverified chunks of source.
func (transfer *indexTransfer) pauseSource(source *chunkSource, now clock.Local) {
	source.window, source.pausedUntil = 1, now.Add(sourcePause)
	for index := range transfer.slots {
		if slot := &transfer.slots[index]; slot.source == source {
			slot.release()
		}
	}
}

func (index *listingIndex) newTransfer(header *chain.Header) *indexTransfer {
	return &indexTransfer{target: header.GetIndexSpan(), missing: header.GetIndexSpan(), missingHash: header.IndexHash, earlier: index.Fetched}
}

// advanceTo records that the index has the records of target from first on, before which the running hash is firstHash.
func (transfer *indexTransfer) advanceTo(first chain.Position, firstHash chain.Hash) {
	if transfer.fetched.End == 0 {
		// A later target has another last chunk, but the same earlier ones.
		transfer.fetched.End, transfer.fetched.EndHash = first, firstHash
	}
	if earlier := transfer.earlier; !earlier.IsEmpty() && earlier.End == first && earlier.EndHash == firstHash {
		first, firstHash = earlier.First, earlier.FirstHash
	}
	transfer.missing.End, transfer.missingHash, transfer.fetched.First, transfer.fetched.FirstHash = first, firstHash, first, firstHash
	for transfer.isCompared = false; len(transfer.slots) > 0 && transfer.slots[0].span.End > first; transfer.slots = transfer.slots[1:] {
		transfer.slots[0].release()
	}
}

// addSlots covers no chunk that an earlier transfer or the stored index may make needless, unless that is the next one.
func (transfer *indexTransfer) addSlots(stored chain.Range) {
	for remaining := transfer.missing; len(transfer.slots) < maxSlotCount; {
		if len(transfer.slots) > 0 {
			remaining.End = transfer.slots[len(transfer.slots)-1].span.First
			if remaining.IsEmpty() || remaining.End == transfer.earlier.End || remaining.End == stored.End/chain.IndexChunkLength*chain.IndexChunkLength {
				return
			}
		}
		transfer.slots = append(transfer.slots, chunkSlot{span: getLastChunk(remaining)})
	}
}

func (transfer *indexTransfer) getSource(peer roster.Index) *chunkSource {
	index := slices.IndexFunc(transfer.sources, func(source *chunkSource) bool { return source.peer == peer })
	if index < 0 {
		index, transfer.sources = len(transfer.sources), append(transfer.sources, &chunkSource{peer: peer, window: 1})
	}
	return transfer.sources[index]
}

// hasIndex reports whether the index matches the sequencer's state. Until then the directory only stores entries and votes.
func (g *group) hasIndex() bool { return g.transfer == nil && !g.isRebuilding }

// ReadIndexHash returns the hash of the index over span, or nil unless this is a working directory whose chain has those positions.
func (directory *Directory) ReadIndexHash(span chain.Range) (*chain.Hash, error) {
	g := directory.group
	if g == nil || !g.hasIndex() || span.First != g.sequencer.state.header.IndexStart || span.End > g.sequencer.state.header.Listed.End {
		return nil, nil
	}
	chunk, err := g.index.readLastChunk(span)
	if err != nil {
		return nil, err
	}
	return new(chunk.ComputeHash()), nil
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
	for verifiedCount := 0; ; verifiedCount++ {
		if !transfer.isCompared {
			isComplete, err := g.index.matchesHash(transfer.missing, transfer.missingHash)
			if err != nil {
				return err
			}
			if isComplete {
				if g.transfer = nil; transfer.missing != transfer.target {
					g.index.setStored(transfer.target)
				}
				return nil
			}
			transfer.isCompared = true
		}
		if verifiedCount == maxVerifiedCount || !g.storeNextChunk() {
			break
		}
	}
	transfer.addSlots(g.index.Stored)
	g.requestChunks()
	return nil
}

// storeNextChunk reports whether the last chunk of missing has arrived and matches its hash.
func (g *group) storeNextChunk() bool {
	transfer := g.transfer
	if len(transfer.slots) == 0 || transfer.slots[0].chunk == nil || g.db.unsyncedRecordCount > maxUnsyncedRecordCount {
		return false
	}
	chunk := *transfer.slots[0].chunk
	if chunk.ComputeHash() != transfer.missingHash {
		transfer.pauseSource(transfer.slots[0].source, g.now.Local)
		return false
	}
	transfer.advanceTo(chunk.First, chunk.PreviousHash)
	g.index.writeFetched(chunk, transfer.fetched)
	return true
}

func (g *group) requestChunks() {
	transfer, now := g.transfer, g.now.Local
	var usable []*chunkSource
	for index := range transfer.slots {
		if slot := &transfer.slots[index]; slot.source != nil && slot.chunk == nil && now.Sub(slot.requestedAt) >= requestTimeout {
			transfer.pauseSource(slot.source, now)
		}
	}
	for _, peer := range g.peers {
		if source := transfer.getSource(peer); now >= source.pausedUntil {
			usable = append(usable, source)
		}
	}
	// The most urgent chunks go to the sources that have answered best.
	slices.SortStableFunc(usable, func(a, b *chunkSource) int { return b.window - a.window })
	for index := range transfer.slots {
		for slot := &transfer.slots[index]; slot.source == nil && len(usable) > 0; {
			if source := usable[0]; source.requestCount < source.window && g.Send(source.peer, g.encodeMessage(kindIndexRequest, slot.span)) {
				source.requestCount++
				slot.source, slot.requestedAt, slot.requestCount = source, now, source.requestCount
			} else {
				usable = usable[1:]
			}
		}
	}
	if transfer.slots[0].source == nil && !slices.ContainsFunc(transfer.sources, func(source *chunkSource) bool { return source.requestCount > 0 }) {
		for _, source := range transfer.sources {
			source.pausedUntil = 0
		}
	}
}

func (g *group) handleIndexChunk(from roster.Index, encoded []byte) {
	transfer := g.transfer
	if transfer == nil {
		return
	}
	chunk, isValid := parseChunk(encoded)
	index := slices.IndexFunc(transfer.slots, func(slot chunkSlot) bool { return slot.span == chunk.GetSpan() })
	if !isValid || index < 0 {
		return
	}
	switch slot, source := &transfer.slots[index], transfer.getSource(from); {
	case slot.source == source && slot.chunk == nil:
		slot.chunk = &chunk
		source.recordAnswer(g.now.Local, slot)
	case index == 0 && chunk.ComputeHash() == transfer.missingHash: // A thin link answers after the timeout.
		slot.release()
		slot.source, slot.chunk = source, &chunk
	default:
		return
	}
	_ = g.advanceTransfer() // The next Tick repeats a failed read.
}
