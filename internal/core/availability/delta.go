package availability

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// deltaMarker takes the place of the version in the difference between a bitmap and the
// previous one of its Stream, if both have one size:
//
//	marker(1) signatures and countersigner(132) { count of unchanged bytes(varint) new byte(1) }
//
// The signatures are checked on the bitmap that results.
const deltaMarker = 0

// delta leads from base to result. Most links of a node carry the same one.
type delta struct{ base, result, encoded []byte }

func isSameSlice(first, second []byte) bool {
	return len(first) > 0 && len(first) == len(second) && &first[0] == &second[0]
}

// encodeDelta returns the difference from base to result if that is shorter than result.
func (tracker *Tracker) encodeDelta(base, result []byte) []byte {
	if last := tracker.lastDelta; isSameSlice(last.base, base) && isSameSlice(last.result, result) {
		return last.encoded
	}
	if len(base) != len(result) {
		return result
	}
	signedSize, next := len(result)-signaturesSize, 0
	encoded := append([]byte{deltaMarker}, result[signedSize:]...)
	for offset, value := range result[:signedSize] {
		if value != base[offset] {
			encoded, next = append(binary.AppendUvarint(encoded, uint64(offset-next)), value), offset+1
		}
	}
	if len(encoded) >= len(result) {
		return result
	}
	tracker.lastDelta = delta{base, result, encoded}
	return encoded
}

// expandDelta is the inverse of encodeDelta.
func (tracker *Tracker) expandDelta(base, encoded []byte) ([]byte, error) {
	if len(encoded) == 0 || encoded[0] != deltaMarker {
		return encoded, nil
	}
	if last := tracker.lastDelta; isSameSlice(last.base, base) && bytes.Equal(last.encoded, encoded) {
		return last.result, nil
	}
	if len(base) == 0 || len(encoded) <= signaturesSize {
		return nil, errors.New("availability delta has no base or no signature")
	}
	signedSize := len(base) - signaturesSize
	expanded := slices.Concat(base[:signedSize], encoded[1:1+signaturesSize])
	for changes, remaining := encoded[1+signaturesSize:], expanded[:signedSize]; len(changes) > 0; {
		unchangedCount, size := binary.Uvarint(changes)
		if size <= 0 || size == len(changes) || unchangedCount >= uint64(len(remaining)) {
			return nil, errors.New("availability delta is truncated or exceeds its base")
		}
		remaining[unchangedCount] = changes[size]
		changes, remaining = changes[size+1:], remaining[unchangedCount+1:]
	}
	return expanded, nil
}
