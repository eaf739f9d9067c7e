package query

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"

	"treecast/internal/testutil/propertytest"
)

func checkMatch(t rapid.TB, text, payload string, expected bool) {
	t.Helper()
	parsed, err := Parse(text, SyntaxSubstrings)
	if err != nil {
		t.Fatalf("Parse(%q): %v", text, err)
	}
	if parsed.MatchesPayload([]byte(payload)) != expected || parsed.MatchesDocument(NewDocument([]byte(payload))) != expected {
		t.Errorf("the match of %q with %q is not %t", text, payload, expected)
	}
}

func TestQuerySelectsPayloads(t *testing.T) {
	for _, test := range []struct{ text, matches, others string }{
		{"", "anything|\xff", ""},
		{"port fees", "FEES of the airport", "port|fees"},
		{"port AND fees", "port fees", "port and"},
		{"port or dock", "dock or port", "port"},
		{"port fees OR dock", "dock|port fees", "port"},
		{"port (fees OR dock)", "port dock|port fees", "dock"},
		{"port NOT air -sea", "port", "airport|seaport"},
		{`-(a OR b) -"c d"`, "d c", "a|b|c d"},
		{"NOT NOT a", "a", "b"},
		{"-5 e-mail", "e-mail at -5", "e-mail at 5"},
		{`"Nord Stream"-Pipeline`, "Nord-Stream-Pipeline", "Nord Stream"},
		{`"port"`, "Port|airport, port.|the port’s|\xffport", "airport|ports|port2|porté"},
		{`“city council”`, "City\r\n council|city\u00a0council|city, city-council", "council city|city councils|citycouncil|city a council"},
		{`"OR" "c++" "pay $5"`, "c++ or pay: $5", "for c++ pay $5|c or pay $5|c++ or pay $50"},
		{`":)"`, "a:)b", ": )"},
		{`"北京"`, "在北京市", "北 京"},
		{"sao paulo", "São Paulo|SA\u0303O PAULO", ""},
		{`"São Paulo"`, "sao paulo", ""},
		{"lodz tromso viet oeuvre office", "Łódź Tromsø Việt œuvre oﬃ\u00adce", ""},
		{"l'eau", "l’eau|lʼeau|l´eau|l‘eau", "leau"},
		{"l’eau", "L'EAU", ""},
		{`"محمد" احمد 2024`, "مُحَمَّد أَحْمَد ٢٠٢٤|محـــمد إحمد ۲۰۲۴", "محمود احمد 2024"},
		{"שלום", "שָׁלוֹם", ""},
		{"istanbul kızılay GROSS οδος", "İstanbul KIZILAY groß ΟΔΌΣ", ""},
		{"отчет мои", "Отчёт мои\u0301", "отчет мой|отчет мои\u0306"},
		{"하", "하나", "한|\u1112\u1161\u11ab"},
		{"か", "か", "が|か\u3099"},
		{`"कम"`, "कम है", "काम|कमी"},
	} {
		for expected, payloads := range map[bool]string{true: test.matches, false: test.others} {
			for payload := range strings.FieldsFuncSeq(payloads, func(character rune) bool { return character == '|' }) {
				checkMatch(t, test.text, payload, expected)
			}
		}
	}
}

func TestParseNamesTheError(t *testing.T) {
	for text, expected := range map[string]string{
		`a "b`: "closing quotation mark", `"`: "closing quotation mark", `""`: "is empty", `" "`: "is empty", "\u0301": "only accents",
		"(a": "closing parenthesis is missing", "a)": "no opening one", "()": `before ")"`,
		"a OR": `after "OR"`, "OR a": `before "OR"`, "a AND OR b": `before "OR"`, "NOT": `after "NOT"`, "\xff": "not UTF-8",
		strings.Repeat("a ", maxTermCount+1): "more than 64", strings.Repeat("(", maxSize+1): "1025 bytes",
	} {
		if _, err := Parse(text, SyntaxSubstrings); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.20q) returned %v; expected %q", text, err, expected)
		}
	}
}

