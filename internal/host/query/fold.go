package query

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// variantReplacer merges the lower-case characters that writers exchange, and that no Unicode decomposition relates.
var variantReplacer = strings.NewReplacer(
	"ı", "i", "ø", "o", "ł", "l", "đ", "d", "ħ", "h", "æ", "ae", "œ", "oe",
	"‘", "'", "’", "'", "ʼ", "'", "ʻ", "'", "′", "'", "׳", "'",
	"‐", "-", "‒", "-", "–", "-", "—", "-", "−", "-",
	"\u0671", "\u0627", // alef wasla: alef
	"\u0649", "\u064a", "\u06cc", "\u064a", // alef maksura and Farsi yeh: yeh
	"\u06a9", "\u0643", // keheh: kaf
	"\u0629", "\u0647", // ta marbuta: ha
)

// optionalCharacters are ignored. The marks of other scripts, such as Indic vowel signs, distinguish words.
var optionalCharacters = []*unicode.RangeTable{unicode.Cf, unicode.Variation_Selector, {R16: []unicode.Range16{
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
	case unicode.IsDigit(character) && unicode.Is(unicode.Arabic, character):
		return '0' + character&0xf
	}
	return character
}

// foldedCharacter is the result of foldCharacter.
type foldedCharacter struct {
	original rune
	// needsNormalization: NFC may compose or reorder the character with its neighbors.
	needsNormalization bool
	folded             string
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
	return foldedCharacter{character, isOrderedMark || norm.NFC.QuickSpanString(text) < len(text), folded}
}

// textFolder maps the spellings that a query does not distinguish to the same bytes.
type textFolder struct {
	output, normalized []byte
	// cache is indexed by a character's low bits.
	cache [1 << 13]foldedCharacter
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
	if needsNormalization := folder.foldCharacters(text); needsNormalization {
		folder.normalized = norm.NFC.AppendString(folder.normalized[:0], string([]rune(string(text))))
		folder.foldCharacters(folder.normalized)
	}
	return folder.output
}

// foldCharacters sets output. An invalid byte becomes U+FFFD.
func (folder *textFolder) foldCharacters(text []byte) (needsNormalization bool) {
	output := folder.output[:0]
	for len(text) > 0 {
		if text[0] < utf8.RuneSelf {
			output = slices.Grow(output, len(text))
			size := lowerASCIIPrefix(output[len(output):][:len(text)], text)
			output, text = output[:len(output)+size], text[size:]
			continue
		}
		character, size := utf8.DecodeRune(text)
		cached := &folder.cache[uint(character)%uint(len(folder.cache))]
		if cached.original != character {
			*cached = foldCharacter(character)
		}
		needsNormalization = needsNormalization || cached.needsNormalization
		output, text = append(output, cached.folded...), text[size:]
	}
	folder.output = output
	return needsNormalization
}

const eachByte = 0x0101010101010101

// lowerASCIIPrefix copies the leading ASCII characters of text to output in lower case, and returns their number.
func lowerASCIIPrefix(output, text []byte) (size int) {
	for ; size+8 <= len(text); size += 8 {
		word := binary.LittleEndian.Uint64(text[size : size+8])
		if word&(0x80*eachByte) != 0 {
			break
		}
		binary.LittleEndian.PutUint64(output[size:size+8], lowerASCIIBytes(word))
	}
	for ; size < len(text) && text[size] < utf8.RuneSelf; size++ {
		output[size] = byte(lowerASCIIBytes(uint64(text[size])))
	}
	return size
}

// lowerASCIIBytes converts the eight ASCII characters in word to lower case.
func lowerASCIIBytes(word uint64) uint64 {
	isFromA, isAfterZ := word+(0x80-'A')*eachByte, word+(0x7f-'Z')*eachByte
	return word | (isFromA&^isAfterZ&(0x80*eachByte))>>2
}
