package query

import (
	"math"
	"sync"
	"sync/atomic"
	"unicode"
	_ "unsafe" // for go:linkname

	"github.com/RadhiFadlillah/whatlanggo"
)

// This file computes the result of whatlanggo.Detect from an inverted index of that library's profiles. The library looks up
// each of its 15,000 trigrams for every text instead (journal/beats.md). TestDetectionEqualsTheLibrarys compares the two.

// profileSet has the most frequent trigrams of each language of one script, in descending order.
type profileSet = map[language][]string

// The library does not export its profiles.
var (
	//go:linkname latinProfiles github.com/RadhiFadlillah/whatlanggo.latinLangs
	latinProfiles profileSet
	//go:linkname cyrillicProfiles github.com/RadhiFadlillah/whatlanggo.cyrillicLangs
	cyrillicProfiles profileSet
	//go:linkname arabicProfiles github.com/RadhiFadlillah/whatlanggo.arabicLangs
	arabicProfiles profileSet
	//go:linkname devanagariProfiles github.com/RadhiFadlillah/whatlanggo.devanagariLangs
	devanagariProfiles profileSet
	//go:linkname ethiopicProfiles github.com/RadhiFadlillah/whatlanggo.ethiopicLangs
	ethiopicProfiles profileSet
	//go:linkname hebrewProfiles github.com/RadhiFadlillah/whatlanggo.hebrewLangs
	hebrewProfiles profileSet
)

const (
	// maxTrigramWeight is that of a profile's first trigram.
	maxTrigramWeight = 300
	// languageLimit exceeds every language.
	languageLimit = 128
	runeBitCount  = 21
)

// posting is one language's weight of a trigram.
type posting struct {
	language uint8
	weight   int16
}

// postingSpan is a range of trigramIndex.postings. Its start identifies the trigram.
type postingSpan struct{ start, end uint16 }

// trigramIndex is the inverse of a profileSet.
type trigramIndex struct {
	spans    map[uint64]postingSpan
	postings []posting
}

// appendCharacter returns the key of the trigram that ends with character.
func appendCharacter(key uint64, character rune) uint64 {
	return (key<<runeBitCount | uint64(character)) & (1<<(3*runeBitCount) - 1)
}

func newTrigramIndex(profiles profileSet) *trigramIndex {
	postingsByKey := map[uint64][]posting{}
	for profiled, trigrams := range profiles {
		for rank, trigram := range trigrams {
			if characters := []rune(trigram); len(characters) == 3 {
				key := appendCharacter(appendCharacter(uint64(characters[0]), characters[1]), characters[2])
				postingsByKey[key] = append(postingsByKey[key], posting{uint8(profiled), int16(maxTrigramWeight - rank)})
			}
		}
	}
	index := &trigramIndex{spans: make(map[uint64]postingSpan, len(postingsByKey))}
	for key, postings := range postingsByKey {
		start := len(index.postings)
		index.postings = append(index.postings, postings...)
		index.spans[key] = postingSpan{uint16(start), uint16(len(index.postings))}
	}
	return index
}

// scoreText takes characters in lower case, with a space for each separator and at the end.
func (index *trigramIndex) scoreText(characters []rune) (best language, confidence float64) {
	var scores, trigramCounts [languageLimit]int32
	var isSeen [(math.MaxUint16 + 1) / 64]uint64
	key := appendCharacter(' ', characters[0])
	for _, character := range characters[1:] {
		key = appendCharacter(key, character)
		if first, middle := key>>(2*runeBitCount), key>>runeBitCount&(1<<runeBitCount-1); middle == ' ' && (first == ' ' || character == ' ') {
			continue
		}
		if span, exists := index.spans[key]; exists {
			isNew := int32(^isSeen[span.start/64] >> (span.start % 64) & 1)
			isSeen[span.start/64] |= 1 << (span.start % 64)
			for _, entry := range index.postings[span.start:span.end] {
				scores[entry.language%languageLimit] += int32(entry.weight)
				trigramCounts[entry.language%languageLimit] += isNew
			}
		}
	}
	var secondScore int32
	for candidate := language(1); candidate < languageLimit; candidate++ {
		if secondScore = max(secondScore, min(scores[candidate], scores[best])); scores[candidate] > scores[best] {
			best = candidate
		}
	}
	// The constants are the library's.
	if secondScore == 0 {
		return best, float64(scores[best] / 500)
	}
	lead := float64(scores[best]-secondScore) / float64(secondScore)
	return best, math.Round(100*lead/(12/float64(trigramCounts[best])+0.05)) / 100
}

// script is a writing system, with either an index or one language.
type script struct {
	number   int
	getIndex func() *trigramIndex
	language language
}

// characterClass is how the library reads one character.
type characterClass struct {
	// script is nil if the character has none that the library knows.
	script *script
	// lower is a space for a separator.
	lower rune
}

// maxScriptCount exceeds the number of the library's scripts.
const maxScriptCount = 32

var (
	scriptsMutex sync.Mutex
	scripts      = map[*unicode.RangeTable]*script{}
	// classCache is indexed by the characters of the first plane.
	classCache [1 << 16]atomic.Pointer[characterClass]
)

func classifyCharacter(character rune) *characterClass {
	if int(character) < len(classCache) {
		if cached := classCache[character].Load(); cached != nil {
			return cached
		}
	}
	class := &characterClass{lower: ' '}
	if !unicode.IsSymbol(character) && !unicode.IsSpace(character) && !unicode.IsPunct(character) && !unicode.IsDigit(character) {
		class.script, class.lower = findScript(character), unicode.ToLower(character)
	}
	if int(character) < len(classCache) {
		classCache[character].Store(class)
	}
	return class
}

func findScript(character rune) *script {
	table := whatlanggo.DetectScript(string(character))
	if table == nil {
		return nil
	}
	scriptsMutex.Lock()
	defer scriptsMutex.Unlock()
	if scripts[table] == nil {
		found := &script{number: len(scripts), language: whatlanggo.DetectLang(string(character))}
		if profiles, hasProfiles := map[*unicode.RangeTable]profileSet{
			unicode.Latin: latinProfiles, unicode.Cyrillic: cyrillicProfiles, unicode.Arabic: arabicProfiles,
			unicode.Devanagari: devanagariProfiles, unicode.Ethiopic: ethiopicProfiles, unicode.Hebrew: hebrewProfiles,
		}[table]; hasProfiles {
			found.getIndex = sync.OnceValue(func() *trigramIndex { return newTrigramIndex(profiles) })
		}
		scripts[table] = found
	}
	return scripts[table]
}

// detectLanguage takes up to languageSampleSize bytes, and reads invalid ones as separators.
func detectLanguage(sample []byte) (detected language, confidence float64) {
	var counts [maxScriptCount]int
	var frequent *script
	var hasKana bool
	characters := make([]rune, 0, languageSampleSize+1)
	for _, character := range string(sample) {
		class := classifyCharacter(character)
		if characters = append(characters, class.lower); class.script == nil {
			continue
		}
		hasKana = hasKana || class.script.language == whatlanggo.Jpn
		if counts[class.script.number]++; frequent == nil || counts[class.script.number] > counts[frequent.number] {
			frequent = class.script
		}
	}
	switch {
	case frequent == nil:
		return unknownLanguage, 0
	case frequent.getIndex != nil:
		return frequent.getIndex().scoreText(append(characters, ' '))
	case frequent.language == whatlanggo.Cmn && hasKana:
		return whatlanggo.Jpn, 1
	}
	return frequent.language, 1
}
