package query

import (
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/RadhiFadlillah/whatlanggo"

	"treecast/internal/testutil/seedtest"
)

var languageTextPath = flag.String("language-texts", "", "a file of further texts for TestDetectionEqualsTheLibrarys, separated by lines of %")

// generateProfiledTexts returns texts of each language's own trigrams, with those of another language of its script.
func generateProfiledTexts(t testing.TB) (texts []string) {
	random := seedtest.NewRandom("languages")
	for _, profiles := range []profileSet{latinProfiles, cyrillicProfiles, arabicProfiles, devanagariProfiles, ethiopicProfiles, hebrewProfiles} {
		languages := slices.Sorted(maps.Keys(profiles))
		if len(languages) < 2 || languages[len(languages)-1] >= languageLimit {
			t.Fatalf("a script has the languages %v; expected several below %d, so the library has changed", languages, languageLimit)
		}
		for _, profiled := range slices.Repeat(languages, 8) {
			var text strings.Builder
			sources := [][]string{profiles[profiled], profiles[profiled], profiles[languages[random.IntN(len(languages))]]}
			for size := 1 + random.IntN(languageSampleSize); text.Len() < size; {
				source := sources[random.IntN(len(sources))]
				trigram := source[random.IntN(len(source))]
				text.WriteString([]string{trigram, trigram, trigram, strings.ToUpper(trigram), "7, ", "\xff"}[random.IntN(6)])
			}
			texts = append(texts, text.String())
		}
	}
	return texts
}

func detectWithLibrary(payload []byte) language {
	sample := string(payload[:min(len(payload), languageSampleSize)])
	switch detected := whatlanggo.Detect(sample); {
	case detected.Confidence <= minLanguageConfidence:
		return unknownLanguage
	case detected.Lang == whatlanggo.Cmn && strings.ContainsFunc(sample, func(character rune) bool { return unicode.In(character, unicode.Hiragana, unicode.Katakana) }):
		return whatlanggo.Jpn
	default:
		return detected.Lang
	}
}

func TestDetectionEqualsTheLibrarys(t *testing.T) {
	texts := append(generateProfiledTexts(t), "", "12 ?", "a", "港口许可证", "港湾許可証の件", "항구 허가", "λιμάνι", "ท่าเรือ port", "\U0001d400\U00020000")
	if *languageTextPath != "" {
		content, err := os.ReadFile(*languageTextPath)
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, strings.Split(string(content), "\n%\n")...)
	}
	for _, text := range texts {
		if actual, expected := (&Document{payload: []byte(text)}).getLanguage(), detectWithLibrary([]byte(text)); actual != expected {
			t.Errorf("the language of %q is %d; expected %d", text, actual, expected)
		}
	}
	t.Logf("%d texts", len(texts))
}

func FuzzDetectLanguage(f *testing.F) {
	f.Add([]byte("The port \xff許可 \U00020000"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if detected := (&Document{payload: payload}).getLanguage(); detected != unknownLanguage && whatlanggo.Langs[detected] == "" {
			t.Errorf("the language is %d, which the library lacks", detected)
		}
	})
}

func BenchmarkDetectLanguage(b *testing.B) {
	payload := []byte(strings.Repeat("The port authority has backdated the dredging permit, as the deputy mayor has known since March. ", 6))
	for name, detect := range map[string]func([]byte) language{
		"Library": detectWithLibrary, "Index": func(payload []byte) language { return (&Document{payload: payload}).getLanguage() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				detect(payload)
			}
		})
	}
}
