package inboxlog

import (
	"encoding/base64"
	"slices"
	"sort"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskformat"
)

const (
	cursorVersion = 1
	cursorSize    = 1 + 8 + 8 + diskformat.ChecksumSize
	// maxEpochCount is the number of restarts, with entries between them, that a
	// cursor is valid for.
	maxEpochCount = 1024
)

// epoch is the entries that one Open appended, from First to the next epoch's. A
// log that is rolled back and grows again does so in a new epoch, so a position
// together with a random epoch ID names one history.
type epoch struct {
	ID    uint64
	First inbox.Position
}

// appendEpoch adds an epoch that starts at end.
func appendEpoch(epochs []epoch, end inbox.Position) []epoch {
	// No cursor names an empty epoch, unless it is the first.
	if count := len(epochs); count > 1 && epochs[count-1].First == end {
		epochs = epochs[:count-1]
	}
	return append(epochs[max(0, len(epochs)+1-maxEpochCount):], epoch{diskformat.GenerateRandomID(), end})
}

// cursor says that the entries before position have been read.
type cursor struct {
	epochID  uint64
	position inbox.Position
}

func (encoded cursor) encode() string {
	data := append(make([]byte, 0, cursorSize), cursorVersion)
	data = byteOrder.AppendUint64(byteOrder.AppendUint64(data, encoded.epochID), uint64(encoded.position))
	return string(base64.RawURLEncoding.AppendEncode(make([]byte, 0, 2*cursorSize), diskformat.AppendChecksum(data, 0, 0)))
}

func decodeCursor(text string) (cursor, error) {
	if len(text) != base64.RawURLEncoding.EncodedLen(cursorSize) {
		return cursor{}, ErrMalformedCursor
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if _, isValid := diskformat.VerifyChecksum(data, 0); err != nil || !isValid || len(data) != cursorSize || data[0] != cursorVersion {
		return cursor{}, ErrMalformedCursor
	}
	return cursor{byteOrder.Uint64(data[1:]), inbox.Position(byteOrder.Uint64(data[9:]))}, nil
}

// formatCursor names position in the earliest epoch that reaches it. The epochs
// do not change while the log is open, so no lock is needed.
func (log *diskLog) formatCursor(position inbox.Position) string {
	epochs := log.root.epochs
	index := sort.Search(len(epochs)-1, func(i int) bool { return epochs[i+1].First >= position })
	return cursor{epochs[index].ID, position}.encode()
}

// resolveCursor returns the position of the entry that follows the cursor text.
func (log *diskLog) resolveCursor(text string) (inbox.Position, error) {
	if text == "" {
		return 0, nil
	}
	decoded, err := decodeCursor(text)
	if err != nil {
		return 0, err
	}
	epochs, end := log.root.epochs, log.SyncedEnd()
	index := slices.IndexFunc(epochs, func(listed epoch) bool { return listed.ID == decoded.epochID })
	if index+1 < len(epochs) {
		end = epochs[index+1].First
	}
	if index < 0 || decoded.position > end {
		return 0, ErrUnknownCursor
	}
	return decoded.position, nil
}
