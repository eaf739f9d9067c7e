package schedule

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/keys"
	"treecast/internal/testutil/propertytest"
)

func TestPermutationIsInvertibleForEverySize(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		size, epoch := rapid.IntRange(2, 3000).Draw(t, "size"), rapid.Uint64().Draw(t, "epoch")
		order := newPermutation([keys.Size]byte{rapid.Byte().Draw(t, "seed")}, size)
		for value := range size {
			if image := order.apply(epoch, value); image < 0 || image >= size || order.invert(epoch, image) != value {
				t.Fatalf("%d maps to %d, which maps back to %d", value, image, order.invert(epoch, image))
			}
		}
	})
}

func TestPermutationDependsOnSeedAndEpoch(t *testing.T) {
	const size = 1000
	order, other, equalCount := newPermutation([keys.Size]byte{1}, size), newPermutation([keys.Size]byte{2}, size), 0
	for value := range size {
		if image := order.apply(0, value); image == order.apply(1, value) || image == other.apply(0, value) {
			equalCount++
		}
	}
	if equalCount > 10 {
		t.Errorf("%d of %d images are equal under another seed or epoch; expected about 2", equalCount, size)
	}
}

// All of these permutations and epochs use one slot of sharedMaskTables.
func TestCachedMasksAreThoseOfTheirSeedSizeAndEpoch(t *testing.T) {
	orders := []*permutation{newPermutation([32]byte{1}, 1000), newPermutation([32]byte{1, 1}, 1000), newPermutation([32]byte{1, 1}, 200)}
	for _, epoch := range []uint64{0, uint64(len(sharedMaskTables)), 0} {
		for _, order := range slices.Concat(orders, orders[:1], orders[:1]) {
			for index := range uint32(feistelRoundCount << order.halfBits) {
				step, half := int(index%feistelRoundCount), index/feistelRoundCount
				if actual, expected := order.getMaskTable(epoch).getMask(step, half), order.encrypt(epoch, step, half)%(1<<order.halfBits); actual != expected {
					t.Fatalf("mask %d of epoch %d is %d; expected %d", index, epoch, actual, expected)
				}
			}
		}
	}
}
