package piece

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
)

// The holders of a range are the public relays with the lowest scores for it (rendezvous hashing). A score depends only on the network,
// the range and the member's index, which no member chooses. So a relay that joins or leaves displaces one holder of each range that it holds.

const (
	// RangeLength consecutive positions have the same holders.
	RangeLength = 16 * Length
	// MaxCopyCount holders are all faulty with a probability of 3e-15 at a fault_bound of 0.35.
	MaxCopyCount = 32
	// formerHolderCount holders of each smaller roster are fallbacks.
	formerHolderCount = 8
)

// RangeNumber identifies the range with the positions from RangeNumber * RangeLength on.
type RangeNumber uint64

// GetRangeNumber returns the number of the range that contains position.
func GetRangeNumber(position chain.Position) RangeNumber { return RangeNumber(position / RangeLength) }

// GetSpan returns the positions of the range.
func (number RangeNumber) GetSpan() chain.Range {
	return chain.Range{First: chain.Position(number) * RangeLength, End: chain.Position(number+1) * RangeLength}
}

// Assignment gives each range its holders under one roster.
type Assignment struct {
	Roster *roster.Roster
	// CopyCount is the number of holders of a range. Below MaxCopyCount, two of them are left at the fault bound.
	CopyCount int
	seed      uint64
	// maxScore is so far above those of the holders that it excludes none.
	maxScore uint64
}

// NewAssignment takes a time that does not grow with the roster.
func NewAssignment(members *roster.Roster) *Assignment {
	network := members.NetworkID()
	assignment := &Assignment{Roster: members, seed: binary.BigEndian.Uint64(network[:]), maxScore: math.MaxUint64}
	relayCount := members.PublicRelayCount()
	assignment.CopyCount = min(int(members.Parameters.FaultBound*float64(relayCount))+2, MaxCopyCount)
	if relayCount > 4*MaxCopyCount {
		assignment.maxScore = math.MaxUint64 / uint64(relayCount) * 4 * MaxCopyCount
	}
	return assignment
}

// mixBits is the finalizer of SplitMix64, which is a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (assignment *Assignment) getScore(number RangeNumber, member roster.Index) uint64 {
	return mixBits(mixBits(assignment.seed+uint64(number)) + uint64(member)*0x9e3779b97f4a7c15)
}

// GetRank returns the member's index among the holders of a range, or CopyCount if it is none of them.
func (assignment *Assignment) GetRank(number RangeNumber, member roster.Index) (rank int) {
	score := assignment.getScore(number, member)
	if score > assignment.maxScore || !assignment.Roster.IsPublicRelay(member) {
		return assignment.CopyCount
	}
	for other := roster.Index(0); assignment.Roster.Contains(other) && rank < assignment.CopyCount; other++ {
		if assignment.getScore(number, other) < score && assignment.Roster.IsPublicRelay(other) {
			rank++
		}
	}
	return rank
}

// ListHolders returns the holders of a range in the order of their ranks. The fallbacks may have held it under an earlier roster: they
// are the next CopyCount relays by score, and the first ones among each power of two of the earliest members.
func (assignment *Assignment) ListHolders(number RangeNumber) (holders, fallbacks []roster.Index) {
	compareScore := func(member roster.Index, score uint64) int {
		return cmp.Compare(assignment.getScore(number, member), score)
	}
	limit := 2 * assignment.CopyCount
	var lowest []roster.Index
	for member := roster.Index(0); assignment.Roster.Contains(member); member++ {
		if member&(member-1) == 0 {
			fallbacks = append(fallbacks, lowest[:min(len(lowest), formerHolderCount)]...)
		}
		if score := assignment.getScore(number, member); (len(lowest) < limit || compareScore(lowest[limit-1], score) > 0) && assignment.Roster.IsPublicRelay(member) {
			index, _ := slices.BinarySearchFunc(lowest, score, compareScore)
			lowest = slices.Insert(lowest[:min(len(lowest), limit-1)], index, member)
		}
	}
	holders = slices.Clip(lowest[:min(len(lowest), assignment.CopyCount)])
	fallbacks = append(fallbacks, lowest[len(holders):]...)
	slices.Sort(fallbacks)
	return holders, slices.DeleteFunc(slices.Compact(fallbacks), func(member roster.Index) bool { return slices.Contains(holders, member) })
}
