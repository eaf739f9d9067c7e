package x25519batch

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/math/fp25519"
	"golang.org/x/sys/cpu"
)

// IsSupported reports whether ComputeProducts may be called.
var IsSupported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

const limbBits, limbMask = 51, 1<<51 - 1

// element is a field element in each lane.
type element [5][LaneCount]uint64

//go:noescape
func multiply(result, a, b *element)

//go:noescape
func addAndSubtract(sum, difference, a, b *element)

//go:noescape
func swapLanes(a, b *element, mask uint8)

func clearVectors()

// ladder has the variables of RFC 7748, section 5.
type ladder struct{ x1, x2, z2, x3, z3, a, b, c, d, e, unused, a24 element }

// ComputeProducts sets each Result, in constant time.
func ComputeProducts(products []Product) {
	const alignment = 64
	buffer := make([]byte, unsafe.Sizeof(ladder{})+alignment)
	state := (*ladder)(unsafe.Pointer(&buffer[-uintptr(unsafe.Pointer(&buffer[0]))%alignment]))
	for lanes := range slices.Chunk(products, LaneCount) {
		state.run(lanes)
		*state = ladder{}
	}
}

func (l *ladder) run(lanes []Product) {
	var masks [255]uint8 // bit i of lane j's scalar is bit j of masks[i]
	defer clear(masks[:])
	for lane := range lanes {
		for bit := 3; bit < 254; bit++ {
			masks[bit] |= lanes[lane].Scalar[bit/8] >> (bit % 8) & 1 << lane
		}
		l.x1.setLane(lane, &lanes[lane].Point)
		l.x2[0][lane], l.z3[0][lane], l.a24[0][lane] = 1, 1, 121665
	}
	l.x3, masks[254] = l.x1, 0xff
	swapped := uint8(0)
	for _, mask := range slices.Backward(masks[:]) {
		swapLanes(&l.x2, &l.x3, swapped^mask)
		swapLanes(&l.z2, &l.z3, swapped^mask)
		swapped = mask
		addAndSubtract(&l.a, &l.b, &l.x2, &l.z2)
		addAndSubtract(&l.c, &l.d, &l.x3, &l.z3)
		multiply(&l.d, &l.d, &l.a)
		multiply(&l.c, &l.c, &l.b)
		multiply(&l.a, &l.a, &l.a)
		multiply(&l.b, &l.b, &l.b)
		addAndSubtract(&l.x3, &l.z3, &l.d, &l.c)
		addAndSubtract(&l.unused, &l.e, &l.a, &l.b)
		multiply(&l.x2, &l.a, &l.b)
		multiply(&l.z3, &l.z3, &l.z3)
		multiply(&l.z2, &l.e, &l.a24)
		multiply(&l.x3, &l.x3, &l.x3)
		addAndSubtract(&l.z2, &l.unused, &l.z2, &l.a)
		multiply(&l.z3, &l.z3, &l.x1)
		multiply(&l.z2, &l.z2, &l.e)
	}
	// The lowest bit of a clamped scalar is 0, so no swap remains. The loop multiplies x2 by z2^(p-2).
	for bit := range 255 {
		if bit != 2 && bit != 4 {
			multiply(&l.x2, &l.x2, &l.z2)
		}
		multiply(&l.z2, &l.z2, &l.z2)
	}
	clearVectors()
	for lane := range lanes {
		l.x2.getLane(lane, &lanes[lane].Result)
	}
}

func (e *element) setLane(lane int, encoded *x25519.Key) {
	for limb := range e {
		offset := min(limb*limbBits/8, x25519.Size-8)
		e[limb][lane] = binary.LittleEndian.Uint64(encoded[offset:]) >> (limb*limbBits - 8*offset) & limbMask
	}
}

func (e *element) getLane(lane int, encoded *x25519.Key) {
	limbs := [5]uint64{e[0][lane]}
	for limb := 1; limb < len(limbs); limb++ {
		limbs[limb], limbs[limb-1] = e[limb][lane]+limbs[limb-1]>>limbBits, limbs[limb-1]&limbMask
	}
	for word := range 4 {
		binary.LittleEndian.PutUint64(encoded[8*word:], limbs[word]>>(13*word)|limbs[word+1]<<(limbBits-13*word))
	}
	fp25519.Modp((*fp25519.Elt)(encoded))
}
