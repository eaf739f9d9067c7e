package invisible

import (
	"strconv"
	"strings"
	"testing"
	"unicode"
)

func TestFindCharacters(t *testing.T) {
	for text, expected := range map[string]string{
		"plain\ttext\r\nwith lines\n":                                   "",
		"می\u200cخواهم, کتابِ\u200cها":                                  "\u200c\u200c",
		"क्\u200dष ශ්\u200dරී":                                          "\u200d\u200d",
		"😀\u200d😀 😀\ufe0f ■\u200d■ a\ufffcb":                            "\u200d\ufe0f\u200d\ufffc",
		"🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f": "",
		"🏴\U000e0078\U000e007f":                                         "\U000e0078\U000e007f",
		"👩🏽\u200d⚖\ufe0f ❤\ufe0f\u200d🔥 1\ufe0f\u20e3":                  "",
		"per\u200dmit con\u200ctract":                                   "\u200d\u200c",
		"дого\u200dвор 合\u200c同 e\u0301\u200dt 12\u200d3":               "\u200d\u200c\u200d\u200d",
		"a \u200d b\ufe0f 1\ufe0f ©\u200dx":                             "\u200d\ufe0f\ufe0f\u200d",
		"می\u200c\u200dخ \u061c\u200c":                                  "\u200c\u200d\u061c\u200c",
		"\ufeffa\u200b\u202e\rb\u00ad\xff\U000e0041":                    "\ufeff\u200b\u202e\r\u00ad\U000e0041",
	} {
		if found := string(FindCharacters([]byte(text))); found != expected {
			t.Errorf("FindCharacters(%+q) = %+q; expected %+q", text, found, expected)
		}
	}
}

func TestEveryIgnorableCharacterIsFoundInALatinWord(t *testing.T) {
	tables := []*unicode.RangeTable{
		unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector, unicode.Bidi_Control, unicode.Join_Control,
	}
	for character := range unicode.MaxRune {
		if unicode.In(character, tables...) && len(FindCharacters([]byte("a"+string(character)+"b"))) != 1 {
			t.Errorf("%U is not found", character)
		}
	}
}

func TestNoStandardEmojiIsFound(t *testing.T) {
	for line := range strings.Lines(EmojiList) {
		var sequence []rune
		for code := range strings.FieldsSeq(strings.ReplaceAll(line, "tone", "1F3FD")) {
			value, _ := strconv.ParseInt(code, 16, 32)
			sequence = append(sequence, rune(value))
		}
		// A digit's variation selector is found unless the digit is in a keycap.
		isExempt := line[0] == '#' || sequence[0] <= '9' && len(sequence) == 2
		if !isExempt && len(FindCharacters([]byte(string(sequence)))) > 0 {
			t.Errorf("%U has invisible characters", sequence)
		}
	}
}
