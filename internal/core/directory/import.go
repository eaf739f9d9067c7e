package directory

import (
	"crypto/ed25519"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// While chain.Import.IsOpen, the sequencer lists only the log that a release without checkpoints
// has left at the epoch's first directory. That directory sends it in signed batches (importer.go).

const (
	importSigner = 0
	// maxCutChannelCount bounds importState.cutChannels. The start of a further one can be listed until it expires.
	maxCutChannelCount = 4096
)

// importHeader starts a batch. A list of importLink and the messages follow it.
type importHeader struct {
	// The batch stands for the importer's log from First to End, whose last entry has the append time LoggedUntil.
	First, End  uint64
	LoggedUntil clock.Network
	// OmittedUntil is chain.Import.From so far.
	OmittedUntil clock.Network
	IsLast       bool
}

// importLink orders a successor whose predecessor the log lacks after the previous message of its channel.
type importLink struct{ Successor, Previous message.ID }

// cutChannel is a channel that was imported without its first message. That must never be listed, or it would follow its successors.
type cutChannel struct {
	TagPrefix [16]byte
	// Hour is at least that of the first message.
	Hour message.Hour
}

func getTagPrefix(body *message.Message) [16]byte {
	tag := body.Tag()
	return [16]byte(tag[:])
}

// importState is part of state.
type importState struct {
	// cursor is the End of the last batch that a checkpoint of this epoch has listed.
	cursor      uint64
	cutChannels []cutChannel
}

// pendingImport describes the batches since the last checkpoint, whose messages are sequencer.arrivals.
type pendingImport struct {
	last  importHeader
	links []importLink
}

func getImportSignatureInput(network keys.NetworkID, epoch *chain.Epoch, batch []byte) []byte {
	return codec.Append([]byte("treecast directory import"), network[:], uint64(epoch.ID()), batch)
}

// isImporting is false before the epoch's first checkpoint, which closes the expired hours.
func (seq *sequencer) isImporting() bool {
	return seq.state.header.Import.IsOpen && seq.state.header.Epoch == seq.epoch.ID() && !seq.imported.last.IsLast
}

func (seq *sequencer) getImportCursor() uint64 {
	return max(seq.state.imported.cursor, seq.imported.last.End)
}

// applyImport takes a signed batch if it is the next one, and fits into the next checkpoint.
func (seq *sequencer) applyImport(signed []byte) {
	var signature [ed25519.SignatureSize]byte
	var header importHeader
	reader := codec.NewReader(signed, &signature, &header)
	links := codec.ReadList[importLink](reader)
	if reader.Err != nil || !seq.isImporting() || header.First != seq.getImportCursor() ||
		!seq.epoch.GetTerm().Directories[importSigner].Key.Verify(getImportSignatureInput(seq.network, seq.epoch, signed[len(signature):]), signature[:]) {
		return
	}
	if bodies := seq.parseBodies(reader.Remaining, maxReadCount); len(links) <= len(bodies) && len(seq.arrivals)+len(bodies) <= seq.getArrivalLimit() {
		seq.arrivals, seq.imported = append(seq.arrivals, bodies...), pendingImport{header, append(seq.imported.links, links...)}
	}
}

// judgeImported is verdictBuilder.judgeAll during the import, and updates next.
func (seq *sequencer) judgeImported(builder *verdictBuilder, next *state) error {
	header, last := &next.header, seq.imported.last
	if hour, lifetime := message.GetHour(header.Time), next.parameters.LifetimeHours; header.FirstOpenHour == 0 {
		// Desks have dropped the keys of expired messages.
		header.FirstOpenHour = max(hour, lifetime) - lifetime
	}
	for _, body := range seq.arrivals {
		if err := seq.listImported(builder, &next.imported, body); err != nil {
			return err
		}
	}
	header.Import = chain.Import{
		IsOpen: !last.IsLast, End: header.Listed.First + chain.Position(len(builder.listings)),
		From: max(header.Import.From, last.OmittedUntil), Until: max(header.Import.Until, last.LoggedUntil),
	}
	next.imported.cursor = seq.getImportCursor()
	return nil
}

func (seq *sequencer) listImported(builder *verdictBuilder, next *importState, body *message.Message) error {
	predecessor, hasPredecessor, err := seq.findImportedPredecessor(builder, body)
	if err != nil {
		return err
	}
	if body.HasPredecessor() && !hasPredecessor && len(next.cutChannels) < maxCutChannelCount {
		next.cutChannels = append(next.cutChannels, cutChannel{getTagPrefix(body), body.Hour()})
	}
	if _, isListed, err := builder.findPosition(body.ID()); isListed || err != nil {
		return err
	}
	if hasPredecessor {
		if isTaken, err := builder.hasSuccessor(predecessor); isTaken || err != nil {
			return err
		}
	}
	builder.addListing(body, predecessor, hasPredecessor)
	return nil
}

func (seq *sequencer) findImportedPredecessor(builder *verdictBuilder, body *message.Message) (chain.Position, bool, error) {
	if !body.HasPredecessor() {
		return 0, false, nil
	}
	if index := slices.IndexFunc(seq.imported.links, func(link importLink) bool { return link.Successor == body.ID() }); index >= 0 {
		return builder.findPosition(seq.imported.links[index].Previous)
	}
	return builder.findPosition(body.PredecessorID())
}

func (imported *importState) isCut(first *message.Message) bool {
	prefix := getTagPrefix(first)
	return slices.ContainsFunc(imported.cutChannels, func(cut cutChannel) bool { return cut.TagPrefix == prefix })
}

func (imported *importState) forgetHoursBefore(hour message.Hour) {
	imported.cutChannels = slices.DeleteFunc(imported.cutChannels, func(cut cutChannel) bool { return cut.Hour < hour })
}
