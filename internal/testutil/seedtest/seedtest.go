// Package seedtest is the source of the tests' keys and random numbers. They are the same in every run, unless Variable is set.
package seedtest

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Variable selects other keys and random numbers. Running a test under many values shows whether it passes only by chance.
const Variable = "TREECAST_TEST_SEED"

// Get returns the value of Variable, or 0. It panics if that is not a number.
func Get() uint64 {
	text := os.Getenv(Variable)
	if text == "" {
		return 0
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		panic(fmt.Errorf("%s: %w", Variable, err))
	}
	return seed
}

// DeriveKey returns a distinct key or salt for each label.
func DeriveKey(label string) [32]byte {
	if seed := Get(); seed != 0 {
		label = fmt.Sprintf("%s under the seed %d", label, seed)
	}
	return sha256.Sum256([]byte(label))
}

// NewSource returns a distinct stream of bytes for each label.
func NewSource(label string) *rand.ChaCha8 { return rand.NewChaCha8(DeriveKey(label)) }

// NewRandom returns a distinct generator for each label. Cases must not share one: their order changes if they are in a map or run in parallel.
func NewRandom(label string) *rand.Rand { return rand.New(NewSource(label)) }

// IterateMap yields the entries in an order that depends only on Variable. It is for cases that share a fixture. The keys must not be pointers.
func IterateMap[Key comparable, Value any](entries map[Key]Value) iter.Seq2[Key, Value] {
	keys := slices.SortedFunc(maps.Keys(entries), func(a, b Key) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return func(yield func(Key, Value) bool) {
		for _, index := range NewRandom("order").Perm(len(keys)) {
			if !yield(keys[index], entries[keys[index]]) {
				return
			}
		}
	}
}
