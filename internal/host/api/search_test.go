package api

import (
	"net/url"
	"slices"
	"strings"
	"testing"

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
		{Text: "harbor OR hafen"}:                     nil,
		{Text: "-fees"}:                               nil,
		{Match: `"harbor" -fees OR uber`}:             {tips[3], tips[0]},
		{Match: "fees OR hafen", Text: "harbor"}:      {tips[2]},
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
		"мои istanbull", "déjá istanbul kızılay DİYARBAKIR großmarkt HAUPTSTRAẞE HAUPTSTRASSE CAFE\u0301 déjà \u1112\u1161\u11ab ꮳꮃꭹ",
	} {
		for word := range strings.FieldsSeq(words) {
			body := fixture.sendRequest("GET", "/v1/messages/search?text="+url.QueryEscape(word), "").Body.String()
			if count := strings.Count(body, signed.ID().String()); count != expectedCount {
				t.Errorf("%+q has %d matches; expected %d", word, count, expectedCount)
			}
		}
	}
}
