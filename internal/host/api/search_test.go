package api

import (
	"bytes"
	"slices"
	"testing"
	"unicode/utf8"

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

func FuzzSearchTerm(f *testing.F) {
	f.Add("HaRbor z", []byte("the harbOR"))
	f.Add("ποΣ ПОРТ", []byte("\xffπος порт"))
	f.Add("a aa", []byte("A"))
	f.Fuzz(func(t *testing.T, text string, payload []byte) {
		terms, _ := parseSearchTerms(text)
		for _, term := range terms {
			// isRequired excludes the matches in which a letter's cases differ in size.
			isRequired, isAllowed := false, false
			for offset := 0; offset+len(term.text) <= len(payload); offset++ {
				if candidate := payload[offset:][:len(term.text)]; bytes.EqualFold(candidate, term.text) {
					hasEqualSize := func(a, b rune) bool { return utf8.RuneLen(a) == utf8.RuneLen(b) }
					isAllowed = true
					isRequired = isRequired || utf8.Valid(candidate) && slices.EqualFunc(bytes.Runes(candidate), bytes.Runes(term.text), hasEqualSize)
				}
			}
			if occurs := term.occursIn(payload); occurs && !isAllowed || !occurs && isRequired {
				t.Errorf("occursIn(%q) is %t for the term %q", payload, occurs, term.text)
			}
		}
	})
}
