package schedule

import (
	"crypto/sha256"

	"treecast/internal/format/roster"
)

// segment is the ring of relays from which the layers of one kind take their pools, as roster.RelayMix defines it.
// Its outbound relays are evenly spaced among its public ones, so that no pool or group consists of one class.
type segment struct {
	size, outboundCount, publicCount int
	publicOrder, outboundOrder       *permutation
	// isReversed takes the public relays from the end of their order. The pools of the two segments
	// then overlap as little as possible, which keeps the duties per relay even.
	isReversed bool
	// absenceLimit is the largest share of the segment that can be faulty or collude.
	absenceLimit float64
	absence      segmentAbsence
}

func newSegments(members *roster.Roster) (public, outbound *segment) {
	publicCount, outboundCount := members.PublicRelayCount(), members.OutboundRelayCount()
	order := newPermutation(members.Seed, publicCount)
	public = &segment{size: publicCount, publicCount: publicCount, publicOrder: order, absenceLimit: ComputeSegmentAbsenceLimit(members, false)}
	outbound = &segment{
		size: max(int(members.GetRelayMix().GetSegmentSize(true)), min(int(members.Parameters.MinPoolSize), members.RelayCount())), outboundCount: outboundCount, publicCount: publicCount,
		publicOrder: order, isReversed: true, absenceLimit: ComputeSegmentAbsenceLimit(members, true),
	}
	if outboundCount > 0 {
		outbound.outboundOrder = newPermutation(sha256.Sum256(members.Seed[:]), outboundCount)
	}
	return public, outbound
}

// getRank returns the rank of the relay at position.
func (ring *segment) getRank(epoch uint64, position int) int {
	precedingCount := scale(position, ring.outboundCount, ring.size)
	if scale(position+1, ring.outboundCount, ring.size) > precedingCount {
		return ring.publicCount + ring.outboundOrder.invert(epoch, precedingCount)
	}
	return ring.publicOrder.invert(epoch, ring.orient(position-precedingCount))
}

// findPosition is the inverse of getRank.
func (ring *segment) findPosition(epoch uint64, rank int) (position int, isInSegment bool) {
	if rank < ring.publicCount {
		ordinal, takenCount := ring.orient(ring.publicOrder.apply(epoch, rank)), ring.size-ring.outboundCount
		if ordinal >= takenCount {
			return 0, false
		}
		return scale(ordinal, ring.size, takenCount), true
	}
	if ring.outboundCount == 0 {
		return 0, false
	}
	laterCount := ring.outboundCount - 1 - ring.outboundOrder.apply(epoch, rank-ring.publicCount)
	return ring.size - 1 - scale(laterCount, ring.size, ring.outboundCount), true
}

func (ring *segment) orient(ordinal int) int {
	if ring.isReversed {
		return ring.publicCount - 1 - ordinal
	}
	return ordinal
}

// scale returns value * numerator / denominator, rounded down.
func scale(value, numerator, denominator int) int {
	if numerator == denominator {
		return value
	}
	return int(int64(value) * int64(numerator) / int64(denominator))
}
