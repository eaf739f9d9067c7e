package query

import "testing"

func TestDeskSelectsOnlyTheCertifiedName(t *testing.T) {
	const text = `port desk:"São Post" São Post`
	for _, test := range []struct {
		query, deskName string
		isMatch         bool
	}{
		{`desk:"São Post"`, "São Post", true},
		{"DESK:“sa\u0303o  post” port", "São Post", true},
		{`desk:"São Post"`, "", false},
		{`desk:"São Post"`, "Sao Post", false},
		{`desk:São`, "São Post", false},
		{`desk:herald`, "Herald", true},
		{`desk:*`, "Herald", true},
		{`desk:*`, "", false},
		{`port -desk:*`, "", true},
		{`port NOT desk:"São Post"`, "São Post", false},
	} {
		parsed, err := Parse(test.query, SyntaxWholeWords)
		if isMatch := parsed.MatchesTip([]byte(text), test.deskName); err != nil || isMatch != test.isMatch {
			t.Errorf("%s for the desk %q is %t with error %v; expected %t", test.query, test.deskName, isMatch, err, test.isMatch)
		}
	}
	for _, malformed := range []string{`desk:`, `desk:""`, `desk:"open`, `desk: OR port`} {
		if _, err := Parse(malformed, SyntaxWholeWords); err == nil {
			t.Errorf("%s is accepted", malformed)
		}
	}
	if stored, err := ParseStored("desk:top", SyntaxWithoutLanguages); err != nil || !stored.MatchesPayload([]byte("a desk:top")) {
		t.Errorf("an earlier release's watch no longer matches its word, with error %v", err)
	}
}
