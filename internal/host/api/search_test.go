package api

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"unicode"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

func TestSearchFiltersNewestFirst(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	var tips []*message.Message
	for index, text := range []string{"The HARBOR report", "Отчёт о ПОРТЕ", "harbor \xff fees", "ÜBER den Hafen"} {
		signed, err := message.Sign(keys.NetworkID{}, message.ChannelKey{2, byte(index)}, message.Reference{}, 0, []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		tips = append(tips, signed)
	}
	channel := signChannel(t, 2*defaultSearchLimit+1, 1)
	fixture.appendMessages(slices.Concat(tips[:2], channel, tips[2:]))
	fixture.store.Log().AppendGap(inbox.Gap{Tag: tips[0].Tag(), Sequence: 2}, testAppendTime)
	fixture.waitUntilSynced()
	slices.Reverse(channel)

	for filter, expected := range map[client.Filter][]*message.Message{
		{Text: "Harbor"}:                              {tips[2], tips[0]},
		{Text: " report  harbor"}:                     {tips[0]},
		{Text: "отчёт порт"}:                          {tips[1]},
		{Text: "über"}:                                {tips[3]},
		{Text: "harbors"}:                             nil,
		{Text: "harbor", Tag: tips[0].Tag().String()}: {tips[0]},
		{Tag: tips[0].Tag().String()[:32]}:            {tips[0]},
		{Tag: channel[0].Tag().String()}:              channel,
	} {
		var entries []client.Entry
		for entry, err := range fixture.client.Search(t.Context(), filter) {
			if err != nil {
				t.Fatal(err)
			}
			entries = append(entries, entry)
		}
		if filter.Tag != channel[0].Tag().String() {
			if len(entries) == 0 || entries[0].Gap == nil {
				t.Fatalf("results for %+v do not start with the gap: %v", filter, entries)
			}
			entries = entries[1:]
		}
		checkEntries(t, entries, expected)
	}
}

func TestSearchIgnoresLetterCaseAndNormalForm(t *testing.T) {
	fixture := newFixture(t, &fakeBackend{})
	payload := "İstanbul KIZILAY Diyarbakır GROẞMARKT Hauptstraße café de\u0301ja\u0300 \xff한국 ᏣᎳᎩ мой"
	signed, err := message.Sign(keys.NetworkID{}, message.ChannelKey{1}, message.Reference{}, 0, []byte(payload))
	if err != nil {
		t.Fatal(err)
	}
	fixture.appendMessages([]*message.Message{signed})
	for expectedCount, words := range []string{
		"déjá мои istanbull", "istanbul kızılay DİYARBAKIR großmarkt HAUPTSTRAẞE HAUPTSTRASSE CAFE\u0301 déjà \u1112\u1161\u11ab ꮳꮃꭹ",
	} {
		for word := range strings.FieldsSeq(words) {
			body := fixture.sendRequest("GET", "/v1/messages/search?text="+url.QueryEscape(word), "").Body.String()
			if count := strings.Count(body, signed.ID().String()); count != expectedCount {
				t.Errorf("%+q has %d matches; expected %d", word, count, expectedCount)
			}
		}
	}
}

func TestAllCasesOfALetterFoldAlike(t *testing.T) {
	for letter := range unicode.MaxRune {
		if other := unicode.SimpleFold(letter); other != letter && foldText(string(letter)) != foldText(string(other)) {
			t.Errorf("%U and %U fold differently", letter, other)
		}
	}
}

func FuzzSearchTerm(f *testing.F) {
	f.Add("HaRbor z", []byte("the harbOR"))
	f.Add("ποΣ ПОРТ", []byte("\xffπος порт"))
	f.Add("@az[`az{", []byte("x@AZ[`aZ{"))
	f.Add("a aa", []byte("A"))
	f.Add("ᾳ İß", []byte("ΑΙ iss"))
	f.Fuzz(func(t *testing.T, text string, payload []byte) {
		matcher, err := parseSearchTerms(text)
		// Normalization inserts U+034F into a run of over 30 marks.
		if err != nil || strings.Contains(foldText(text), "\u034f") {
			return
		}
		fold := foldText
		if !strings.ContainsFunc(text+string(payload), func(character rune) bool { return character > unicode.MaxASCII }) {
			fold = strings.ToUpper
		}
		isMissing := func(word string) bool { return !strings.Contains(fold(string(payload)), fold(word)) }
		if expected := !slices.ContainsFunc(strings.Fields(text), isMissing); matcher.matchesText(payload) != expected {
			t.Errorf("matchesText(%q) for %q is not %t", payload, text, expected)
		}
	})
}
