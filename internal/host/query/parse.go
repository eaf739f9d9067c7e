package query

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// These bound the time that a query takes for one payload, and the parser's recursion.
const (
	maxSize      = 1024
	maxTermCount = 64
)

const quotationMarks = `"“”„«»`

// tokenPattern matches a phrase, which may lack its closing quotation mark, a parenthesis or a word.
var tokenPattern = regexp.MustCompile(strings.ReplaceAll(`[Q][^Q]*[Q]?|[()]|[^Q()\s\v\x{85}\pZ]+`, "Q", quotationMarks))

func checkText(text string) error {
	if len(text) > maxSize {
		return fmt.Errorf("the query has %d bytes; the limit is %d", len(text), maxSize)
	}
	if !utf8.ValidString(text) {
		return errors.New("the query is not UTF-8")
	}
	return nil
}

var (
	errTooManyTerms = fmt.Errorf("the query has more than %d words and phrases", maxTermCount)
	errEmptyTerm    = errors.New("a word or phrase is empty, or has only accents and invisible characters")
	errOpenPhrase   = errors.New("a closing quotation mark is missing")
)

// ParseWords returns the query for the payloads that contain each word of text. No character is an operator.
func ParseWords(text string) (Query, error) {
	if err := checkText(text); err != nil {
		return Query{}, err
	}
	var terms []Query
	for word := range strings.FieldsSeq(text) {
		terms = append(terms, Query{operator: operatorSubstring, words: [][]byte{foldText([]byte(word))}})
	}
	if len(terms) > maxTermCount {
		return Query{}, errTooManyTerms
	}
	return MatchAll(terms...), nil
}

// Syntax selects the meaning of a word without quotation marks. Its values are stored.
type Syntax uint8

// The syntaxes.
const (
	// SyntaxWithoutLanguages is SyntaxSubstrings with lang:CODE and desk:NAME as ordinary words, as in the watches of earlier releases.
	SyntaxWithoutLanguages Syntax = iota
	// SyntaxSubstrings: a word also matches within longer ones.
	SyntaxSubstrings
	// SyntaxWholeWords: a word matches whole words, and an asterisk at either end stands for any rest.
	SyntaxWholeWords
)

// Parse returns the query of text, which is empty if text is blank. The web inbox shows its errors to the user.
//
//	disjunction = conjunction {"OR" conjunction}
//	conjunction = operand {["AND"] operand}
//	operand     = ("NOT" | "-") operand | "(" disjunction ")" | '"' phrase '"' | "lang:" code | "desk:" ('"' name '"' | name | "*") | word
func Parse(text string, syntax Syntax) (Query, error) { return parseQuery(text, syntax, false) }

// ParseStored is Parse for a query that was valid when it was stored. A term whose characters are ignored by now matches nothing.
func ParseStored(text string, syntax Syntax) (Query, error) { return parseQuery(text, syntax, true) }

func parseQuery(text string, syntax Syntax, permitsEmptyTerms bool) (Query, error) {
	if err := checkText(text); err != nil {
		return Query{}, err
	}
	parser := parser{tokens: splitTokens(text), syntax: syntax, permitsEmptyTerms: permitsEmptyTerms}
	if len(parser.tokens) == 0 {
		return Query{}, nil
	}
	parsed, err := parser.parseDisjunction()
	if err == nil && parser.peekToken() != "" {
		return Query{}, errors.New("a closing parenthesis has no opening one")
	}
	return parsed, err
}

// splitTokens turns a hyphen before a letter, a phrase or a parenthesis into NOT. That of a negative number stays.
func splitTokens(text string) (tokens []string) {
	for _, span := range tokenPattern.FindAllStringIndex(text, -1) {
		start, end := span[0], span[1]
		next, _ := utf8.DecodeRuneInString(text[start+1:])
		if text[start] == '-' && (unicode.IsLetter(next) || strings.ContainsRune(quotationMarks+"(", next)) && startsOperand(text[:start]) {
			tokens, start = append(tokens, "NOT"), start+1
		}
		if start < end {
			tokens = append(tokens, text[start:end])
		}
	}
	return tokens
}

// startsOperand is false if a hyphen after prefix joins two terms, as in "Nord Stream"-Pipeline.
func startsOperand(prefix string) bool {
	previous, size := utf8.DecodeLastRuneInString(prefix)
	return size == 0 || previous == '(' || unicode.IsSpace(previous)
}

