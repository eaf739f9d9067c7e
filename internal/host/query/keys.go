package query

import (
	"encoding/binary"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"treecast/internal/host/postings"
)

// The search index reads a folded text as a sequence of symbols: one for a letter or digit, three for an ideograph, and a
// separator at each end of a word, unless its script has no spaces. A key is a 4-gram: a head of 8 bits for the first symbol,
// and a tail of 5 bits for each other. So the keys that start with a shorter term are a range.
const (
	tailBits  = 5
	headShift = 3 * tailBits

	// The heads of ASCII digits and letters are between separatorHead and firstAlphabetHead.
	separatorHead     = 0
	firstAlphabetHead = 37
	firstWideHead     = 126
	tagHead           = 254

	// UnindexedKey marks a document that is a candidate of every search.
	UnindexedKey postings.Key = 255 << headShift

	// firstWideCharacter starts the ideographs and syllabaries, which have too many characters for one symbol.
	firstWideCharacter = 0x3100

	// KeyVersion must change with the keys of any text, so that a stored index is rebuilt.
	KeyVersion = "1 " + unicode.Version + " " + norm.Version
)

type characterClass uint8

const (
	classPunctuation characterClass = iota
	classSpaced
	classUnspaced
)

// characterCode is the result of encodeCharacter.
type characterCode struct {
	character  rune
	class      characterClass
	head, tail uint8
}

func encodeCharacter(character rune) characterCode {
	code := characterCode{character, classSpaced, uint8(firstWideHead + character%(tagHead-firstWideHead)), uint8(1 + character%31)}
	switch {
	case !isWordCharacter(character):
		code.class = classPunctuation
		return code
	case character <= '9':
		code.head = uint8(1 + character - '0')
	case character < utf8.RuneSelf:
		code.head = uint8(10 + character%32)
	case character < firstWideCharacter:
		code.head = uint8(firstAlphabetHead + character%(firstWideHead-firstAlphabetHead))
	}
	if unicode.In(character, unspacedScripts...) {
		code.class = classUnspaced
	}
	return code
}

// getWideTails returns the two tails that follow the head of a wide character or of punctuation.
func (code *characterCode) getWideTails() (second, third uint8) {
	return uint8(code.character >> 7 % 32), uint8(code.character >> 12 % 32)
}

// symbol starts no key if its head is tagHead.
type symbol struct{ head, tail uint8 }

// KeyExtractor computes the keys of the search index. Its zero value is ready for use.
type KeyExtractor struct {
	symbols []symbol
	// cache is indexed by a character's low bits.
	cache [1 << 12]characterCode
}

// AppendKeys appends the keys of payload, which may be any bytes.
func (extractor *KeyExtractor) AppendKeys(keys []postings.Key, payload []byte) []postings.Key {
	folder := textFolderPool.Get().(*textFolder)
	defer textFolderPool.Put(folder)
	keys = extractor.splitSymbols(keys, folder.foldText(payload))
	extractor.symbols = append(extractor.symbols, symbol{}, symbol{}, symbol{})
	return appendGramKeys(keys, extractor.symbols)
}

// splitSymbols sets symbols, and appends a key for each punctuation character other than a space.
func (extractor *KeyExtractor) splitSymbols(keys []postings.Key, folded []byte) []postings.Key {
	symbols, previousClass := extractor.symbols[:0], classUnspaced
	for _, character := range string(folded) {
		code := &extractor.cache[uint(character)%uint(len(extractor.cache))]
		if code.character != character || code.head == separatorHead {
			*code = encodeCharacter(character)
		}
		if (code.class == classSpaced) != (previousClass == classSpaced) && (len(symbols) == 0 || symbols[len(symbols)-1].head != separatorHead) {
			symbols = append(symbols, symbol{})
		}
		if previousClass = code.class; code.class != classPunctuation {
			if symbols = append(symbols, symbol{code.head, code.tail}); character >= firstWideCharacter {
				second, third := code.getWideTails()
				symbols = append(symbols, symbol{tagHead, second}, symbol{tagHead, third})
			}
		} else if character != ' ' {
			second, third := code.getWideTails()
			keys = append(keys, buildKey(code.head, second, third, 0))
		}
	}
	if previousClass == classSpaced {
		symbols = append(symbols, symbol{})
	}
	extractor.symbols = symbols
	return keys
}

func buildKey(head, second, third, fourth uint8) postings.Key {
	return postings.Key(head)<<headShift | postings.Key(second)<<(2*tailBits) | postings.Key(third)<<tailBits | postings.Key(fourth)
}

func appendGramKeys(keys []postings.Key, symbols []symbol) []postings.Key {
	for ; len(symbols) >= 4; symbols = symbols[1:] {
		if symbols[0].head != tagHead {
			keys = append(keys, buildKey(symbols[0].head, symbols[1].tail, symbols[2].tail, symbols[3].tail))
		}
	}
	return keys
}

// GetTagKey returns the key of a channel. It takes at least two bytes of the tag.
func GetTagKey(tag []byte) postings.Key {
	return tagHead<<headShift | postings.Key(binary.BigEndian.Uint16(tag))%(1<<headShift)
}

// listKeyRanges returns ranges of which every text with the folded term has a key each.
func (extractor *KeyExtractor) listKeyRanges(term []byte, isWholeWords bool) (ranges []postings.KeyRange) {
	punctuationKeys := extractor.splitSymbols(nil, term)
	symbols := extractor.symbols
	if !isWholeWords && len(symbols) > 0 && symbols[0].head == separatorHead {
		symbols = symbols[1:]
	}
	if last := len(symbols) - 1; !isWholeWords && last >= 0 && symbols[last].head == separatorHead {
		symbols = symbols[:last]
	}
	for _, key := range append(appendGramKeys(nil, symbols), punctuationKeys...) {
		ranges = append(ranges, postings.KeyRange{First: key, Last: key})
	}
	// No 4-gram covers a shorter term, or all of a final wide character.
	if count := len(symbols); count > 0 && (count < 4 || symbols[count-1].head == tagHead) {
		var prefix [3]symbol
		size := copy(prefix[:], symbols[max(count-3, 0):])
		first := buildKey(prefix[0].head, prefix[1].tail, prefix[2].tail, 0)
		ranges = append(ranges, postings.KeyRange{First: first, Last: first + 1<<((4-size)*tailBits) - 1})
	}
	return ranges
}
