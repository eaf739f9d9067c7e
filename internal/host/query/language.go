package query

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"unicode"

	"github.com/RadhiFadlillah/whatlanggo"
)

type language = whatlanggo.Lang

const (
	languagePrefix           = "lang:"
	unknownLanguage language = -1
	// languageSampleSize bytes of a payload decide its language. journal/beats.md has the error rates of this and the next constant.
	languageSampleSize    = 512
	minLanguageConfidence = 0.4
)

// parseLanguage takes a code of ISO 639-1 or 639-3.
func parseLanguage(code string) (Query, error) {
	for candidate := range whatlanggo.Langs {
		if code != "" && (candidate.Iso6391() == code || candidate.Iso6393() == code) {
			return Query{operator: operatorLanguage, language: candidate}, nil
		}
	}
	return Query{}, fmt.Errorf("the language %.20q is unknown; expected a code such as lang:en or lang:spa, or put the word in quotation marks", code)
}

// getLanguage costs as much as about twenty calls of NewDocument, once.
func (document *Document) getLanguage() language {
	document.languageOnce.Do(func() {
		runtime.Gosched() // A node has one processor, and its relay must not wait for a run of detections.
		sample := string(bytes.ToValidUTF8(document.payload[:min(len(document.payload), languageSampleSize)], []byte(" ")))
		isKana := func(character rune) bool { return unicode.In(character, unicode.Hiragana, unicode.Katakana) }
		switch detected := whatlanggo.Detect(sample); {
		case detected.Confidence <= minLanguageConfidence:
			document.language = unknownLanguage
		case detected.Lang == whatlanggo.Cmn && strings.ContainsFunc(sample, isKana): // The library takes the most frequent script.
			document.language = whatlanggo.Jpn
		default:
			document.language = detected.Lang
		}
	})
	return document.language
}

// usesLanguage reports whether the query has a condition on the language.
func (query *Query) usesLanguage() bool {
	for index := range query.operands {
		if query.operands[index].usesLanguage() {
			return true
		}
	}
	return query.operator == operatorLanguage
}
