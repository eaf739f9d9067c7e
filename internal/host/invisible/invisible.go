// Package invisible finds characters that draw nothing or reorder their neighbors. They
// can mark one copy of a document, and so identify who leaked it.
package invisible

import (
	"regexp"
	"sync"
	"unicode/utf8"
)

// The parts of Pattern.
const (
	// Control and format characters, and Unicode's other default ignorable code points.
	invisibleCharacter = `[\p{Cc}\p{Cf}\p{Zl}\p{Zp}` +
		"\u034f\u115f\u1160\u17b4\u17b5\u180b-\u180f\u2065\u3164\ufe00-\ufe0f\uffa0\ufff0-\ufff8\U000e0000-\U000e0fff]"
	whiteSpace = `\r?\n|\t`
	// The format characters that have a glyph, such as the Arabic number sign.
	visibleFormatCharacter = "[\u0600-\u0605\u06dd\u070f\u0890\u0891\u08e2\U000110bd\U000110cd\U00013430-\U0001343f]"
	// The spelling of these scripts needs the zero-width joiner or non-joiner: Arabic to
	// Sinhala, Myanmar, Khmer, Mongolian, and the Arabic presentation forms.
	joinedLetter = "[\u0620-\u0dff\u1000-\u109f\u1780-\u17b3\u17b6-\u17ff\u1820-\u18af" +
		"\ufb50-\ufdff\ufe70-\ufefc][\u200c\u200d]"
	// A pictograph may have a variation selector or a skin tone.
	pictograph = `[\p{So}` + "\u203c\u2049\u2139\u2194\u25fb-\u25fe\u2934\u2935\u3030\u303d\U0001f000-\U0001faff]" +
		"[\ufe0e\ufe0f\U0001f3fb-\U0001f3ff]?"
	emoji = pictograph + "(?:\u200d" + pictograph + ")*|[0-9#*]\ufe0f\u20e3"
)

// Pattern is a regular expression for both package regexp and JavaScript with the flag u.
// Group 1 is one invisible character. A match without it is a sequence that correct text needs.
const Pattern = whiteSpace + "|" + joinedLetter + "|" + visibleFormatCharacter + "|" + emoji +
	"|(" + invisibleCharacter + ")"

var getExpression = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(Pattern) })

// FindOffsets returns the byte offset of each invisible character of payload, in ascending order.
func FindOffsets(payload []byte) (offsets []int) {
	for _, match := range getExpression().FindAllSubmatchIndex(payload, -1) {
		if start := match[2]; start >= 0 {
			offsets = append(offsets, start)
		}
	}
	return offsets
}

// FindCharacters returns the invisible characters of payload, in order. It skips bytes that are not UTF-8.
func FindCharacters(payload []byte) (characters []rune) {
	for _, offset := range FindOffsets(payload) {
		character, _ := utf8.DecodeRune(payload[offset:])
		characters = append(characters, character)
	}
	return characters
}
