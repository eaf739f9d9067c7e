// Package texttest generates multilingual texts and queries.
package texttest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// Language lists words, the most frequent first.
type Language []string

// Corpus is a list of languages, the most frequent first.
type Corpus []Language

// NewCorpus returns invented languages in seven scripts.
// They have more distinct n-grams than real ones, because the letters of a word are independent.
func NewCorpus(wordCount int) (corpus Corpus) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, alphabet := range []string{
		"etaoinshrdlcumwfgypbvkTAjxqz'", "aeosrindmutcãçéõlpvÉßİłgh-", "оеаинтсрвлкмдпуяйїПМ", "اليمونرتبةعدأَسف", "ारकेनिसंतमहीय",
		"的一是不了人我在有他这中大来上国个到说们のにはカ", "이다는에하고을가의지", "านรอกเงมยลวดทีั่",
	} {
		letters, language := []rune(alphabet), make(Language, wordCount)
		for letters[0] == '的' && len(letters) < 3000 {
			letters = append(letters, '一'+random.Int32N(20_000))
		}
		for rank := range language {
			for range 1 + random.IntN(min(3+rank/8, 10, 2+1000/len(letters))) {
				language[rank] += string(letters[random.IntN(1+random.IntN(len(letters)))])
			}
		}
		corpus = append(corpus, language)
	}
	return corpus
}

// ReadCorpus takes a directory with a list of words for each language, in the order of their names.
func ReadCorpus(directory string) (corpus Corpus, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		corpus = append(corpus, strings.Fields(string(content)))
	}
	return corpus, err
}

func newRanks(random *rand.Rand, count int) *rand.Zipf {
	return rand.NewZipf(random, 1.1, 2, uint64(count-1))
}

// DrawLanguage follows Zipf's law.
func (corpus Corpus) DrawLanguage(random *rand.Rand) Language {
	return corpus[newRanks(random, len(corpus)).Uint64()]
}

// DrawWord returns a word with a rank from minRank to below maxRank, each as likely.
func (language Language) DrawWord(random *rand.Rand, minRank, maxRank int) string {
	return language[(minRank+random.IntN(maxRank-minRank))%len(language)]
}

// GenerateText returns size bytes of words by Zipf's law, with numbers and punctuation. It may end within a character.
func (language Language) GenerateText(random *rand.Rand, size int) []byte {
	text, ranks := make([]byte, 0, size+64), newRanks(random, len(language))
	isSpaced := language[0] < "\u0e00" || language[0] >= "\uac00"
	for len(text) < size {
		text = append(text, language[ranks.Uint64()]...)
		switch choice := random.IntN(100); {
		case choice < 10:
			text = append(text, ",.,.,.:?-\n"[choice], ' ')
		case choice == 10:
			text = fmt.Appendf(text, " %d ", random.IntN(1<<random.IntN(20)))
		case isSpaced:
			text = append(text, ' ')
		}
	}
	return text[:size]
}
