package api

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"treecast/client"
)

// Limits on the text of a search.
const (
	maxSearchTextSize  = 256
	maxSearchTermCount = 16
)

// frequentLetters lists Latin and Cyrillic letters, each from frequent to rare. It
// only affects speed.
const frequentLetters = "eоtеaаoиiнnтsсrрhвlлdкcмuдmпfуpgwybvk"

// searchTerm is a word that is matched regardless of letter case. A vectorized
// search for one rare byte finds the few offsets that need a comparison.
type searchTerm struct {
	text []byte
	// anchors holds the last byte of each case of one letter, which ends at anchorEnd.
	anchors   []byte
	anchorEnd int
}

func parseSearchTerms(text string) ([]searchTerm, error) {
	words := strings.Fields(text)
	if len(text) > maxSearchTextSize || len(words) > maxSearchTermCount || !utf8.ValidString(text) {
		return nil, newError(client.CodeInvalidRequest, "text has %d bytes and %d words; expected UTF-8 of at most %d bytes and %d words",
			len(text), len(words), maxSearchTextSize, maxSearchTermCount)
	}
	var terms []searchTerm
	for _, word := range words {
		terms = append(terms, newSearchTerm(word))
	}
	return terms, nil
}

func newSearchTerm(word string) searchTerm {
	term, anchorLetter, highestRank := searchTerm{text: []byte(word)}, rune(0), uint(0)
	for offset, letter := range word {
		// The conversion ranks an unlisted character, with index -1, highest.
		if rank := uint(strings.IndexRune(frequentLetters, unicode.ToLower(letter))); rank >= highestRank {
			anchorLetter, highestRank, term.anchorEnd = letter, rank, offset+utf8.RuneLen(letter)
		}
	}
	for variant := anchorLetter; ; {
		if encoded := string(variant); len(encoded) == utf8.RuneLen(anchorLetter) {
			term.anchors = append(term.anchors, encoded[len(encoded)-1])
		}
		if variant = unicode.SimpleFold(variant); variant == anchorLetter {
			term.anchors = slices.Compact(term.anchors)
			return term
		}
	}
}

// occursIn does not fold the few letters whose cases differ in size, such as ß and ẞ.
func (term searchTerm) occursIn(text []byte) bool {
	for _, anchor := range term.anchors {
		for rest := text; len(rest) >= len(term.text); rest = rest[1:] {
			offset := bytes.IndexByte(rest[term.anchorEnd-1:], anchor)
			if offset < 0 || offset+len(term.text) > len(rest) {
				break
			}
			if rest = rest[offset:]; bytes.EqualFold(rest[:len(term.text)], term.text) {
				return true
			}
		}
	}
	return false
}
