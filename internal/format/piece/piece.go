// Package piece defines the unit in which the archive stores and transfers listed messages, and the relays that hold each.
// See docs/archive.md.
package piece

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

const (
	// Length is the number of positions in a complete piece.
	Length = 256
	// UsualMaxSize is exceeded only if the checkpoints are full of rejections, as in a flood.
	UsualMaxSize = 2 << 20
	// MaxSize covers a full checkpoint for each position.
	MaxSize = 32 << 20
	// ChunkSize is the unit of a transfer's credit.
	ChunkSize = 16 << 10

	countSize = 4
)

// Number identifies the piece with the positions from Number * Length on.
type Number uint64

// GetNumber returns the number of the piece that contains position.
func GetNumber(position chain.Position) Number { return Number(position / Length) }

// GetSpan returns the positions of the complete piece.
func (number Number) GetSpan() chain.Range {
	return chain.Range{First: chain.Position(number) * Length, End: chain.Position(number+1) * Length}
}

// Piece is consecutive listed messages of one Number, with the proof of their positions. It has at least one message.
type Piece struct {
	First chain.Position
	// Epochs have the keys that have signed Checkpoints, which later epochs omit.
	Epochs []*chain.Epoch
	// Checkpoints are those that list Messages, in ascending order.
	Checkpoints []*chain.Checkpoint
	Messages    []*message.Message
}

// GetSpan returns the positions of Messages.
func (piece *Piece) GetSpan() chain.Range {
	return chain.Range{First: piece.First, End: piece.First + chain.Position(len(piece.Messages))}
}

// GetLastCheckpoint returns the checkpoint that lists the last message.
func (piece *Piece) GetLastCheckpoint() *chain.Checkpoint {
	return piece.Checkpoints[len(piece.Checkpoints)-1]
}

// FindCheckpoint returns the checkpoint that lists a position of the piece.
func (piece *Piece) FindCheckpoint(position chain.Position) *chain.Checkpoint {
	return piece.Checkpoints[sort.Search(len(piece.Checkpoints), func(index int) bool { return piece.Checkpoints[index].Listed.End > position })]
}

// GetTime returns when a position of the piece was listed.
func (piece *Piece) GetTime(position chain.Position) clock.Network {
	return piece.FindCheckpoint(position).Time
}

// AppendMessage adds the next position, which checkpoint lists. One of epochs has the checkpoint's signers.
func (piece *Piece) AppendMessage(listed *message.Message, checkpoint *chain.Checkpoint, epochs ...*chain.Epoch) {
	if piece.Messages = append(piece.Messages, listed); len(piece.Checkpoints) > 0 && piece.GetLastCheckpoint().Listed.End >= checkpoint.Listed.End {
		return
	}
	piece.Checkpoints = append(piece.Checkpoints, checkpoint)
	if signers := findSigners(epochs, checkpoint); signers != nil && findSigners(piece.Epochs, checkpoint) == nil {
		piece.Epochs = append(piece.Epochs, signers)
	}
}

// findSigners returns the first of epochs that has the keys of the checkpoint's term, or nil.
func findSigners(epochs []*chain.Epoch, checkpoint *chain.Checkpoint) *chain.Epoch {
	for _, epoch := range epochs {
		if len(epoch.FindTerm(checkpoint.Epoch).Directories) > 0 {
			return epoch
		}
	}
	return nil
}

// appendSpan adds the positions of source from the piece's end to before end.
func (piece *Piece) appendSpan(source *Piece, end chain.Position) {
	for position := piece.GetSpan().End; position < min(end, source.GetSpan().End); position++ {
		piece.AppendMessage(source.Messages[position-source.First], source.FindCheckpoint(position), source.Epochs...)
	}
}

// CutAt returns the part before end, which follows First.
func (piece *Piece) CutAt(end chain.Position) *Piece {
	cut := &Piece{First: piece.First}
	cut.appendSpan(piece, end)
	return cut
}

// Merge returns the union of two pieces of one Number. It returns added if stored is nil, or if the union is not one chain.
func Merge(stored, added *Piece) *Piece {
	if stored == nil || stored.First > added.GetSpan().End || added.First > stored.GetSpan().End {
		return added
	}
	merged := &Piece{First: min(stored.First, added.First)}
	merged.appendSpan(stored, added.First)
	merged.appendSpan(added, chain.MaxPosition)
	merged.appendSpan(stored, chain.MaxPosition)
	if merged.validate() != nil {
		return added
	}
	return merged
}

// GetAnchor takes the checkpoint that lists position. It returns the ExtendHistoryHash of the one that lists the
// position before it, or zero if the chain has restarted there.
func GetAnchor(checkpoint *chain.Checkpoint, position chain.Position) chain.Hash {
	if checkpoint.Listed.First == position {
		return checkpoint.HistoryHash
	}
	return checkpoint.ExtendHistoryHash()
}

