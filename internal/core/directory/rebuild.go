package directory

import "treecast/internal/format/chain"

// rebuildIndex implements chain.IndexFromFloor, one chunk per call.
func (g *group) rebuildIndex() error {
	header := &g.sequencer.state.header
	span := header.GetIndexSpan()
	if g.index.coversSpan(span) {
		chunk, err := g.index.readLastChunk(span)
		header.IndexHash, g.isRebuilding = chunk.ComputeHash(), err != nil
		return err
	}
	if head := g.Inbox.Chain.Head(); head.Epoch == g.epoch.ID() {
		// The floor may have passed those checkpoints, but a quorum has the index by now.
		g.transfer = g.index.newTransfer(head)
		return nil
	}
	rebuilt := chain.Range{First: span.First, End: g.index.Stored.End}
	var listings []chain.Listing
	for end := rebuilt.End; end < span.End && len(listings) < chain.IndexChunkLength && g.db.isSynced(); end = rebuilt.End + chain.Position(len(listings)) {
		checkpoint, _ := g.Inbox.Chain.LoadCheckpoint(end)
		if checkpoint == nil || !g.Inbox.Chain.IsVerified(end) {
			break
		}
		listings = append(listings, checkpoint.Listings[end-checkpoint.Listed.First:]...)
	}
	if len(listings) == 0 {
		return nil
	}
	previous, err := g.index.readLastChunk(rebuilt)
	if err == nil {
		g.index.appendListings(rebuilt, previous.ComputeHash(), listings, 0)
	}
	return err
}
