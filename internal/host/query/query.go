// Package query implements the language of searches, watches and stream filters. docs/api.md describes it.
package query

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// Query selects payloads. It is immutable, and its zero value selects all.
type Query struct {
	operator operator
	operands []Query
	// words are folded. operatorSubstring has one, and operatorPhrase at least one.
	words [][]byte
	// startsWord and endsWord require a word boundary on that side of an operatorSubstring.
	startsWord, endsWord bool
	language             language
	deskName             string
}

type operator uint8

const (
	operatorAnd operator = iota
	operatorOr
	operatorNot
	operatorSubstring
	operatorPhrase
	operatorLanguage
	operatorDesk
)

func combineQueries(operator operator, operands []Query) Query {
	if len(operands) == 1 {
		return operands[0]
	}
	// Detecting a language costs more than all words, so they decide first.
	var first, last []Query
	for _, operand := range operands {
		if operand.usesLanguage() {
			last = append(last, operand)
		} else {
			first = append(first, operand)
		}
	}
	return Query{operator: operator, operands: append(first, last...)}
}

// MatchAll returns the conjunction of queries.
func MatchAll(queries ...Query) Query {
	var operands []Query
	for _, operand := range queries {
		if !operand.IsEmpty() {
			operands = append(operands, operand)
		}
	}
	return combineQueries(operatorAnd, operands)
}

// MatchAny returns the disjunction of queries, which selects nothing if there are none.
func MatchAny(queries ...Query) Query { return combineQueries(operatorOr, queries) }

// MatchNone returns the query for the payloads that match none of queries.
func MatchNone(queries ...Query) Query {
	if len(queries) == 0 {
		return Query{}
	}
	return Query{operator: operatorNot, operands: []Query{MatchAny(queries...)}}
}

// IsEmpty reports whether the query has no condition.
func (query *Query) IsEmpty() bool { return query.operator == operatorAnd && len(query.operands) == 0 }

// MatchesPayload is MatchesTip for an unsigned tip.
func (query *Query) MatchesPayload(payload []byte) bool { return query.MatchesTip(payload, "") }

// MatchesTip reports whether the query selects payload, which may be any bytes. deskName is the certified name of its sender, or "".
func (query *Query) MatchesTip(payload []byte, deskName string) bool {
	if query.IsEmpty() {
		return true
	}
	folder := textFolderPool.Get().(*textFolder)
	isMatch := query.MatchesDocument(&Document{DeskName: deskName, payload: payload, folded: folder.foldPayload(payload)})
	textFolderPool.Put(folder)
	return isMatch
}

// MatchesDocument is MatchesTip for document.
func (query *Query) MatchesDocument(document *Document) bool { return query.evaluate(document, false) }

// evaluate takes whether an odd number of negations enclose the query, so that an unknown language never rejects a payload.
func (query *Query) evaluate(document *Document, isNegated bool) bool {
	for _, word := range query.words {
		if !document.mayContain(word) {
			return false
		}
	}
	switch query.operator {
	case operatorSubstring:
		return query.containsSubstring(document.folded)
	case operatorDesk:
		return query.matchesDesk(document.DeskName)
	case operatorLanguage:
		detected := document.getLanguage()
		return detected == query.language || detected == unknownLanguage && !isNegated
	case operatorPhrase:
		return containsPhrase(document.folded, query.words, document.findSpan(query.words[0]))
	case operatorNot:
		return !query.operands[0].evaluate(document, !isNegated)
	default:
		isDisjunction := query.operator == operatorOr
		for index := range query.operands {
			if query.operands[index].evaluate(document, isNegated) == isDisjunction {
				return isDisjunction
			}
		}
		return !isDisjunction
	}
}

func (query *Query) containsSubstring(text []byte) bool {
	for start, word := 0, query.words[0]; ; start++ {
		offset := findWord(text[start:], word)
		if start += offset; offset < 0 {
			return false
		}
		if (!query.startsWord || isWordBoundary(text, start)) && (!query.endsWord || isWordBoundary(text, start+len(word))) {
			return true
		}
	}
}

// containsPhrase reports whether text has words as whole words, in order, with only spaces and punctuation between them.
// The first of words occurs only within span.
func containsPhrase(text []byte, words [][]byte, span wordSpan) bool {
	for start := span.start; ; start++ {
		offset := findWord(text[start:span.end], words[0])
		if offset < 0 {
			return false
		}
		start += offset
		end, isMatch := start, true
		for index := 0; isMatch && index < len(words); index++ {
			end, isMatch = matchNextWord(text, end, words[index])
		}
		if isMatch {
			return true
		}
	}
}

// matchNextWord reports whether word is the first whole word of text from offset on, and returns its end.
func matchNextWord(text []byte, offset int, word []byte) (end int, isMatch bool) {
	for !bytes.HasPrefix(text[offset:], word) {
		character, size := utf8.DecodeRune(text[offset:])
		if size == 0 || isWordCharacter(character) {
			return 0, false
		}
		offset += size
	}
	end = offset + len(word)
	return end, isWordBoundary(text, offset) && isWordBoundary(text, end)
}

// unspacedScripts have no spaces between words, so a word may end after any of their characters.
var unspacedScripts = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, {R16: []unicode.Range16{
	{Lo: 0x3000, Hi: 0x30ff, Stride: 1}, // The marks that these blocks share, such as ー, have the script Common or Inherited.
}}}

func isWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsNumber(character) || unicode.IsMark(character)
}

func continuesWord(character rune) bool {
	return isWordCharacter(character) && (character < utf8.RuneSelf || !unicode.In(character, unspacedScripts...))
}

func isWordBoundary(text []byte, offset int) bool {
	previous, _ := utf8.DecodeLastRune(text[:offset])
	next, _ := utf8.DecodeRune(text[offset:])
	return !continuesWord(previous) || !continuesWord(next)
}