// MatchesAnchor reports whether checkpoint has the result anchor of GetAnchor. Every checkpoint matches zero.
func MatchesAnchor(checkpoint *chain.Checkpoint, anchor chain.Hash) bool {
	return anchor == chain.Hash{} || anchor == checkpoint.ExtendHistoryHash()
}

// validate checks that the checkpoints form one chain, and list exactly these messages. An ID covers the whole payload.
func (piece *Piece) validate() error {
	span := piece.GetSpan()
	if piece.First > chain.MaxPosition || span.IsEmpty() || GetNumber(span.End-1) != GetNumber(span.First) || len(piece.Epochs) > len(piece.Checkpoints) ||
		len(piece.Checkpoints) == 0 || !piece.Checkpoints[0].Listed.Contains(span.First) || !piece.GetLastCheckpoint().Listed.Contains(span.End-1) {
		return fmt.Errorf("positions %d to %d are not within one piece, or its checkpoints list others", span.First, span.End)
	}
	for index, later := range piece.Checkpoints[1:] {
		if earlier := piece.Checkpoints[index]; later.Listed.IsEmpty() || earlier.Listed.End != later.Listed.First || !MatchesAnchor(earlier, later.HistoryHash) {
			return fmt.Errorf("checkpoint %d does not follow checkpoint %d", later.Height, earlier.Height)
		}
	}
	for index, listed := range piece.Messages {
		if position := piece.First + chain.Position(index); listed.ID() != piece.FindCheckpoint(position).GetListing(position).ID {
			return fmt.Errorf("position %d has message %s, which is not the listed one", position, listed.ID())
		}
	}
	return nil
}

// Verify checks that the directories have listed the messages at these positions, and that the newest epoch has voided none.
func (piece *Piece) Verify(network keys.NetworkID, newest *chain.Epoch) error {
	if err := piece.validate(); err != nil {
		return err
	}
	epochs := append([]*chain.Epoch{newest}, piece.Epochs...)
	for _, checkpoint := range piece.Checkpoints {
		signers := findSigners(epochs, checkpoint)
		if signers == nil || !newest.Contains(&checkpoint.Header) {
			return fmt.Errorf("checkpoint %d of epoch %d is void, or has unknown signers", checkpoint.Height, checkpoint.Epoch)
		}
		if err := signers.VerifyCheckpoint(network, checkpoint); err != nil {
			return err
		}
	}
	return nil
}

type encodable interface{ Bytes() []byte }

func sumSizes[Item encodable](items []Item) int {
	size := countSize
	for _, item := range items {
		size += countSize + len(item.Bytes())
	}
	return size
}

// GetSize returns the length of the encoding.
func (piece *Piece) GetSize() int {
	return 8 + sumSizes(piece.Epochs) + sumSizes(piece.Checkpoints) + sumSizes(piece.Messages)
}

func appendItems[Item encodable](encoded []byte, items []Item) []byte {
	encoded = codec.Append(encoded, uint32(len(items)))
	for _, item := range items {
		encoded = append(codec.Append(encoded, uint32(len(item.Bytes()))), item.Bytes()...)
	}
	return encoded
}

// Encode returns the bytes that a holder stores and sends.
func (piece *Piece) Encode() []byte {
	encoded := codec.Append(make([]byte, 0, piece.GetSize()), piece.First)
	return appendItems(appendItems(appendItems(encoded, piece.Epochs), piece.Checkpoints), piece.Messages)
}

func readItems[Item any](reader *codec.Reader, parse func([]byte) (Item, error)) (items []Item) {
	var count uint32
	if reader.ReadValues(&count); count > Length {
		reader.Err = errors.New("a list is longer than a piece")
	}
	for reader.Err == nil && len(items) < int(count) {
		if encoded := reader.ReadBytes(); reader.Err == nil {
			var item Item
			item, reader.Err = parse(encoded)
			items = append(items, item)
		}
	}
	return slices.Clip(items)
}

// Parse is the inverse of Encode. The result refers to encoded, and Verify checks its checkpoints' signatures.
func Parse(network keys.NetworkID, operator keys.OperatorPublic, encoded []byte) (*Piece, error) {
	piece := &Piece{}
	reader := codec.NewReader(encoded, &piece.First)
	piece.Epochs = readItems(reader, func(item []byte) (*chain.Epoch, error) { return chain.ParseEpoch(item, operator) })
	piece.Checkpoints = readItems(reader, chain.ParseCheckpoint)
	piece.Messages = readItems(reader, func(item []byte) (*message.Message, error) { return message.ParseTrusted(network, item) })
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("malformed piece: %w", err)
	}
	if err := piece.validate(); err != nil {
		return nil, err
	}
	return piece, nil
}
