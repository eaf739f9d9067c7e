package query

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/testutil/propertytest"
)

func TestWholeWordsEqualRegularExpressions(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		payload := rapid.StringMatching(`([abAB]{1,5}[ ,\n]{0,2}){0,20}`).Draw(t, "payload")
		block := openBlock(payload)
		for range 20 {
			text := rapid.StringMatching(`\*?[ab]{1,5}\*?`).Draw(t, "text")
			parsed, err := Parse(text, SyntaxWholeWords)
			expected := regexp.MustCompile(`(?i)\b` + strings.ReplaceAll(text, "*", `\w*`) + `\b`).MatchString(payload)
			if err != nil || parsed.MatchesDocument(NewDocument([]byte(payload))) != expected {
				t.Fatalf("the match of %q is not %t; error: %v", text, expected, err)
			}
			if candidates := NewPlan(parsed, nil).SelectCandidates(block, 1); expected && !candidates.HasDocument(0) {
				t.Fatalf("the index excludes the match of %q", text)
			}
		}
	})
}

func TestUnknownLanguageIsNeverRejected(t *testing.T) {
	const (
		english  = "The harbor authority has backdated the permit, and the deputy mayor has known about it since the beginning of March."
		german   = "Die Hafenbehörde hat die Genehmigung zurückdatiert, und der Bürgermeister wusste schon seit Anfang März davon."
		japanese = "港湾局が浚渫許可証発行日付を改竄"
		unknown  = "4711"
	)
	for text, expected := range map[string][4]bool{
		"lang:de": {false, true, false, true}, "-LANG:DEU": {true, false, true, true}, "NOT (lang:en OR NOT lang:ja)": {false, false, true, true},
		"lang:en harbor": {true, false, false, false}, `"lang:de"`: {},
	} {
		for index, payload := range []string{english, german, japanese, unknown} {
			checkMatch(t, text, payload, expected[index])
		}
	}
	parsed, _ := Parse("lang:de", SyntaxSubstrings)
	if excluded := MatchNone(parsed); NewPlan(parsed, nil) != nil || !excluded.MatchesPayload([]byte(unknown)) {
		t.Error("the index or an exclusion rejects a payload of unknown language")
	}
	if _, err := Parse("lang:xx", SyntaxSubstrings); err == nil {
		t.Error("an unknown code is accepted")
	}
}
