package tomlfile

import (
	"strings"
	"testing"
)

type settings struct {
	Name  string `toml:"name"`
	Table struct {
		Count uint32 `toml:"count"`
	} `toml:"table"`
}

var expectedErrorByDocument = map[string]string{
	"\n\nnames = 'a'":        `line 3: unknown key "names"`,
	"name = 24":              "line 1: name cannot be a TOML integer; expected text in quotation marks",
	"[table]\ncount = '5'":   "line 2: table.count cannot be a TOML string; expected a whole number",
	"name =\u00a0'a'":        "line 1: unexpected character U+00A0 in column 7",
	"# é\r\nname = “a”":      "line 2: unexpected character U+201C '“' in column 8",
	"name = 'a'\nname = 'b'": "line 2: key name is already defined",
	"name =":                 "line 1: ",
	"\xff\xfen\x00":          "the file is not UTF-8",
}

func TestDecodeNamesTheCause(t *testing.T) {
	for document, expected := range expectedErrorByDocument {
		if err := Decode([]byte(document), &settings{}); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q gives error %v; expected %q", document, err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for document := range expectedErrorByDocument {
		f.Add(document)
	}
	f.Add("name = 'é'\r\n")
	f.Fuzz(func(t *testing.T, document string) {
		var plain, marked settings
		plainErr, markedErr := Decode([]byte("\n"+document), &plain), Decode([]byte("\ufeff\n"+document), &marked)
		if plain != marked || (plainErr == nil) != (markedErr == nil) {
			t.Errorf("a byte order mark changes the result from %+v, %v to %+v, %v", plain, plainErr, marked, markedErr)
		}
	})
}
