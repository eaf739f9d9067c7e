package archivehost

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"treecast/internal/core/archive"
	"treecast/internal/format/keys"
	"treecast/internal/format/piece"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	pieceDirectoryName = "pieces"
	// pieceNameFormat has a Record's span and time, so that a start opens no piece.
	pieceNameFormat = "%d-%d-%d"
	stateName       = "backfill"
)

var (
	pieceFormat = diskformat.Format{Magic: "TCpiece\n", Version: 1}
	stateFormat = diskformat.Format{Magic: "TCbkfil\n", Version: 1}
)

// storage implements archive.Storage in a data directory. readEncoded may be called concurrently with any method.
type storage struct {
	files     diskio.FileSystem
	directory string
	operator  keys.OperatorPublic
	network   keys.NetworkID
	keepTips  func(tips []archive.Tip, query string) error
}

func formatPieceName(record archive.Record) string {
	return fmt.Sprintf(pieceNameFormat, record.Span.First, record.Span.End, record.Time)
}

func (s *storage) getPiecePath(name string) string {
	return filepath.Join(s.directory, pieceDirectoryName, name)
}

// listRecords omits what it cannot read, which the holder then repairs. It removes the files that are no pieces, such as those of an interrupted write.
func (s *storage) listRecords() (records []archive.Record) {
	names, _ := s.files.ListDirectory(s.getPiecePath(""))
	overhead := len(diskformat.EncodeDocument(pieceFormat, s.network, nil))
	for _, name := range names {
		size, err := diskio.GetFileSize(s.files, s.getPiecePath(name))
		record := archive.Record{Size: int(size) - overhead}
		_, _ = fmt.Sscanf(name, pieceNameFormat, &record.Span.First, &record.Span.End, &record.Time) // The name is compared below.
		if formatPieceName(record) == name && record.Size > 0 {
			records = append(records, record)
		} else if err == nil {
			_ = s.files.Remove(s.getPiecePath(name)) // The next start repeats it.
		}
	}
	return records
}

// readDocument returns nil if the file is absent or damaged.
func (s *storage) readDocument(format diskformat.Format, path string) ([]byte, error) {
	content, err := diskio.ReadFile(s.files, path)
	if err != nil && !diskio.IsBadPage(err) && !diskio.IsEIO(err) && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	body, _ := diskformat.DecodeDocument(format, s.network, content)
	return body, nil
}

// readEncoded returns nil if the piece is lost or damaged.
func (s *storage) readEncoded(record archive.Record) ([]byte, error) {
	return s.readDocument(pieceFormat, s.getPiecePath(formatPieceName(record)))
}

func (s *storage) ReadPiece(record archive.Record) (*piece.Piece, error) {
	encoded, err := s.readEncoded(record)
	if stored, parseErr := piece.Parse(s.network, s.operator, encoded); parseErr == nil && stored.GetSpan() == record.Span {
		return stored, nil
	}
	return nil, err
}

func (s *storage) WritePiece(record archive.Record, written *piece.Piece) error {
	if err := s.files.MakeDirectory(s.getPiecePath("")); err != nil {
		return err
	}
	return diskio.ReplaceFile(s.files, s.getPiecePath(formatPieceName(record)), diskformat.EncodeDocument(pieceFormat, s.network, written.Encode()), diskio.FileMode)
}

func (s *storage) RemovePiece(record archive.Record) error {
	return diskio.RemoveIfExists(s.files, s.getPiecePath(formatPieceName(record)))
}

func (s *storage) KeepTips(tips []archive.Tip, query string) error { return s.keepTips(tips, query) }

func (s *storage) WriteState(state *archive.State) error {
	return diskio.ReplaceFile(s.files, filepath.Join(s.directory, stateName), diskformat.EncodeDocument(stateFormat, s.network, encodeState(state)), diskio.FileMode)
}

// readState returns nil if the node has none yet. After any failure it returns the zero State, from which the node fetches all gaps of its log again.
func (s *storage) readState() *archive.State {
	path := filepath.Join(s.directory, stateName)
	if _, err := diskio.GetFileSize(s.files, path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	body, _ := s.readDocument(stateFormat, path)
	if state, err := decodeState(body); err == nil {
		return state
	}
	return &archive.State{}
}

func encodeState(state *archive.State) []byte {
	body := diskformat.AppendValue(diskformat.AppendValue(nil, state.ScannedEnd), state.Month)
	body = diskformat.AppendValue(diskformat.AppendValue(body, state.MonthSize), state.Since)
	body = diskformat.AppendList(body, []byte(state.Query))
	for _, progress := range []archive.Progress{state.Gaps, state.Search} {
		body = diskformat.AppendValue(diskformat.AppendList(diskformat.AppendList(body, progress.Missing), progress.Expired), progress.FetchedCount)
	}
	return body
}

func decodeInto[Value any](input *diskformat.Decoder, value *Value) {
	*value = diskformat.DecodeValue[Value](input)
}

func decodeState(body []byte) (*archive.State, error) {
	state, input := &archive.State{}, &diskformat.Decoder{Remaining: body}
	decodeInto(input, &state.ScannedEnd)
	decodeInto(input, &state.Month)
	decodeInto(input, &state.MonthSize)
	decodeInto(input, &state.Since)
	state.Query = string(diskformat.DecodeList[byte](input))
	for _, progress := range []*archive.Progress{&state.Gaps, &state.Search} {
		progress.Missing, progress.Expired = diskformat.DecodeList[archive.Span](input), diskformat.DecodeList[archive.Span](input)
		decodeInto(input, &progress.FetchedCount)
	}
	return state, input.Finish()
}
