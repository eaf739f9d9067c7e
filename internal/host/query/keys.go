package query

import (
	"encoding/binary"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"treecast/internal/host/postings"
)

// The search index reads a folded text as symbols: three for a wide character, and one for any other. Each 4-gram between
// two spaces is a key: a head of 8 bits for its first symbol, and a tail of 5 bits for each other, or 0 at the space.
// So the keys that start with a shorter term are a range. The last three heads start keys of other kinds.
const (
	tailBits  = 5
	headShift = 3 * tailBits

	// The heads of ASCII characters come first.
	firstAlphabetHead = 68
	firstWideHead     = 125

	// These are followed by 15 bits of the hash of a whole word, and of two consecutive ones.
	firstWordKey postings.Key = 253 << headShift
	firstPairKey postings.Key = 254 << headShift
	// UnindexedKey marks a document that is a candidate of every search. It is followed by a key for each
	// block of 128 characters after ASCII, which separates the alphabets that share heads.
	UnindexedKey postings.Key = 255 << headShift
	firstTagKey               = UnindexedKey + 1<<14

	// firstWideCharacter starts the ideographs, syllables and emoji, which are too many for one symbol.
	firstWideCharacter = 0x3100

	// KeyVersion must change with the keys of any text, so that a stored index is rebuilt.
	KeyVersion = "3 " + unicode.Version + " " + norm.Version
)

// characterCode is the result of encodeCharacter. The tail of a space or a control character is 0.
type characterCode struct {
	character               rune
	head, tail              uint8
	isInWord, continuesWord bool
}

func encodeCharacter(character rune) characterCode {
	head := firstWideHead + character%128
	switch {
	case character <= ' ':
		return characterCode{character: character}
	case character < 'A':
		head = character - '!'
	case character <= '~': // A folded text has no capitals.
		head = character - '!' - 26
	case character < firstWideCharacter:
		head = firstAlphabetHead + character%(firstWideHead-firstAlphabetHead)
	}
	letterIndex := character // Unused and rare letters are skipped, so that no two frequent ones share a tail.
	if 'ы' <= character && character <= 'я' {
		letterIndex--
	} else if '\u0641' <= character && character <= '\u064a' {
		letterIndex -= 6
	}
	return characterCode{character, uint8(head), uint8(1 + letterIndex%31), isWordCharacter(character), continuesWord(character)}
}

// KeyExtractor computes the keys of the search index. Its zero value is ready for use.
type KeyExtractor struct {
	// codes are those of the latest text.
	codes []characterCode
	// cache is indexed by a character's low bits.
	cache [1 << 12]characterCode
}

// AppendKeys appends the keys of payload, which may be any bytes.
func (extractor *KeyExtractor) AppendKeys(keys []postings.Key, payload []byte) []postings.Key {
	folder := textFolderPool.Get().(*textFolder)
	defer textFolderPool.Put(folder)
	keys = extractor.decodeText(keys, folder.foldPayload(payload))
	return extractor.appendWordKeys(extractor.appendGramKeys(keys))
}

// decodeText sets codes, and appends the keys of their blocks.
func (extractor *KeyExtractor) decodeText(keys []postings.Key, folded []byte) []postings.Key {
	codes, previousBlock := extractor.codes[:0], rune(0)
	for offset := 0; offset < len(folded); offset++ {
		character := max(rune(folded[offset]), ' ')
		if character >= utf8.RuneSelf {
			var size int
			character, size = utf8.DecodeRune(folded[offset:])
			if offset += size - 1; character < firstWideCharacter && character/128 != previousBlock {
				previousBlock = character / 128
				keys = append(keys, UnindexedKey+postings.Key(previousBlock))
			}
		}
		code := &extractor.cache[uint(character)%uint(len(extractor.cache))]
		if code.character != character {
			*code = encodeCharacter(character)
		}
		codes = append(codes, *code)
	}
	extractor.codes = codes
	return keys
}

// appendGramKeys appends the 4-gram of each of codes other than a space, the last one first.
func (extractor *KeyExtractor) appendGramKeys(keys []postings.Key) []postings.Key {
	count, tails := len(keys), postings.Key(0)
	keys = slices.Grow(keys, len(extractor.codes))[:count+len(extractor.codes)]
	for _, code := range slices.Backward(extractor.codes) {
		if code.character >= firstWideCharacter {
			tails = postings.Key(code.character/128%1024)<<tailBits | tails>>(2*tailBits)
		}
		keys[count] = postings.Key(code.head)<<headShift | tails
		// A branch would be mispredicted at each word.
		keyCount := (postings.Key(code.tail) + 31) / 32
		count, tails = count+int(keyCount), (postings.Key(code.tail)<<(2*tailBits)|tails>>tailBits)&-keyCount
	}
	return keys[:count]
}

// appendWordKeys appends the keys of the whole words of codes, and of their pairs. In a pair, a character of an unspaced script is a word.
func (extractor *KeyExtractor) appendWordKeys(keys []postings.Key) []postings.Key {
	const multiplier = 0x9e3779b97f4a7c15
	var hash, previousHash uint64 // 0 stands for no word.
	endWord := func() {
		if previousHash != 0 {
			keys = append(keys, firstPairKey+postings.Key((previousHash>>32^hash)*multiplier>>(64-headShift)))
		}
		hash, previousHash = 0, hash
	}
	for _, code := range append(extractor.codes, characterCode{}) {
		if hash != 0 && !code.continuesWord {
			keys = append(keys, firstWordKey+postings.Key(hash>>(64-headShift)))
			endWord()
		}
		if code.isInWord {
			if hash = (hash^uint64(code.character))*multiplier | 1; !code.continuesWord {
				endWord()
			}
		}
	}
	return keys
}

// GetTagKey returns the key of a channel. It takes at least two bytes of the tag.
func GetTagKey(tag []byte) postings.Key {
	return firstTagKey + postings.Key(binary.BigEndian.Uint16(tag)>>2)
}

// listKeyRanges returns ranges of which each match of a substring or a phrase has a key each.
func (extractor *KeyExtractor) listKeyRanges(term Query) (ranges []postings.KeyRange) {
	var joined []byte
	for _, word := range term.words {
		joined = append(append(joined, word...), ' ')
	}
	keys := extractor.decodeText(nil, joined)
	if term.operator == operatorPhrase {
		keys = extractor.appendWordKeys(keys)
	}
	for _, key := range keys {
		ranges = append(ranges, postings.KeyRange{First: key, Last: key})
	}
	grams, symbolCount := extractor.appendGramKeys(nil), 0
	for index, code := range slices.Backward(extractor.codes) {
		if code.tail == 0 {
			symbolCount = 0
			continue
		}
		isWide := code.character >= firstWideCharacter
		if symbolCount++; isWide {
			symbolCount += 2
		}
		// A match may continue after the term. An earlier 4-gram covers the other partial ones.
		if symbolCount >= 4 || isWide || index == 0 || extractor.codes[index-1].tail == 0 {
			ranges = append(ranges, postings.KeyRange{First: grams[0], Last: grams[0] + 1<<(max(4-symbolCount, 0)*tailBits) - 1})
		}
		grams = grams[1:]
	}
	return ranges
}
