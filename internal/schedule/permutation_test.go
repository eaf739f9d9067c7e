package schedule

import (
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/keys"
	"treecast/internal/propertytest"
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
