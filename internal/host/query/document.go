package query

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// gramSize is the number of bytes of an n-gram in a Document's filter.
const gramSize = 4

// Document is a payload that is prepared for many queries. It is safe for concurrent use.
type Document struct {
	// DeskName is that of Query.MatchesTip. It must not change after the first use.
	DeskName string

	payload, folded []byte
	// grams is a Bloom filter, with one hash function, of the n-grams of folded. Its length is a power of 2, or 0 if there is none.
	grams []byte

	mutex sync.Mutex
	// spans spares the phrases that share their first word its repeated search. It stays empty without grams.
	spans map[string]wordSpan

	languageOnce sync.Once
	language     language
}

// wordSpan is a range of offsets in a text.
type wordSpan struct{ start, end int }

// NewDocument retains payload. It costs about as much as ten searches for a word. Afterwards, most absent words are rejected without a search.
func NewDocument(payload []byte) *Document {
	const maxFilterSize = 4096
	folder := textFolderPool.Get().(*textFolder)
	defer textFolderPool.Put(folder)
	folded := slices.Clone(folder.foldPayload(payload))
	grams := make([]byte, min(1<<bits.Len(uint(len(folded))), maxFilterSize))
	for offset := 0; offset+gramSize <= len(folded); offset++ {
		index, mask := hashGram(folded[offset : offset+gramSize])
		grams[index&(len(grams)-1)] |= mask
	}
	return &Document{payload: payload, folded: folded, grams: grams}
}

// hashGram returns the bit of the n-gram at the start of text. The caller reduces index to the filter's size.
func hashGram(text []byte) (index int, mask byte) {
	hash := binary.LittleEndian.Uint32(text) * 0x9e3779b1
	return int(hash >> 17), 1 << (hash >> 29)
}

// findSpan returns a span that has every occurrence of word.
func (document *Document) findSpan(word []byte) wordSpan {
	if len(document.grams) == 0 {
		return wordSpan{0, len(document.folded)}
	}
	document.mutex.Lock()
	defer document.mutex.Unlock()
	span, isCached := document.spans[string(word)]
	if isCached {
		return span
	}
	if start := findWord(document.folded, word); start >= 0 {
		span = wordSpan{start, start + len(word)}
		if findWord(document.folded[start+1:], word) >= 0 {
			span.end = len(document.folded)
		}
	}
	if document.spans == nil {
		document.spans = map[string]wordSpan{}
	}
	document.spans[string(word)] = span
	return span
}

// mayContain is false only if word does not occur in the document.
func (document *Document) mayContain(word []byte) bool {
	for ; len(document.grams) > 0 && len(word) >= gramSize; word = word[1:] {
		if index, mask := hashGram(word); document.grams[index&(len(document.grams)-1)]&mask == 0 {
			return false
		}
	}
	return true
}