type parser struct {
	tokens            []string
	index, termCount  int
	syntax            Syntax
	permitsEmptyTerms bool
}

// peekToken returns "" at the end.
func (parser *parser) peekToken() string {
	if parser.index == len(parser.tokens) {
		return ""
	}
	return parser.tokens[parser.index]
}

func (parser *parser) acceptToken(expected string) bool {
	isExpected := parser.peekToken() == expected
	if isExpected {
		parser.index++
	}
	return isExpected
}

func (parser *parser) parseDisjunction() (Query, error) {
	var alternatives, operands []Query
	for {
		operand, err := parser.parseOperand()
		if err != nil {
			return Query{}, err
		}
		operands = append(operands, operand)
		switch next := parser.peekToken(); {
		case next == "" || next == ")":
			return MatchAny(append(alternatives, MatchAll(operands...))...), nil
		case parser.acceptToken("OR"):
			alternatives, operands = append(alternatives, MatchAll(operands...)), nil
		default:
			parser.acceptToken("AND")
		}
	}
}

func (parser *parser) parseOperand() (Query, error) {
	token := parser.peekToken()
	if token == "" {
		return Query{}, fmt.Errorf("a word is missing after %q", parser.tokens[parser.index-1])
	}
	parser.index++
	switch token {
	case "OR", "AND", ")":
		return Query{}, fmt.Errorf("a word is missing before %q", token)
	case "NOT":
		operand, err := parser.parseOperand()
		return Query{operator: operatorNot, operands: []Query{operand}}, err
	case "(":
		group, err := parser.parseDisjunction()
		if err == nil && !parser.acceptToken(")") {
			return Query{}, errors.New("a closing parenthesis is missing")
		}
		return group, err
	}
	if parser.termCount++; parser.termCount > maxTermCount {
		return Query{}, errTooManyTerms
	}
	if code, isLanguage := strings.CutPrefix(strings.ToLower(token), languagePrefix); isLanguage && parser.syntax != SyntaxWithoutLanguages {
		return parseLanguage(code)
	}
	if len(token) >= len(deskPrefix) && strings.EqualFold(token[:len(deskPrefix)], deskPrefix) && parser.syntax != SyntaxWithoutLanguages {
		return parser.parseDesk(token[len(deskPrefix):])
	}
	term, err := parseTerm(token, parser.syntax)
	if errors.Is(err, errEmptyTerm) && parser.permitsEmptyTerms {
		return MatchAny(), nil
	}
	return term, err
}

// parseTerm parses a word or a phrase.
func parseTerm(token string, syntax Syntax) (Query, error) {
	opened := strings.TrimLeft(token, quotationMarks)
	content := strings.TrimRight(opened, quotationMarks)
	folded := bytes.TrimSpace(foldText([]byte(content)))
	switch {
	case opened != token && content == opened && (content != "" || utf8.RuneCountInString(token) == 1):
		return Query{}, errOpenPhrase
	case len(folded) == 0:
		return Query{}, errEmptyTerm
	case opened == token && syntax == SyntaxWholeWords:
		return parseWholeWord(folded), nil
	case opened == token:
		return Query{operator: operatorSubstring, words: [][]byte{folded}}, nil
	}
	// Any punctuation may separate the words of a phrase. As a first word, it would make a match take quadratic time.
	words := slices.DeleteFunc(bytes.Fields(folded), func(word []byte) bool { return !bytes.ContainsFunc(word, isWordCharacter) })
	if len(words) == 0 {
		return Query{operator: operatorSubstring, words: [][]byte{folded}}, nil
	}
	return Query{operator: operatorPhrase, words: words}, nil
}

func parseWholeWord(folded []byte) Query {
	word := bytes.Trim(folded, "*")
	switch {
	case !bytes.ContainsFunc(word, isWordCharacter):
		return Query{operator: operatorSubstring, words: [][]byte{folded}}
	case len(word) == len(folded):
		return Query{operator: operatorPhrase, words: [][]byte{word}}
	}
	return Query{operator: operatorSubstring, words: [][]byte{word}, startsWord: folded[0] != '*', endsWord: folded[len(folded)-1] != '*'}
}
