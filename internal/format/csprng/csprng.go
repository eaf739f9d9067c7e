// Package csprng is the core's generator of secrets. It is deterministic from its seed
// and forward-secure: its state reveals none of the output that it has returned.
//
// The stream is that of ChaCha8Rand (https://c2sp.org/chacha8rand), which replaces its key
// after every 992 bytes. rand.ChaCha8 keeps each key until all of its output is used, so
// its state reveals up to 992 bytes of past output. A Generator takes the whole output of
// a key at once, which erases that key, and then erases each word as it returns it.
package csprng

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
)

const (
	wordSize = 8
	// wordsPerKey is the output of one iteration of ChaCha8Rand.
	wordsPerKey = 992 / wordSize
)

// Source is what code that consumes secrets needs of a Generator. Read never fails.
type Source interface {
	io.Reader
	rand.Source
}

// Generator is a forward-secure Source.
type Generator struct {
	// stream has the key of the next iteration, and lookahead is that iteration's first word.
	stream    rand.ChaCha8
	lookahead uint64
	// words is zero before nextIndex.
	words     [wordsPerKey]uint64
	nextIndex int
	// partial holds the partialSize bytes of a word that Read has not returned yet.
	partial     uint64
	partialSize int
}

// New returns the Generator of seed. Whoever keeps seed can recompute all of its output.
func New(seed [32]byte) *Generator {
	generator := &Generator{}
	generator.initialize(&seed)
	return generator
}

// NewFromReader returns a Generator whose seed is read from entropy, which must not fail.
// It keeps no copy of the seed.
func NewFromReader(entropy io.Reader) *Generator {
	generator, seed := &Generator{}, new([32]byte)
	_, _ = entropy.Read(seed[:])
	generator.initialize(seed)
	return generator
}

// initialize erases seed.
func (generator *Generator) initialize(seed *[32]byte) {
	generator.stream.Seed(*seed)
	clear(seed[:])
	generator.lookahead = generator.stream.Uint64()
	generator.refill()
}

func (generator *Generator) refill() {
	generator.words[0] = generator.lookahead
	for index := 1; index < wordsPerKey; index++ {
		generator.words[index] = generator.stream.Uint64()
	}
	generator.lookahead = generator.stream.Uint64() // this overwrites the key of words
	generator.nextIndex = 0
}

// Uint64 implements rand.Source.
func (generator *Generator) Uint64() uint64 {
	if generator.nextIndex == wordsPerKey {
		generator.refill()
	}
	word := generator.words[generator.nextIndex]
	generator.words[generator.nextIndex] = 0
	generator.nextIndex++
	return word
}

// Read fills output. It never fails.
func (generator *Generator) Read(output []byte) (int, error) {
	for rest := output; len(rest) > 0; {
		switch {
		case generator.partialSize > 0:
			rest[0] = byte(generator.partial)
			rest = rest[1:]
			generator.partial >>= 8
			generator.partialSize--
		case len(rest) >= wordSize:
			binary.LittleEndian.PutUint64(rest, generator.Uint64())
			rest = rest[wordSize:]
		default:
			generator.partial, generator.partialSize = generator.Uint64(), wordSize
		}
	}
	return len(output), nil
}
