package query

import (
	"fmt"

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

// getLanguage costs about as much as NewDocument, once.
func (document *Document) getLanguage() language {
	document.languageOnce.Do(func() {
		detected, confidence := detectLanguage(document.payload[:min(len(document.payload), languageSampleSize)])
		if document.language = detected; confidence <= minLanguageConfidence {
			document.language = unknownLanguage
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
