// Package postings implements one block of the search index: for each key, the documents that have it.
//
// A posting is key<<documentBits | document. A block has its postings in ascending order:
//
//	block  first_posting(4) of each page, crc, page...
//	page   count(2) differences(506) crc
//
// Integers are little-endian, and each difference has an Exp-Golomb code.
package postings

import "math/bits"

const (
	// KeyBits is the size of a Key.
	KeyBits      = 23
	documentBits = 32 - KeyBits
	// MaxDocumentCount bounds the documents of a block.
	MaxDocumentCount = 1 << documentBits
)

// Key is a property of documents, below 1<<KeyBits.
type Key uint32

// KeyRange has the keys from First to Last.
type KeyRange struct{ First, Last Key }

// Set is a bitmap of a block's documents.
type Set [MaxDocumentCount / 64]uint64

// NewFullSet returns the documents below count.
func NewFullSet(count int) (set Set) {
	for index := range set {
		set[index] = 1<<max(count-64*index, 0) - 1
	}
	return set
}

// AddSet adds the documents of other.
func (set *Set) AddSet(other Set) {
	for index := range set {
		set[index] |= other[index]
	}
}

// HasDocument takes a document below MaxDocumentCount.
func (set *Set) HasDocument(document int) bool { return set[document/64]>>(document%64)&1 != 0 }

// FindLastRun returns the last run of consecutive documents below limit, or 0 and 0.
func (set *Set) FindLastRun(limit int) (first, end int) {
	for index := (limit+63)/64 - 1; index >= 0 && end == 0; index-- {
		if word := set[index] & (1<<(limit-64*index) - 1); word != 0 {
			end = 64*index + bits.Len64(word)
		}
	}
	for first = end; first > 0 && set.HasDocument(first-1); {
		first--
	}
	return first, end
}
