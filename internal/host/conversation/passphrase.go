package conversation

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"github.com/sethvargo/go-diceware/diceware"

	"treecast/client"
)

// Every tip of a keyring lets every member test guesses of its passphrase, so no user chooses one. A passphrase has
// passphraseWordCount random words of 12.9 bits, less the 8 bits of its checksum: 95 bits (journal/keyring.md).
const passphraseWordCount = 8

// listWords returns the EFF's long word list in order, without its 4 hyphenated words.
var listWords = sync.OnceValue(func() (words []string) {
	const sideCount, rollCount = 6, 6 * 6 * 6 * 6 * 6
	for index := range int64(rollCount) {
		rolls, _ := strconv.Atoi(strconv.FormatInt(index, sideCount)) // The digits are decimal.
		if word := diceware.WordListEffLarge().WordAt(rolls + 11111); !strings.Contains(word, "-") {
			words = append(words, word)
		}
	}
	slices.Sort(words)
	return words
})

func isListed(word string) bool {
	_, exists := slices.BinarySearch(listWords(), word)
	return exists
}

func splitWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
}

func newKeyring(words []string) Keyring {
	return Keyring(sha256.Sum256([]byte("treecast keyring " + strings.Join(words, " "))))
}

func (keyring Keyring) hasValidChecksum() bool { return deriveBytes(keyring, "checksum", 1)[0] == 0 }

// DrawPassphrase returns the passphrase of a new keyring.
func DrawPassphrase() client.Passphrase {
	for words, drawn := listWords(), make([]string, passphraseWordCount); ; {
		for index := range drawn {
			choice, _ := rand.Int(rand.Reader, big.NewInt(int64(len(words)))) // rand.Reader never fails.
			drawn[index] = words[choice.Int64()]
		}
		if newKeyring(drawn).hasValidChecksum() {
			return client.Passphrase(strings.Join(drawn, " "))
		}
	}
}

// ParsePassphrase ignores letter case, and takes any other character for a separator. Its error omits text.
func ParsePassphrase(text client.Passphrase) (Keyring, error) {
	words := splitWords(string(text))
	if len(words) != passphraseWordCount {
		return Keyring{}, fmt.Errorf("the passphrase has %d words; expected the %d that Treecast has generated", len(words), passphraseWordCount)
	}
	for index, word := range words {
		if !isListed(word) {
			return Keyring{}, fmt.Errorf("word %d of the passphrase is mistyped", index+1)
		}
	}
	if keyring := newKeyring(words); keyring.hasValidChecksum() {
		return keyring, nil
	}
	return Keyring{}, errors.New("the passphrase has a wrong word or the wrong order, or Treecast has not generated it")
}

// CheckText refuses a text that contains the passphrase of any keyring.
func CheckText(text []byte) error {
	words, listedCount := splitWords(string(text)), 0
	for index, word := range words {
		if listedCount++; !isListed(word) {
			listedCount = 0
		}
		if listedCount >= passphraseWordCount && newKeyring(words[index+1-passphraseWordCount:index+1]).hasValidChecksum() {
			return newError(client.CodeInvalidRequest, "the text contains a keyring's passphrase, with which any reader could link and retract its tips")
		}
	}
	return nil
}
