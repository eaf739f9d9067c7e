package schedule

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"

	"treecast/internal/format/keys"
)

const feistelRoundCount = 4

// permutation is a family of public pseudo-random permutations of [0, size),
// evaluated one point at a time: a Feistel network with AES as its round
// function, and cycle walking. It hides nothing; it only has to be unpredictable
// before the seed is drawn.
type permutation struct {
	block    cipher.Block
	size     uint32
	halfBits int
	buffer   [aes.BlockSize]byte // a field, because a local would escape to the heap
	// masks, if not nil, holds 1 + each mask of masksEpoch that has been computed.
	masks      []uint32
	masksEpoch uint64
}

func newPermutation(seed [keys.Size]byte, size int) *permutation {
	block, _ := aes.NewCipher(seed[:]) // the key size is valid
	return &permutation{block: block, size: uint32(size), halfBits: (bits.Len(uint(size-1)) + 1) / 2}
}

func (p *permutation) apply(epoch uint64, value int) int {
	return p.walkCycle(value, func(left, right uint32) (uint32, uint32) {
		for step := range feistelRoundCount {
			left, right = right, left^p.computeMask(epoch, step, right)
		}
		return left, right
	})
}

func (p *permutation) invert(epoch uint64, value int) int {
	return p.walkCycle(value, func(left, right uint32) (uint32, uint32) {
		for step := feistelRoundCount - 1; step >= 0; step-- {
			left, right = right^p.computeMask(epoch, step, left), left
		}
		return left, right
	})
}

// walkCycle repeats a permutation of pairs of halves until the value is in range.
func (p *permutation) walkCycle(value int, permuteHalves func(left, right uint32) (uint32, uint32)) int {
	for current := uint32(value); ; {
		left, right := permuteHalves(current>>p.halfBits, current&(1<<p.halfBits-1))
		if current = left<<p.halfBits | right; current < p.size {
			return int(current)
		}
	}
}

func (p *permutation) computeMask(epoch uint64, step int, half uint32) uint32 {
	if p.masks == nil {
		return p.encrypt(epoch, step, half) & (1<<p.halfBits - 1)
	}
	if epoch != p.masksEpoch {
		p.masksEpoch = epoch
		clear(p.masks)
	}
	mask := &p.masks[half*feistelRoundCount+uint32(step)]
	if *mask == 0 {
		*mask = 1 + p.encrypt(epoch, step, half)&(1<<p.halfBits-1)
	}
	return *mask - 1
}

// hash is a pseudo-random function that is independent of the permutations.
func (p *permutation) hash(round uint64, value uint32) uint32 {
	return p.encrypt(round, feistelRoundCount, value)
}

func (p *permutation) encrypt(tweak uint64, step int, value uint32) uint32 {
	binary.BigEndian.PutUint64(p.buffer[:], tweak)
	binary.BigEndian.PutUint64(p.buffer[8:], uint64(step)<<32|uint64(value))
	p.block.Encrypt(p.buffer[:], p.buffer[:])
	return binary.BigEndian.Uint32(p.buffer[:])
}
