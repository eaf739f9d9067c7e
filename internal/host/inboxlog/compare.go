package inboxlog

import (
	"cmp"

	"treecast/internal/core/inbox"
)

// CompareCursors orders two valid cursors of one log. The empty cursor is the log's start.
func CompareCursors(a, b string) int {
	if a == b {
		return 0
	}
	first, _ := decodeCursor(a)
	second, _ := decodeCursor(b)
	return cmp.Compare(first.position, second.position)
}

// SplitCursor returns the parts of a cursor, which are zero for an empty or malformed one.
func SplitCursor(text string) (epochID uint64, position inbox.Position) {
	decoded, _ := decodeCursor(text)
	return decoded.epochID, decoded.position
}

// JoinCursor is the inverse of SplitCursor.
func JoinCursor(epochID uint64, position inbox.Position) string {
	if epochID == 0 && position == 0 {
		return ""
	}
	return cursor{epochID, position}.encode()
}

// FormatCursor returns the cursor that precedes the entry at position.
func (store *Store) FormatCursor(position inbox.Position) string {
	return store.log.formatCursor(position)
}
