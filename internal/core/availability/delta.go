package availability

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
)

// deltaMarker takes the place of the version in the difference between a bitmap and the
// previous one of its Stream, if both have one size:
//
//	marker(1) signatures and countersigner(132) { count of unchanged bytes(varint) new byte(1) }
//
// The signatures are checked on the bitmap that results.
const deltaMarker = 0

// delta leads from base to result. It is immutable.
type delta struct{ base, result, encoded []byte }

// sharedDeltas is a direct-mapped cache of encodeDelta. Most links of a node carry the same delta, and
// the nodes of a simulation then hold one copy of each bitmap together.
var sharedDeltas [16]atomic.Pointer[delta]

// findDeltaSlot takes the signatures of the result.
func findDeltaSlot(base, signatures []byte) *atomic.Pointer[delta] {
	return &sharedDeltas[int(base[len(base)-ed25519.SignatureSize]^signatures[signaturesSize-ed25519.SignatureSize+1])%len(sharedDeltas)]
}

// encodeDelta returns the difference from base to result if that is shorter than result.
func encodeDelta(base, result []byte) []byte {
	if len(base) != len(result) {
		return result
	}
	slot := findDeltaSlot(base, result[len(result)-signaturesSize:])
	if cached := slot.Load(); cached != nil && bytes.Equal(cached.base, base) && bytes.Equal(cached.result, result) {
		return cached.encoded
	}
	signedSize, next := len(result)-signaturesSize, 0
	encoded := append([]byte{deltaMarker}, result[signedSize:]...)
	for offset, value := range result[:signedSize] {
		if value != base[offset] {
			encoded, next = append(binary.AppendUvarint(encoded, uint64(offset-next)), value), offset+1
		}
	}
	if len(encoded) >= len(result) {
		encoded = result
	}
	slot.Store(&delta{base, result, encoded})
	return encoded
}

// expandDelta is the inverse of encodeDelta.
func expandDelta(base, encoded []byte) ([]byte, error) {
	if len(encoded) == 0 || encoded[0] != deltaMarker {
		return encoded, nil
	}
	if len(base) == 0 || len(encoded) <= signaturesSize {
		return nil, errors.New("availability delta has no base or no signature")
	}
	if cached := findDeltaSlot(base, encoded[1:]).Load(); cached != nil && bytes.Equal(cached.base, base) && bytes.Equal(cached.encoded, encoded) {
		return cached.result, nil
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
