package x25519batch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"
)

func TestProductsMatchCircl(t *testing.T) {
	if !IsSupported {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	products, random := make([]Product, 20_003), rand.NewChaCha8([32]byte{})
	for index := range products {
		_, _ = random.Read(products[index].Scalar[:])
		_, _ = random.Read(products[index].Point[:])
		if index < 512 { // small, and around p
			products[index].Point = x25519.Key(bytes.Repeat([]byte{byte(-(index / 256))}, x25519.Size))
			products[index].Point[0] = byte(index)
		}
	}
	ComputeProducts(products)
	for _, product := range products {
		var expected x25519.Key
		if x25519.Shared(&expected, &product.Scalar, &product.Point); product.Result != expected {
			t.Fatalf("got %x; expected the result %x", product, expected)
		}
	}
}

func BenchmarkEightProducts(b *testing.B) {
	if !IsSupported {
		b.Skip("the processor lacks AVX-512 IFMA")
	}
	for products := make([]Product, LaneCount); b.Loop(); {
		ComputeProducts(products)
	}
}
