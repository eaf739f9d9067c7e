package availability

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"treecast/internal/clock"
)

// deltaMarker takes the place of the version in the difference between two bitmaps
// of one size:
//
//	marker(1) base serial(varint) { count of unchanged bytes(varint) new byte(1) }
//
// The signature is checked on the bitmap that results.
const deltaMarker = 0

// EncodeNewest returns the newest bitmap for a node that holds the one with
// baseSerial, as a delta if that is shorter, or its certificate if it is that one. It
// returns the proof of a conflict instead, and nil if it has nothing.
func (tracker *Tracker) EncodeNewest(now clock.Network, baseSerial uint64) []byte {
	if tracker.HasConflict() {
		return slices.Concat([]byte{certificateMarker}, tracker.conflict.first[:], tracker.conflict.second[:])
	}
	newest, base := tracker.GetNewest(now), tracker.findBitmap(baseSerial)
	if newest == nil {
		return nil
	}
	if base == newest {
		return append([]byte{certificateMarker}, new(newest.buildCertificate())[:]...)
	}
	if base == nil || len(base.encoded) != len(newest.encoded) {
		return newest.encoded
	}
	delta, next := binary.AppendUvarint([]byte{deltaMarker}, baseSerial), 0
	for offset, value := range newest.encoded {
		if value != base.encoded[offset] {
			delta, next = append(binary.AppendUvarint(delta, uint64(offset-next)), value), offset+1
		}
	}
	if len(delta) >= len(newest.encoded) {
		return newest.encoded
	}
	return delta
}

// expandDelta returns the encoding of the bitmap that a result of EncodeNewest stands for.
func (tracker *Tracker) expandDelta(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 || encoded[0] != deltaMarker {
		return encoded, nil
	}
	baseSerial, size := binary.Uvarint(encoded[1:])
	base := tracker.findBitmap(baseSerial)
	if size <= 0 || base == nil {
		return nil, fmt.Errorf("availability delta refers to the unknown bitmap %d", baseSerial)
	}
	expanded := slices.Clone(base.encoded)
	for changes, remaining := encoded[1+size:], expanded; len(changes) > 0; {
		unchangedCount, size := binary.Uvarint(changes)
		if size <= 0 || size == len(changes) || unchangedCount >= uint64(len(remaining)) {
			return nil, errors.New("availability delta is truncated or exceeds its base")
		}
		remaining[unchangedCount] = changes[size]
		changes, remaining = changes[size+1:], remaining[unchangedCount+1:]
	}
	return expanded, nil
}

func (tracker *Tracker) findBitmap(serial uint64) *Bitmap {
	if index := slices.IndexFunc(tracker.bitmaps, func(held *Bitmap) bool { return held.Serial() == serial }); index >= 0 {
		return tracker.bitmaps[index]
	}
	return nil
}
