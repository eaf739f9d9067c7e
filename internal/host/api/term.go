package api

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"treecast/client"
)

// Limits on the text of a search.
const (
	maxSearchTextSize  = 256
	maxSearchTermCount = 16
)

// dotRemover makes one letter of i, ı and the folded İ, because the case pairs of I depend on the language.
var dotRemover = strings.NewReplacer("ı\u0307", "i", "i\u0307", "i", "ı", "i")

// foldText returns the same string for texts that differ only in letter case and Unicode normal form.
func foldText(text string) string {
	// ToLower merges the Cherokee cases, which Fold exchanges.
	return norm.NFC.String(dotRemover.Replace(strings.ToLower(cases.Fold().String(norm.NFD.String(strings.ToValidUTF8(text, "\ufffd"))))))
}

// searchTerm is a word that is matched regardless of letter case and normal form.
type searchTerm struct {
	folded   string
	skeleton []byte
}

// termMatcher finds all of its terms in a text. foldText is slow, so it first compares
// skeletons: the folded characters without combining marks, which need no context.
type termMatcher struct {
	terms  []searchTerm
	buffer []byte
	// cache is indexed by a character's low bits.
	cache [1 << 13]struct {
		character rune
		skeleton  string
	}
}

func parseSearchTerms(text string) (*termMatcher, error) {
	words := strings.Fields(text)
	if len(text) > maxSearchTextSize || len(words) > maxSearchTermCount || !utf8.ValidString(text) {
		return nil, newError(client.CodeInvalidRequest, "text has %d bytes and %d words; expected UTF-8 of at most %d bytes and %d words",
			len(text), len(words), maxSearchTextSize, maxSearchTermCount)
	}
	matcher := &termMatcher{}
	for _, word := range words {
		matcher.terms = append(matcher.terms, searchTerm{foldText(word), bytes.Clone(matcher.computeSkeleton([]byte(word)))})
	}
	return matcher, nil
}

// computeSkeleton returns a slice that is valid until the next call. It omits invalid bytes and U+FFFD.
func (matcher *termMatcher) computeSkeleton(text []byte) []byte {
	skeleton := matcher.buffer[:0]
	for len(text) > 0 {
		if len(text) >= 8 && binary.LittleEndian.Uint64(text)&(0x80*eachByte) == 0 {
			skeleton, text = binary.LittleEndian.AppendUint64(skeleton, lowerASCIIBytes(binary.LittleEndian.Uint64(text))), text[8:]
			continue
		}
		if first := text[0]; first < utf8.RuneSelf {
			skeleton, text = append(skeleton, byte(lowerASCIIBytes(uint64(first)))), text[1:]
			continue
		}
		character, size := utf8.DecodeRune(text)
		if text = text[size:]; character == utf8.RuneError {
			continue
		}
		cached := &matcher.cache[int(character)%len(matcher.cache)]
		if cached.character != character {
			cached.character, cached.skeleton = character, strings.Map(dropCombiningMark, norm.NFD.String(foldText(string(character))))
		}
		skeleton = append(skeleton, cached.skeleton...)
	}
	matcher.buffer = skeleton
	return skeleton
}

const eachByte = 0x0101010101010101

// lowerASCIIBytes converts the eight ASCII characters in word to lower case.
func lowerASCIIBytes(word uint64) uint64 {
	isFromA, isAfterZ := word+(0x80-'A')*eachByte, word+(0x7f-'Z')*eachByte
	return word | (isFromA&^isAfterZ&(0x80*eachByte))>>2
}

func dropCombiningMark(character rune) rune {
	if norm.NFD.PropertiesString(string(character)).CCC() != 0 {
		return -1
	}
	return character
}

// mayMatch is false only if matchesText is false for every part of text.
func (matcher *termMatcher) mayMatch(text []byte) bool {
	if len(matcher.terms) == 0 {
		return true
	}
	skeleton := matcher.computeSkeleton(text)
	return !slices.ContainsFunc(matcher.terms, func(term searchTerm) bool { return !bytes.Contains(skeleton, term.skeleton) })
}

func (matcher *termMatcher) matchesText(text []byte) bool {
	if len(matcher.terms) == 0 {
		return true
	}
	if !matcher.mayMatch(text) {
		return false
	}
	runtime.Gosched() // A node has one processor, and its relay must not wait for a search.
	folded := foldText(string(text))
	return !slices.ContainsFunc(matcher.terms, func(term searchTerm) bool { return !strings.Contains(folded, term.folded) })
}
