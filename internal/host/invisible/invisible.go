// Package invisible finds characters that draw nothing or reorder their neighbors. They
// can mark one copy of a document, and so identify who leaked it.
package invisible

import (
	_ "embed"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"
)

// The parts of Pattern.
const (
	// Control and format characters, Unicode's other default ignorable code points, and symbols without a glyph.
	invisibleCharacter = `[\p{Cc}\p{Cf}\p{Zl}\p{Zp}` +
		"\u034f\u115f\u1160\u17b4\u17b5\u180b-\u180f\u2065\u3164\ufe00-\ufe0f\uffa0\ufff0-\ufff8\ufffc\U0001d159\U000e0000-\U000e0fff]"
	whiteSpace = `\r?\n|\t`
	// The format characters that have a glyph, such as the Arabic number sign.
	visibleFormatCharacter = "[\u0600-\u0605\u06dd\u070f\u0890\u0891\u08e2\U000110bd\U000110cd\U00013430-\U0001343f]"
	// The spelling of these scripts needs the zero-width joiner or non-joiner: Arabic to
	// Sinhala, Myanmar, Khmer, Mongolian, and the Arabic presentation forms.
	joinedLetter = "[\u0620-\u0dff\u1000-\u109f\u1780-\u17b3\u17b6-\u17ff\u1820-\u18af" +
		"\ufb50-\ufdff\ufe70-\ufefc]([\u200c\u200d])"
	// A pictograph may have a variation selector, a skin tone, or the tags of a flag.
	pictograph = "[\u00a9\u00ae\u203c\u2049\u2122-\u2bff\u3030\u303d\u3297\u3299\U0001f000-\U0001faff]" +
		"(?:[\ufe0e\ufe0f\U0001f3fb-\U0001f3ff]|[\U000e0061-\U000e007a]+\U000e007f)?"
	emoji = pictograph + "(?:\u200d" + pictograph + ")*|[0-9#*]\ufe0f\u20e3"
)

// Pattern is a regular expression for both package regexp and JavaScript with the flag u. Group 1
// is a joiner that a script's spelling may need, and group 3 any other invisible character. Group 2
// has the form of an emoji; unless EmojiList has it, each EmojiPartPattern in it is invisible.
const (
	Pattern          = whiteSpace + "|" + joinedLetter + "|" + visibleFormatCharacter + "|(" + emoji + ")|(" + invisibleCharacter + ")"
	EmojiPartPattern = "[\u200d\ufe0e\ufe0f\U000e0061-\U000e007f]"
)

// EmojiList has one line for each standard emoji that contains an invisible character: its
// hexadecimal code points, with "tone" for a skin tone.
//
//go:embed emoji.txt
var EmojiList string

var (
	getExpression          = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(Pattern) })
	getEmojiPartExpression = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(EmojiPartPattern) })
	getEmojiSet            = sync.OnceValue(func() map[string]bool {
		set := map[string]bool{}
		for line := range strings.Lines(EmojiList) {
			set[strings.TrimSpace(line)] = true
		}
		return set
	})
)

func isStandardEmoji(sequence []byte) bool {
	var codes []string
	for _, character := range string(sequence) {
		if '\U0001f3fb' <= character && character <= '\U0001f3ff' {
			codes = append(codes, "tone")
		} else {
			codes = append(codes, fmt.Sprintf("%04X", character))
		}
	}
	return getEmojiSet()[strings.Join(codes, " ")]
}

func findOffsets(payload []byte, includesSpelling bool) (offsets []int) {
	for _, match := range getExpression().FindAllSubmatchIndex(payload, -1) {
		switch joinerStart, emojiStart, emojiEnd, otherStart := match[2], match[4], match[5], match[6]; {
		case joinerStart >= 0 && includesSpelling:
			offsets = append(offsets, joinerStart)
		case otherStart >= 0:
			offsets = append(offsets, otherStart)
		case emojiStart >= 0 && !isStandardEmoji(payload[emojiStart:emojiEnd]):
			for _, part := range getEmojiPartExpression().FindAllIndex(payload[emojiStart:emojiEnd], -1) {
				offsets = append(offsets, emojiStart+part[0])
			}
		}
	}
	return offsets
}

// FindOffsets returns the byte offset of each invisible character that a reader should be shown, in
// ascending order. It omits the joiners that a script's spelling may need.
func FindOffsets(payload []byte) []int { return findOffsets(payload, false) }

// FindCharacters returns, in order, the invisible characters that a sender should be warned of: all
// outside a standard emoji. It skips bytes that are not UTF-8.
func FindCharacters(payload []byte) (characters []rune) {
	for _, offset := range findOffsets(payload, true) {
		character, _ := utf8.DecodeRune(payload[offset:])
		characters = append(characters, character)
	}
	return characters
}
