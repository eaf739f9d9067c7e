package directory

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

// maxUnappliedBatchCount keeps the batches in flight within what a link can queue.
const maxUnappliedBatchCount = 6

// importer sends this node's migrated log to the sequencer (import.go). A new process reads the log from its start
// again, so that it knows the channels, and sends only what the sequencer lacks.
type importer struct {
	next importBatch
	// channelEnds has the last imported message of each channel that can continue. The log bounds it and forked.
	channelEnds map[message.Tag]channelEnd
	// forked has the omitted messages of second branches.
	forked    map[message.ID]bool
	unapplied []importBatch
	repeatAt  clock.Local
}

type channelEnd struct {
	id       message.ID
	sequence uint32
}

type importBatch struct {
	importHeader
	links     []importLink
	bodies    []byte
	bodyCount int
}

func (g *group) proposeImport() {
	if g.signer != importSigner || !g.sequencer.isImporting() {
		g.importer = nil
		return
	}
	if g.importer == nil {
		g.importer = &importer{channelEnds: map[message.Tag]channelEnd{}, forked: map[message.ID]bool{}}
	}
	source, cursor := g.importer, g.sequencer.getImportCursor()
	for ; len(source.unapplied) > 0 && source.unapplied[0].End <= cursor && !source.unapplied[0].IsLast; source.unapplied = source.unapplied[1:] {
		source.repeatAt = g.now.Local.Add(repeatDelay)
	}
	if oldest := append(source.unapplied, source.next)[0]; oldest.First < cursor && (oldest.First < oldest.End || oldest.IsLast) {
		g.importer = nil // A batch of an earlier process has been applied.
		return
	}
	spareCount, isRepeatDue := g.sequencer.getArrivalLimit()-len(g.sequencer.arrivals), g.now.Local >= source.repeatAt
	for _, batch := range source.unapplied {
		if spareCount -= batch.bodyCount; isRepeatDue {
			g.sendImport(batch)
		}
	}
	for range maxReadCount {
		if source.next.IsLast || len(source.unapplied) == maxUnappliedBatchCount || spareCount < maxReadCount || g.readImport() != nil {
			return
		}
		switch batch := source.next; {
		case batch.End <= cursor && !batch.IsLast:
			source.startBatch()
		case batch.IsLast || batch.bodyCount == maxReadCount || len(batch.bodies) >= maxBatchSize:
			source.unapplied, spareCount = append(source.unapplied, batch), spareCount-batch.bodyCount
			source.startBatch()
			g.sendImport(batch)
		}
	}
}

func (source *importer) startBatch() {
	source.next = importBatch{importHeader: source.next.importHeader}
	source.next.First = source.next.End
}

// readImport extends the next batch by one entry or by all removed ones, or marks it as the last.
func (g *group) readImport() error {
	log, batch := g.Inbox.Log, &g.importer.next
	migrated := &log.StoredProgress().Migrated
	if batch.IsLast = batch.End >= uint64(migrated.LogEnd); batch.IsLast {
		if cursor := g.sequencer.getImportCursor(); batch.End < cursor {
			batch.First, batch.End = cursor, cursor // The log was erased during the import.
		}
		if batch.OmittedUntil = max(batch.OmittedUntil, migrated.MissedUntil); migrated.CompleteUntil == 0 {
			batch.OmittedUntil = g.sequencer.state.header.Time // This log has never been complete.
		}
		return nil
	}
	position := max(inbox.Position(batch.End)+1, min(log.Start(), migrated.LogEnd)) - 1
	body, bodyErr := log.ReadMessage(position)
	appendTime, timeErr := log.ReadAppendTime(position)
	if err := errors.Join(bodyErr, timeErr); err != nil {
		return err
	}
	if batch.End, batch.LoggedUntil = uint64(position)+1, appendTime; body == nil || body.Hour() < g.sequencer.state.header.FirstOpenHour {
		batch.OmittedUntil = max(batch.OmittedUntil, appendTime)
	} else {
		g.importer.addMessage(body)
	}
	return nil
}

// addMessage omits a message of a channel's second branch.
func (source *importer) addMessage(body *message.Message) {
	batch := &source.next
	if end, exists := source.channelEnds[body.Tag()]; exists && (!body.HasPredecessor() || body.PredecessorID() != end.id) {
		if body.Sequence() <= end.sequence+1 || source.forked[body.PredecessorID()] {
			source.forked[body.ID()] = true
			return
		}
		batch.links = append(batch.links, importLink{body.ID(), end.id})
	}
	if body.HasPredecessor() || !body.IsLast() {
		source.channelEnds[body.Tag()] = channelEnd{body.ID(), body.Sequence()}
	}
	batch.bodies, batch.bodyCount = codec.AppendList(batch.bodies, body.Bytes()), batch.bodyCount+1
}

func (g *group) sendImport(batch importBatch) {
	encoded := append(codec.AppendList(codec.Append(nil, &batch.importHeader), batch.links), batch.bodies...)
	signed := append(ed25519.Sign(g.key, getImportSignatureInput(g.network, g.epoch, encoded)), encoded...)
	if g.importer.repeatAt = g.now.Local.Add(repeatDelay); g.election.leader == g.signer {
		g.handleImport(g.signer, signed)
	} else {
		g.sendTo(g.election.leader, append(g.encodeMessage(kindImport), signed...))
	}
}

func (g *group) handleImport(sender int, signed []byte) {
	if sender == importSigner && g.isLeader() && g.sequencer.isImporting() && g.log.size < maxLogSize && len(signed) <= 2*maxBatchSize {
		g.leadership.unsealedCount++
		g.callRaft(func() error { return g.node.Propose(slices.Concat([]byte{entryImport}, signed)) })
	}
}
