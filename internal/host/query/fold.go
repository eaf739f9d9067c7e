package query

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/width"
)

// variantReplacer merges the lower-case characters that writers exchange, and that no Unicode decomposition relates.
var variantReplacer = strings.NewReplacer(
	"ı", "i", "ø", "o", "ł", "l", "đ", "d", "ħ", "h", "æ", "ae", "œ", "oe",
	"‘", "'", "’", "'", "ʼ", "'", "ʻ", "'", "′", "'", "׳", "'",
	"`", "'", "‛", "'", "‵", "'", "ʹ", "'", "ʽ", "'", "ʾ", "'", "ʿ", "'", "ꞌ", "'", "՚", "'", // No property selects the apostrophes.
	"\u0671", "\u0627", // alef wasla: alef
	"\u0649", "\u064a", "\u06cc", "\u064a", // alef maksura and Farsi yeh: yeh
	"\u06a9", "\u0643", // keheh: kaf
	"\u0629", "\u0647", // ta marbuta: ha
)

// optionalCharacters are ignored. The marks of other scripts, such as Indic vowel signs, distinguish words.
var optionalCharacters = []*unicode.RangeTable{unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point, {R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036f, Stride: 1}, // accents
	{Lo: 0x0640, Hi: 0x0640, Stride: 1}, // tatweel
	{Lo: 0x064b, Hi: 0x065f, Stride: 1}, // Arabic vowels and hamza
	{Lo: 0x0670, Hi: 0x0670, Stride: 1}, // superscript alef
}}}

// simplifyCharacter is a mapping for strings.Map.
func simplifyCharacter(character rune) rune {
	switch {
	case unicode.In(character, optionalCharacters...), unicode.Is(unicode.Mn, character) && unicode.In(character, unicode.Arabic, unicode.Hebrew):
		return -1
	case unicode.Is(unicode.Dash, character):
		return '-'
	case unicode.IsDigit(character) && unicode.Is(unicode.Arabic, character):
		return '0' + character&0xf
	}
	return character
}

// foldedCharacter is the result of foldCharacter.
type foldedCharacter struct {
	original rune
	// needsNormalization: NFC may compose or reorder the character with its neighbors, or it has two readings.
	needsNormalization bool
	// isWordSymbol: the character is a symbol or a superscript that folds to letters or digits, such as ™ or ¹.
	isWordSymbol bool
	folded       string
}

func foldCharacter(character rune) foldedCharacter {
	text := string(character)
	// ToLower merges the Cherokee cases, which Fold exchanges.
	folded := norm.NFC.String(strings.ToLower(cases.Fold().String(norm.NFKD.String(text))))
	switch {
	case character == '´': // It is typed as an apostrophe, but decomposes to a space and an accent.
		folded = "'"
	case !strings.Contains("йїўѓќ", folded): // These are letters of their own.
		folded = norm.NFC.String(variantReplacer.Replace(strings.Map(simplifyCharacter, norm.NFD.String(folded))))
	}
	isOrderedMark := folded != "" && norm.NFC.PropertiesString(text).CCC() != 0
	isSymbol := unicode.In(character, unicode.S, unicode.No) || unicode.Is(unicode.Lm, character) && unicode.Is(unicode.Other_Lowercase, character)
	isWordSymbol := isSymbol && !norm.NFKD.IsNormalString(text) && strings.ContainsFunc(folded, isWordCharacter)
	mayCompose := norm.NFC.QuickSpanString(text) < len(text) || strings.ContainsRune(halfWidthMarks, character)
	return foldedCharacter{character, isOrderedMark || mayCompose || isWordSymbol || isBlankCharacter(character), isWordSymbol, folded}
}

// halfWidthMarks are the voiced sound marks that compose with their kana only at full width.
const halfWidthMarks = "\uff9e\uff9f"

// textFolder maps the spellings that a query does not distinguish to the same bytes.
type textFolder struct {
	output, normalized []byte
	// needsNormalization is true if it is for any character of the latest text.
	needsNormalization bool
	// cache is indexed by a character's low bits.
	cache [1 << 13]foldedCharacter
	// shortCache is indexed by a hash of a character's UTF-8, so that a hit needs no decoding.
	shortCache [1 << shortCacheBits]shortCharacter
}

const shortCacheBits = 13

// shortCharacter is a foldedCharacter of at most 8 bytes. Both texts are little-endian.
type shortCharacter struct {
	folded             uint64
	original           uint32
	foldedSize         uint8
	needsNormalization bool
}

var textFolderPool = sync.Pool{New: func() any { return new(textFolder) }}

// foldText returns the folded form of text in a new slice.
func foldText(text []byte) []byte {
	folder := textFolderPool.Get().(*textFolder)
	defer textFolderPool.Put(folder)
	return slices.Clone(folder.foldText(text))
}

