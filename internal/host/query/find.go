package query

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// blockSize is the number of offsets that findWord tests at once.
const blockSize = 32

// findWord equals bytes.Index, which stops at each occurrence of the first byte and so is slow on prose.
// It compares the whole word only where two of its bytes match.
func findWord(text, word []byte) int {
	last, lastStart := len(word)-1, len(text)-len(word)+1-blockSize
	if last < 2 || lastStart < 0 {
		return bytes.Index(text, word)
	}
	// The first byte of a character is the same for most of its script.
	secondBytes, lastBytes := uint64(word[1])*eachByte, uint64(word[last])*eachByte
	for start := 0; ; start = min(start+blockSize, lastStart) {
		seconds, lasts := (*[blockSize]byte)(text[start+1:]), (*[blockSize]byte)(text[start+last:])
		// It sets the high bit of each byte at which both match, and of a few others.
		compareEight := func(offset int) uint64 {
			difference := (binary.LittleEndian.Uint64(seconds[offset:]) ^ secondBytes) | (binary.LittleEndian.Uint64(lasts[offset:]) ^ lastBytes)
			return (difference - eachByte) &^ difference & (0x80 * eachByte)
		}
		found := len(text)
		for candidates := compareEight(0)>>7 | compareEight(8)>>6 | compareEight(16)>>5 | compareEight(24)>>4; candidates != 0; candidates &= candidates - 1 {
			bit := bits.TrailingZeros64(candidates)
			if offset := start + bit>>3 + bit&7*8; offset < found && bytes.HasPrefix(text[offset:], word) {
				found = offset
			}
		}
		if found < len(text) {
			return found
		}
		if start == lastStart {
			return -1
		}
	}
}
