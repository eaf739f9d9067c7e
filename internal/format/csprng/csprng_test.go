package csprng

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

var testSeed = [32]byte{1, 2, 3}

func TestStreamIsChaCha8Rand(t *testing.T) {
	generator, reference := New(testSeed), rand.NewChaCha8(testSeed)
	for size := range 300 {
		actual, expected := make([]byte, size), make([]byte, size)
		_, _ = generator.Read(actual)
		_, _ = reference.Read(expected)
		if !bytes.Equal(actual, expected) || generator.Uint64() != reference.Uint64() {
			t.Fatalf("the streams differ at the read of %d bytes", size)
		}
	}
}

// recomputeOutput returns all output of the key that stream holds.
func recomputeOutput(t *testing.T, stream *rand.ChaCha8) []uint64 {
	t.Helper()
	state, err := stream.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	rewound, words := rand.NewChaCha8([32]byte(state[len(state)-32:])), make([]uint64, wordsPerKey)
	for index := range words {
		words[index] = rewound.Uint64()
	}
	return words
}

func TestStateRevealsNoPastOutput(t *testing.T) {
	generator, control := New(testSeed), rand.NewChaCha8(testSeed)
	var past []uint64
	isPast := func(word uint64) bool { return slices.Contains(past, word) }
	for range 3 * wordsPerKey {
		past = append(past, generator.Uint64())
		control.Uint64()
		if !slices.ContainsFunc(recomputeOutput(t, control), isPast) {
			t.Fatalf("after %d words, the attack finds nothing in a rand.ChaCha8", len(past))
		}
		known := slices.Concat(recomputeOutput(t, &generator.stream), generator.words[:], []uint64{generator.lookahead})
		if slices.ContainsFunc(known, isPast) {
			t.Fatalf("after %d words, the state reveals one of them", len(past))
		}
	}
}

func TestReadErasesThePartOfAWordThatItReturns(t *testing.T) {
	generator, word := New(testSeed), make([]byte, wordSize)
	_, _ = New(testSeed).Read(word)
	_, _ = generator.Read(make([]byte, 3))
	if expected := binary.LittleEndian.Uint64(word) >> 24; generator.partial != expected {
		t.Errorf("the state holds %#x of the word; expected %#x", generator.partial, expected)
	}
}

// retainingReader keeps the buffer that it has filled.
type retainingReader struct{ buffer []byte }

func (reader *retainingReader) Read(output []byte) (int, error) {
	reader.buffer = output
	return copy(output, testSeed[:]), nil
}

func TestNewFromReaderErasesTheSeed(t *testing.T) {
	var entropy retainingReader
	if NewFromReader(&entropy).Uint64() != New(testSeed).Uint64() {
		t.Error("the generator does not have the seed that was read")
	}
	if [32]byte(entropy.buffer) != [32]byte{} {
		t.Errorf("the seed's buffer holds %x; expected zeros", entropy.buffer)
	}
}
