package store

import (
	"maps"
	"path/filepath"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	verdictsName = "verdicts"
	// verdictBlockSize is the number of positions in a verdictBlock.
	verdictBlockSize = 64
)

// verdictBlock has one bit of each field for a position.
var verdictsFormat = diskformat.Format{Magic: "TCverdc\n", Version: 1}

type verdictBlock struct{ Known, Valid uint64 }

// Verdicts caches the results of the signature checks of package conversation. Its keys are the first positions of blocks.
type Verdicts map[inbox.Position]verdictBlock

func locateVerdict(position inbox.Position) (first inbox.Position, mask uint64) {
	return position - position%verdictBlockSize, 1 << (position % verdictBlockSize)
}

// GetVerdict returns what AddVerdict has recorded for position.
func (verdicts Verdicts) GetVerdict(position inbox.Position) (isValid, isKnown bool) {
	first, mask := locateVerdict(position)
	return verdicts[first].Valid&mask != 0, verdicts[first].Known&mask != 0
}

// AddVerdict records whether the frame at position is valid.
func (verdicts Verdicts) AddVerdict(position inbox.Position, isValid bool) {
	first, mask := locateVerdict(position)
	block := verdicts[first]
	if block.Known |= mask; isValid {
		block.Valid |= mask
	}
	verdicts[first] = block
}

// WriteVerdicts deletes the blocks of verdicts that retention has removed, and stores the others. All positions must be synced.
func (store *Store) WriteVerdicts(verdicts Verdicts) error {
	start, body := store.GetStartPosition(), diskformat.AppendList(nil, []byte(store.EndCursor()))
	maps.DeleteFunc(verdicts, func(first inbox.Position, _ verdictBlock) bool { return first+verdictBlockSize <= start })
	for _, first := range slices.Sorted(maps.Keys(verdicts)) {
		body = diskformat.AppendValue(diskformat.AppendValue(body, first), verdicts[first])
	}
	return diskio.ReplaceFile(store.GetFiles(), filepath.Join(store.directory, verdictsName), diskformat.EncodeDocument(verdictsFormat, store.options.Network, body), diskio.FileMode)
}

// ReadVerdicts returns an empty cache if the file is unreadable, or belongs to a log that was lost or rolled back.
func (store *Store) ReadVerdicts() Verdicts {
	// Each step fails if the previous one has.
	data, _ := diskio.ReadFile(store.GetFiles(), filepath.Join(store.directory, verdictsName))
	body, _ := diskformat.DecodeDocument(verdictsFormat, store.options.Network, data)
	verdicts, endCursor, err := decodeVerdicts(body)
	if _, cursorErr := store.ResolveCursor(endCursor); err != nil || cursorErr != nil {
		return Verdicts{}
	}
	return verdicts
}

func decodeVerdicts(body []byte) (verdicts Verdicts, endCursor string, err error) {
	input := &diskformat.Decoder{Remaining: body}
	verdicts, endCursor = Verdicts{}, string(diskformat.DecodeList[byte](input))
	for len(input.Remaining) > 0 && input.Err == nil {
		first := diskformat.DecodeValue[inbox.Position](input)
		verdicts[first] = diskformat.DecodeValue[verdictBlock](input)
	}
	return verdicts, endCursor, input.Finish()
}
