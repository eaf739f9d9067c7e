package query

import (
	"testing"
	"unicode"
)

func checkIndexedMatch(t *testing.T, text, payload string) {
	t.Helper()
	checkMatch(t, text, payload, true)
	checkMatchesAreCandidates(t, openBlock(payload), text, payload)
}

func TestQueryIgnoresEveryKindOfDashAndInvisibleCharacter(t *testing.T) {
	for character := range unicode.MaxRune {
		if unicode.Is(unicode.Dash, character) {
			checkIndexedMatch(t, "tel-aviv", "tel"+string(character)+"aviv")
		} else if unicode.Is(unicode.Other_Default_Ignorable_Code_Point, character) && character < 0xe0090 {
			checkIndexedMatch(t, "harbor", "har"+string(character)+"bor")
		}
	}
}

func TestQueryFindsVariantsOfAWord(t *testing.T) {
	for _, test := range [][2]string{
		{"O'Brien", "O`Brien"}, {"O'Brien", "said O`Brien on Monday"}, {"O`Brien", "O‛Brien"},
		{`"Acme"`, "Acme™ filters"}, {`"Acme filters"`, "Acme™ filters"}, {`"Acme™ filters"`, "Acme™ filters"},
		{`"city council"`, "the city council¹ in May"}, {`"council"`, "councilᵃ"}, {"km2", "5 km²"}, {`"CO2"`, "CO₂"},
		{`"Acme leased 5 km2"`, "Acme™ leased 5 km² of land"}, {`"sensors found CO₂"`, "Sensors¹ found CO₂ leaks"}, {`"a b2 c d"`, "a¹ b² c³ d™"},
		{"harbor", "har\ufffcbor"}, {"dredging", "dred\U0001d159ging"}, {"council", "the city coun\x02cil met"}, {"council", "coun\x7fcil"}, {"council", "coun\u0090cil"},
		{`"city council"`, "city\x1fcouncil"}, {`"council km2"`, "coun\x02cil™ km²"},
		{`"センター"`, "センター3階"}, {`"PC"`, "モニターPC"},
		{"ガソリン", "ｶﾞｿﾘﾝ"}, {"パイプ", "\xffﾊﾟｲﾌﾟ"}, {"ｶﾞｽ", "ガス"},
	} {
		checkIndexedMatch(t, test[0], test[1])
	}
	for _, test := range [][2]string{{`"filters acme"`, "Acme™ filters"}, {"x", "Acme™"}, {"カス", "ｶﾞｽ"}, {`"council"`, "council1"}} {
		checkMatch(t, test[0], test[1], false)
	}
}