// drawExpression returns a random query, and its result for payload according to package regexp.
func drawExpression(t *rapid.T, payload string, depth int) (text string, isMatch bool) {
	words := rapid.SliceOfN(rapid.StringMatching(`[ab]{1,5}`), 1, 3).Draw(t, "words")
	kind := rapid.IntRange(0, min(4, 1+3*depth)).Draw(t, "kind")
	switch kind {
	case 0:
		return words[0], regexp.MustCompile("(?i)" + words[0]).MatchString(payload)
	case 1:
		return `"` + strings.Join(words, " ") + `"`, regexp.MustCompile(`(?i)\b` + strings.Join(words, `\W+`) + `\b`).MatchString(payload)
	}
	left, isLeftMatch := drawExpression(t, payload, depth-1)
	right, isRightMatch := drawExpression(t, payload, depth-1)
	switch kind {
	case 2:
		return "NOT " + left, !isLeftMatch
	case 3:
		return "(" + left + " " + right + ")", isLeftMatch && isRightMatch
	}
	return "(" + left + " OR " + right + ")", isLeftMatch || isRightMatch
}

func TestQueryEqualsRegularExpressions(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		payload := rapid.StringMatching(`([abAB]{1,4}[ ,\n]{0,2}){0,20}`).Draw(t, "payload")
		for range 20 {
			text, expected := drawExpression(t, payload, 2)
			checkMatch(t, text, payload, expected)
		}
	})
}

func TestFindWordEqualsIndex(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		letters := rapid.SampledFrom([]byte("bc\x80"))
		size := rapid.IntRange(0, 5*blockSize).Draw(t, "size")
		text := rapid.SliceOfN(letters, size, size).Draw(t, "text")
		for range 50 {
			if word := rapid.SliceOfN(letters, 0, 7).Draw(t, "word"); findWord(text, word) != bytes.Index(text, word) {
				t.Fatalf("findWord returned %d; expected %d", findWord(text, word), bytes.Index(text, word))
			}
		}
	})
}

func TestAllCasesAndNormalFormsOfACharacterFoldAlike(t *testing.T) {
	for character := range unicode.MaxRune {
		text := string(character)
		for _, other := range []string{string(unicode.SimpleFold(character)), norm.NFD.String(text)} {
			if other != text && !bytes.Equal(foldText([]byte(text)), foldText([]byte(other))) {
				t.Errorf("%+q and %+q fold differently", text, other)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`HaRbor -(z OR "the end")`, []byte("the harbOR"))
	f.Add("ποΣ ПОРТ", []byte("\xffπος порт"))
	f.Add("@az[`az{", []byte("x@AZ[`aZ{"))
	f.Add("ᾳ «İß»", []byte("ΑΙ iss"))
	f.Fuzz(func(t *testing.T, text string, payload []byte) {
		if parsed, err := Parse(text, SyntaxSubstrings); err == nil {
			checkMatch(t, text, string(payload), parsed.MatchesPayload(payload))
		}
		if folded := foldText(payload); !utf8.Valid(folded) {
			t.Errorf("%q folds to %q, which is not UTF-8", payload, folded)
		}
		words, err := ParseWords(text)
		if err != nil || strings.ContainsFunc(text+string(payload), func(character rune) bool { return character > unicode.MaxASCII }) {
			return
		}
		foldASCII := func(text string) string { return strings.ReplaceAll(strings.ToUpper(text), "`", "'") }
		isMissing := func(word string) bool {
			return !strings.Contains(foldASCII(string(payload)), foldASCII(word))
		}
		if expected := !slices.ContainsFunc(strings.Fields(text), isMissing); words.MatchesPayload(payload) != expected {
			t.Errorf("the match of the words %q with %q is not %t", text, payload, expected)
		}
	})
}
