package memorylog

import (
	"errors"
	"maps"
	"slices"

	"treecast/internal/core/archive"
	"treecast/internal/format/piece"
)

var errArchiveFull = errors.New("the disk is full")

// ArchiveStorage is an archive.Storage in memory, in which every write is durable at once. The zero value is empty.
type ArchiveStorage struct {
	// Pieces share their checkpoints and messages with the writer.
	Pieces map[archive.Record]*piece.Piece
	// IsFull makes every write fail.
	IsFull bool
	// HandleTips, if not nil, gets the arguments of each KeepTips that succeeds.
	HandleTips func(tips []archive.Tip, query string)
	state      *archive.State
}

// ListRecords returns archive.Config.Records.
func (storage *ArchiveStorage) ListRecords() []archive.Record {
	return slices.Collect(maps.Keys(storage.Pieces))
}

// ReadState returns archive.Config.State.
func (storage *ArchiveStorage) ReadState() *archive.State { return cloneState(storage.state) }

func cloneState(state *archive.State) *archive.State {
	if state == nil {
		return nil
	}
	clone := *state
	for _, progress := range []*archive.Progress{&clone.Gaps, &clone.Search} {
		progress.Missing, progress.Expired = slices.Clone(progress.Missing), slices.Clone(progress.Expired)
	}
	return &clone
}

// ReadPiece implements archive.Storage.
func (storage *ArchiveStorage) ReadPiece(record archive.Record) (*piece.Piece, error) {
	return storage.Pieces[record], nil
}

// WritePiece implements archive.Storage.
func (storage *ArchiveStorage) WritePiece(record archive.Record, written *piece.Piece) error {
	if storage.IsFull {
		return errArchiveFull
	}
	if storage.Pieces == nil {
		storage.Pieces = map[archive.Record]*piece.Piece{}
	}
	maps.DeleteFunc(storage.Pieces, func(other archive.Record, _ *piece.Piece) bool {
		return other.Span == record.Span && other.Time == record.Time
	})
	storage.Pieces[record] = written
	return nil
}

// RemovePiece implements archive.Storage.
func (storage *ArchiveStorage) RemovePiece(record archive.Record) error {
	delete(storage.Pieces, record)
	return nil
}

// WriteState implements archive.Storage.
func (storage *ArchiveStorage) WriteState(state *archive.State) error {
	if storage.IsFull {
		return errArchiveFull
	}
	storage.state = cloneState(state)
	return nil
}

// KeepTips implements archive.Storage.
func (storage *ArchiveStorage) KeepTips(tips []archive.Tip, query string) error {
	if storage.IsFull {
		return errArchiveFull
	}
	if storage.HandleTips != nil {
		storage.HandleTips(tips, query)
	}
	return nil
}