// foldText returns valid UTF-8, which the next call overwrites.
func (folder *textFolder) foldText(text []byte) []byte {
	folder.needsNormalization = folder.foldCharacters(text)
	hasHalfWidthMarks := folder.needsNormalization && bytes.ContainsAny(text, halfWidthMarks)
	if hasHalfWidthMarks || folder.needsNormalization && norm.NFC.QuickSpan(text) < len(text) {
		if !utf8.Valid(text) {
			text = []byte(string([]rune(string(text))))
		}
		if hasHalfWidthMarks {
			text = width.Fold.Bytes(text)
		}
		folder.normalized = norm.NFC.Append(folder.normalized[:0], text...)
		folder.foldCharacters(folder.normalized)
	}
	return folder.output
}

// foldCharacters sets output. An invalid byte becomes U+FFFD.
func (folder *textFolder) foldCharacters(text []byte) (needsNormalization bool) {
	output := folder.output[:0]
	for len(text) > 0 {
		output = slices.Grow(output, len(text)+8)
		readSize, writtenSize, hasMark := folder.foldCachedPrefix(output[len(output):cap(output)], text)
		output, text, needsNormalization = output[:len(output)+writtenSize], text[readSize:], needsNormalization || hasMark
		for ; len(text) > 0 && text[0] < utf8.RuneSelf; text = text[1:] {
			output = append(output, byte(lowerASCIIBytes(uint64(text[0]))))
		}
		if len(text) > 0 {
			cached, size := folder.cacheCharacter(text)
			output, text, needsNormalization = append(output, cached.folded...), text[size:], needsNormalization || cached.needsNormalization
		}
	}
	folder.output = output
	return needsNormalization
}

func (folder *textFolder) getShortCharacter(original uint32) *shortCharacter {
	return &folder.shortCache[original*0x9e3779b1>>(32-shortCacheBits)]
}

func (folder *textFolder) getFoldedCharacter(character rune) *foldedCharacter {
	cached := &folder.cache[uint(character)%uint(len(folder.cache))]
	if cached.original != character {
		*cached = foldCharacter(character)
	}
	return cached
}

// cacheCharacter folds the first character of text, which has size bytes and is not ASCII.
func (folder *textFolder) cacheCharacter(text []byte) (cached *foldedCharacter, size int) {
	character, size := utf8.DecodeRune(text)
	cached = folder.getFoldedCharacter(character)
	var original, folded [8]byte
	if copy(original[:], text[:size]) > 1 && copy(folded[:], cached.folded) == len(cached.folded) {
		short := shortCharacter{binary.LittleEndian.Uint64(folded[:]), binary.LittleEndian.Uint32(original[:]), uint8(len(cached.folded)), cached.needsNormalization}
		*folder.getShortCharacter(short.original) = short
	}
	return cached, size
}

const eachByte = 0x0101010101010101

// foldCachedPrefix stops at a character that is neither ASCII nor in shortCache, or within 8 bytes of the end of text or output.
func (folder *textFolder) foldCachedPrefix(output, text []byte) (readSize, writtenSize int, needsNormalization bool) {
	for readSize+8 <= len(text) && writtenSize+8 <= len(output) {
		word, destination := binary.LittleEndian.Uint64(text[readSize:readSize+8]), output[writtenSize:writtenSize+8]
		if highBits := word & (0x80 * eachByte); highBits&0x80 == 0 {
			binary.LittleEndian.PutUint64(destination, lowerASCIIBytes(word^highBits))
			if highBits == 0 { // The next load need not wait for this one.
				readSize, writtenSize = readSize+8, writtenSize+8
			} else {
				size := bits.TrailingZeros64(highBits) / 8
				readSize, writtenSize = readSize+size, writtenSize+size
			}
			continue
		}
		size, original := 2, uint32(word)&0xffff
		if byte(word) >= 0xe0 {
			size, original = 3, uint32(word)&0xffffff
		}
		cached := folder.getShortCharacter(original)
		if cached.original != original {
			break
		}
		binary.LittleEndian.PutUint64(destination, cached.folded)
		readSize, writtenSize, needsNormalization = readSize+size, writtenSize+int(cached.foldedSize), needsNormalization || cached.needsNormalization
	}
	return readSize, writtenSize, needsNormalization
}

// lowerASCIIBytes converts the eight ASCII characters in word to lower case, and each grave accent to an apostrophe.
func lowerASCIIBytes(word uint64) uint64 {
	isFromA, isAfterZ := word+(0x80-'A')*eachByte, word+(0x7f-'Z')*eachByte
	isGrave := (word + (0x80-'`')*eachByte) &^ (word + (0x7f-'`')*eachByte) & (0x80 * eachByte)
	return (word | (isFromA&^isAfterZ&(0x80*eachByte))>>2) ^ (isGrave>>7)*('`'^'\'')
}
