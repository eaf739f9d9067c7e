package chain

import (
	"slices"
	"sort"
)

// Range is the positions from First to before End.
type Range struct{ First, End Position }

// Contains reports whether position is in the range.
func (span Range) Contains(position Position) bool {
	return span.First <= position && position < span.End
}

// IsEmpty reports whether the range has no position.
func (span Range) IsEmpty() bool { return span.End <= span.First }

// Count returns the number of positions.
func (span Range) Count() uint64 { return uint64(max(span.End, span.First) - span.First) }

// Intersect returns the positions that are in both ranges.
func (span Range) Intersect(other Range) Range {
	first := max(span.First, other.First)
	return Range{first, max(first, min(span.End, other.End))}
}

// RangeSet is a set of positions, as ascending ranges that are neither empty nor adjacent.
type RangeSet []Range

// findRange returns the index of the first range that ends after position.
func (set RangeSet) findRange(position Position) int {
	return sort.Search(len(set), func(index int) bool { return set[index].End > position })
}

// Contains reports whether position is in the set.
func (set RangeSet) Contains(position Position) bool {
	index := set.findRange(position)
	return index < len(set) && set[index].First <= position
}

// FindRun returns the range of the set that contains position or ends at it, or else the zero Range.
func (set RangeSet) FindRun(position Position) Range {
	if index := set.findRange(max(position, 1) - 1); index < len(set) && set[index].First <= position {
		return set[index]
	}
	return Range{}
}

// FindMissing returns the first run of positions from first on that are not in the set. It ends at MaxPosition at the latest.
func (set RangeSet) FindMissing(first Position) Range {
	index := set.findRange(first)
	if index < len(set) && set[index].First <= first {
		first = set[index].End
		index++
	}
	if index < len(set) {
		return Range{first, set[index].First}
	}
	return Range{first, MaxPosition}
}

// CountWithin returns the number of positions of span that are in the set.
func (set RangeSet) CountWithin(span Range) (count uint64) {
	for _, member := range set[set.findRange(span.First):] {
		count += member.Intersect(span).Count()
	}
	return count
}

// Add inserts the positions of added.
func (set *RangeSet) Add(added Range) {
	if added.IsEmpty() {
		return
	}
	first := set.findRange(max(added.First, 1) - 1)
	end := first
	for ; end < len(*set) && (*set)[end].First <= added.End; end++ {
		added = Range{min(added.First, (*set)[end].First), max(added.End, (*set)[end].End)}
	}
	*set = slices.Replace(*set, first, end, added)
}

// Remove deletes the positions of removed.
func (set *RangeSet) Remove(removed Range) {
	if removed.IsEmpty() {
		return
	}
	first := set.findRange(removed.First)
	end := first
	var remainders []Range
	for ; end < len(*set) && (*set)[end].First < removed.End; end++ {
		remainders = append(remainders, Range{(*set)[end].First, removed.First}, Range{removed.End, (*set)[end].End})
	}
	*set = slices.Replace(*set, first, end, slices.DeleteFunc(remainders, Range.IsEmpty)...)
}
