package query

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode"
	"unicode/utf8"
)

// Some characters have two readings. A word symbol can belong to its word, as in km², or follow it, as in Acme™. A blank
// character can separate two words, or lie unseen within one. A searched text has each combination of those readings.

// readingSeparator ends a phrase, and matches no query, because a folded text has no capitals.
const readingSeparator = " X "

// maxChoiceCount bounds a payload to 8 readings. Any further distinct characters share the last choice.
const maxChoiceCount = 3

// isBlankCharacter reports whether character has no glyph, but is neither white space nor ignored.
func isBlankCharacter(character rune) bool {
	return unicode.IsControl(character) && !unicode.IsSpace(character) || character == 0xfffc || character == 0x1d159
}

func hasBlankASCII(text []byte) bool {
	isBlank := func(character byte) bool { return character < utf8.RuneSelf && isBlankCharacter(rune(character)) }
	for ; len(text) >= 8; text = text[8:] {
		// Adding 1 within 7 bits turns DEL into 0, and leaves the other controls below '!'.
		word := binary.LittleEndian.Uint64(text)
		shifted := (word&(0x7f*eachByte) + eachByte) & (0x7f * eachByte)
		if ^(word|(shifted+(0x80-'!')*eachByte))&(0x80*eachByte) != 0 && slices.ContainsFunc(text[:8], isBlank) {
			return true
		}
	}
	return slices.ContainsFunc(text, isBlank)
}

// getAlternative returns the second reading of character as a mapping for bytes.Map, or character if it has none.
func (folder *textFolder) getAlternative(character rune) rune {
	switch {
	case isBlankCharacter(character):
		return -1
	case character >= utf8.RuneSelf && folder.getFoldedCharacter(character).isWordSymbol:
		return ' '
	}
	return character
}

// getChoiceKey gives all blank characters one choice.
func getChoiceKey(character rune) rune {
	if isBlankCharacter(character) {
		return 0
	}
	return character
}

// foldPayload is foldText for the text that is searched, with all of its readings.
func (folder *textFolder) foldPayload(payload []byte) []byte {
	folded := folder.foldText(payload)
	if !folder.needsNormalization && !hasBlankASCII(payload) {
		return folded
	}
	var choiceKeys []rune
	for _, character := range string(payload) {
		if len(choiceKeys) < maxChoiceCount && folder.getAlternative(character) != character && !slices.Contains(choiceKeys, getChoiceKey(character)) {
			choiceKeys = append(choiceKeys, getChoiceKey(character))
		}
	}
	if len(choiceKeys) == 0 {
		return folded
	}
	readings := slices.Clone(folded)
	for choices := 1; choices < 1<<len(choiceKeys); choices++ {
		readings = append(append(readings, readingSeparator...), folder.foldText(bytes.Map(func(character rune) rune {
			alternative := folder.getAlternative(character)
			if alternative == character {
				return character
			}
			index := slices.Index(choiceKeys, getChoiceKey(character))
			if index < 0 {
				index = maxChoiceCount - 1
			}
			if choices&(1<<index) == 0 {
				return character
			}
			return alternative
		}, payload))...)
	}
	return readings
}
