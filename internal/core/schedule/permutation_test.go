package schedule

import (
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

func TestCachedMasksGiveTheSamePermutation(t *testing.T) {
	const size = 1000
	plain, cached := newPermutation([32]byte{1}, size), &Schedule{order: newPermutation([32]byte{1}, size)}
	cached.EnableCache()
	for _, epoch := range []uint64{0, 7, 0} {
		for value := range size {
			if cached.order.apply(epoch, value) != plain.apply(epoch, value) || cached.order.invert(epoch, value) != plain.invert(epoch, value) {
				t.Fatalf("value %d of epoch %d differs with the cache", value, epoch)
			}
		}
	}
}
