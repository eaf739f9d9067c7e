package query

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"treecast/internal/host/postings"
)

// openBlock indexes payloads.
func openBlock(payloads ...string) *postings.Reader {
	var extractor KeyExtractor
	var builder postings.Builder
	for _, payload := range payloads {
		builder.AddDocument(extractor.AppendKeys(nil, []byte(payload)))
	}
	var reader postings.Reader
	block, pageCount := builder.EncodeBlock(1)
	reader.OpenBlock(bytes.NewReader(block), 0, 1, pageCount)
	return &reader
}

func checkMatchesAreCandidates(t *testing.T, block *postings.Reader, text string, payloads ...string) {
	parsed, err := Parse(text, SyntaxSubstrings)
	plan := NewPlan(parsed, nil)
	if err != nil || plan == nil {
		return
	}
	candidates := plan.SelectCandidates(block, len(payloads))
	for index, payload := range payloads {
		if block.Err != nil || !candidates.HasDocument(index) && parsed.MatchesPayload([]byte(payload)) {
			t.Fatalf("query %q matches %q, which the index excludes with error %v", text, payload, block.Err)
		}
	}
}

func TestIndexExcludesNoMatch(t *testing.T) {
	random, characters := rand.New(rand.NewPCG(1, 1)), strings.Split("a|a|B|1| | |.|€|é|\u0301|ß|й|ب|中|国|の|ก|한|😀|𠀀|\u00ad|\x00|\xff", "|")
	drawText := func(maxCount int) (text string) {
		for range 1 + random.IntN(maxCount) {
			text += characters[random.IntN(len(characters))]
		}
		return text
	}
	for range 10 {
		payloads := make([]string, postings.MaxDocumentCount)
		for index := range payloads {
			payloads[index] = drawText(20)
		}
		block := openBlock(payloads...)
		for range 150 {
			source := []rune(payloads[random.IntN(len(payloads))])
			part := string(source[random.IntN(len(source)):])
			for _, text := range []string{drawText(3), `"` + drawText(4) + `"`, part, `"` + part + `"`, "NOT (NOT " + drawText(2) + " NOT " + drawText(2) + ")"} {
				checkMatchesAreCandidates(t, block, text, payloads...)
			}
		}
	}
}

func TestIndexExcludesOtherTexts(t *testing.T) {
	block := openBlock("The airport of the city has a council. 中国 Москва")
	for _, text := range []string{"z", "ic", "fsb", "harbor", `"port"`, `"city council"`, "€", "美", "国中", `"国 中"`, "киев", "نن", "@", "e.g", "city dock", "dock OR pier", "dock -city"} {
		parsed, _ := Parse(text, SyntaxSubstrings)
		if NewPlan(parsed, nil).SelectCandidates(block, 1) != (postings.Set{}) {
			t.Errorf("the text is a candidate for %s", text)
		}
	}
}

func TestKeysChangeOnlyWithKeyVersion(t *testing.T) {
	keys := new(KeyExtractor).AppendKeys(nil, []byte("São Paulo’s €3.5bn, Łódź; Київ أَحْمَد 中国の한 😀 a\u2212b o\u02bcc d\u3164e ｶﾞｰ Acme™ m² ﬁ\x02n"))
	if actual := fmt.Sprintf("%.1s %x", KeyVersion, crc32.ChecksumIEEE(fmt.Append(nil, keys))); actual != "3 49fdbaf1" {
		t.Errorf("the version and the checksum of the keys are %q; a stored index is wrong unless both change", actual)
	}
}

func FuzzIndex(f *testing.F) {
	f.Add(`"são paulo" OR 中国`, "Sao, Paulo中国")
	f.Fuzz(func(t *testing.T, text, payload string) {
		checkMatchesAreCandidates(t, openBlock(payload), text, payload)
	})
}
