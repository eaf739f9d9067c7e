package conversation

import (
	"maps"
	"math/bits"
	"slices"

	"treecast/internal/core/inbox"
)

// positionSet is a bitmap, indexed by position/64. So the length of the log bounds its size, whatever the log has.
type positionSet map[inbox.Position]uint64

func (set positionSet) addPosition(position inbox.Position) { set[position/64] |= 1 << (position % 64) }

func (set positionSet) removePosition(position inbox.Position) {
	set[position/64] &^= 1 << (position % 64)
}

func (set positionSet) removeBefore(start inbox.Position) {
	maps.DeleteFunc(set, func(index inbox.Position, word uint64) bool { return index < start/64 || word == 0 })
}

// getEnd returns the position that follows the highest one, or 0.
func (set positionSet) getEnd() (end inbox.Position) {
	for index, word := range set {
		if word != 0 {
			end = max(end, index*64+inbox.Position(bits.Len64(word)))
		}
	}
	return end
}

// listPositions returns the lowest positions from first on, at most limit of them.
func (set positionSet) listPositions(first inbox.Position, limit int) (positions []inbox.Position) {
	for _, index := range slices.Sorted(maps.Keys(set)) {
		for word := set[index]; word != 0 && index >= first/64 && len(positions) < limit; word &= word - 1 {
			if position := index*64 + inbox.Position(bits.TrailingZeros64(word)); position >= first {
				positions = append(positions, position)
			}
		}
	}
	return positions
}
