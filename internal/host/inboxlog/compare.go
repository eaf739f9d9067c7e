package inboxlog

import "cmp"

// CompareCursors orders two valid cursors of one log. The empty cursor is the log's start.
func CompareCursors(a, b string) int {
	if a == b {
		return 0
	}
	first, _ := decodeCursor(a)
	second, _ := decodeCursor(b)
	return cmp.Compare(first.position, second.position)
}
