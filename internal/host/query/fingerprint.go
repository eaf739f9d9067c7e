package query

import (
	"crypto/sha512"
	"encoding/binary"
	"unicode"
	"unicode/utf8"

	"treecast/client"
)

// shingleSize is the number of consecutive bytes whose hash is one element of a text's set.
const shingleSize = 8

// minShingledSize is the least size of a text that can resemble a different one. A shorter one has too few shingles to exclude a collision.
const minShingledSize = 32

// ComputeFingerprint returns the one-permutation MinHash of the shingles of payload. Like a query, it ignores letter case,
// accents and invisible characters. It also ignores spaces and punctuation, unless the payload has nothing else.
func ComputeFingerprint(payload []byte) client.Fingerprint {
	folder := textFolderPool.Get().(*textFolder)
	defer textFolderPool.Put(folder)
	text := removeSeparators(folder.foldText(payload))
	if len(text) == 0 {
		text = payload
	}
	if len(text) < minShingledSize {
		digest := sha512.Sum512(text)
		return digest[:]
	}
	// A bin has the highest hash that falls into it, or 0.
	var highest [client.FingerprintSize]uint64
	for ; len(text) >= shingleSize; text = text[1:] {
		hash := binary.LittleEndian.Uint64(text) * 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>32) * 0xd6e8feb86659fd93
		bin := &highest[hash>>58%client.FingerprintSize]
		*bin = max(*bin, hash|1)
	}
	fingerprint := make(client.Fingerprint, client.FingerprintSize)
	for index, hash := range highest {
		if hash != 0 {
			fingerprint[index] = byte(1 + hash>>16%255)
		}
	}
	return fingerprint
}

// isASCIIKept is 1 for a letter or a digit of a folded text.
var isASCIIKept = func() (table [utf8.RuneSelf]uint8) {
	for character := range table {
		if isWordCharacter(rune(character)) {
			table[character] = 1
		}
	}
	return table
}()

// removeSeparators overwrites folded with its characters other than spaces and punctuation.
func removeSeparators(folded []byte) []byte {
	keptSize := 0
	for offset := 0; offset < len(folded); {
		if character := folded[offset]; character < utf8.RuneSelf {
			folded[keptSize] = character // A branch would be mispredicted at each word.
			offset, keptSize = offset+1, keptSize+int(isASCIIKept[character])
			continue
		}
		character, size := utf8.DecodeRune(folded[offset:])
		// Outside these blocks, punctuation is too rare to pay for the lookup.
		if mayBePunctuation := character < 0xc0 || 0x2000 <= character && character < 0x3040; !mayBePunctuation || !unicode.IsPunct(character) {
			keptSize += copy(folded[keptSize:], folded[offset:offset+size])
		}
		offset += size
	}
	return folded[:keptSize]
}
