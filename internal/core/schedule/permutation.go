package schedule

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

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
	seed     [keys.Size]byte
	// tables is indexed by the parity of the epoch, because a tree can span two.
	tables [2]*maskTable
}

func newPermutation(seed [keys.Size]byte, size int) *permutation {
	block, _ := aes.NewCipher(seed[:]) // the key size is valid
	return &permutation{block: block, seed: seed, size: uint32(size), halfBits: (bits.Len(uint(size-1)) + 1) / 2}
}

// apply repeats a permutation of pairs of halves until the value is in range.
func (p *permutation) apply(epoch uint64, value int) int {
	table := p.getMaskTable(epoch)
	for left, right := p.splitValue(value); ; {
		for step := range feistelRoundCount {
			left, right = right, left^table.getMask(step, right)
		}
		if result := left<<p.halfBits | right; result < p.size {
			return int(result)
		}
	}
}

func (p *permutation) invert(epoch uint64, value int) int {
	table := p.getMaskTable(epoch)
	for left, right := p.splitValue(value); ; {
		for step := feistelRoundCount - 1; step >= 0; step-- {
			left, right = right^table.getMask(step, left), left
		}
		if result := left<<p.halfBits | right; result < p.size {
			return int(result)
		}
	}
}

func (p *permutation) splitValue(value int) (left, right uint32) {
	return uint32(value) >> p.halfBits, uint32(value) & (1<<p.halfBits - 1)
}

// maskTable holds the round function of one epoch, in 2 KiB at 50,000 relays. It is immutable.
type maskTable struct {
	seed     [keys.Size]byte
	halfBits int
	epoch    uint64
	masks    [][feistelRoundCount]uint16
}

// sharedMaskTables is a direct-mapped cache, through which the nodes of a simulation share one table.
var sharedMaskTables [64]atomic.Pointer[maskTable]

func (p *permutation) getMaskTable(epoch uint64) *maskTable {
	table := p.tables[epoch%2]
	if table != nil && table.epoch == epoch {
		return table
	}
	slot := &sharedMaskTables[(epoch+uint64(p.seed[0]))%uint64(len(sharedMaskTables))]
	if table = slot.Load(); table == nil || table.epoch != epoch || table.seed != p.seed || table.halfBits != p.halfBits {
		table = &maskTable{p.seed, p.halfBits, epoch, make([][feistelRoundCount]uint16, 1<<p.halfBits)}
		for half := range table.masks {
			for step := range feistelRoundCount {
				table.masks[half][step] = uint16(p.encrypt(epoch, step, uint32(half)) & (1<<p.halfBits - 1))
			}
		}
		slot.Store(table)
	}
	p.tables[epoch%2] = table
	return table
}

func (table *maskTable) getMask(step int, half uint32) uint32 {
	return uint32(table.masks[half][step])
}

// hash is a pseudo-random function that is independent of the permutations.
func (p *permutation) hash(period uint64, value uint32) uint32 {
	return p.encrypt(period, feistelRoundCount, value)
}

func (p *permutation) encrypt(tweak uint64, step int, value uint32) uint32 {
	binary.BigEndian.PutUint64(p.buffer[:], tweak)
	binary.BigEndian.PutUint64(p.buffer[8:], uint64(step)<<32|uint64(value))
	p.block.Encrypt(p.buffer[:], p.buffer[:])
	return binary.BigEndian.Uint32(p.buffer[:])
}
