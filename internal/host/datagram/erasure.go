package datagram

import (
	"fmt"

	"github.com/klauspost/reedsolomon"
)

// coderCache holds one Reed-Solomon coder per Layout.DataCount, each built on
// first use. All layouts passed to one cache have the same ParityCount.
type coderCache [maxDataCount + 1]reedsolomon.Encoder

func (cache *coderCache) getCoder(layout Layout) (reedsolomon.Encoder, error) {
	if cache[layout.DataCount] == nil {
		// The inversion cache is off because a peer could grow it without bound
		// by choosing which fragments to omit.
		coder, err := reedsolomon.New(layout.DataCount, layout.ParityCount,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		if err != nil {
			return nil, fmt.Errorf("build Reed-Solomon coder for %+v: %w", layout, err)
		}
		cache[layout.DataCount] = coder
	}
	return cache[layout.DataCount], nil
}

// computeParity fills the parity fragments, which follow the data fragments.
func (cache *coderCache) computeParity(layout Layout, fragments [][]byte) error {
	if layout.ParityCount == 0 {
		return nil
	}
	coder, err := cache.getCoder(layout)
	if err != nil {
		return err
	}
	return coder.Encode(fragments)
}

// restoreData fills each data fragment of length 0 within its capacity.
func (cache *coderCache) restoreData(layout Layout, fragments [][]byte) error {
	if layout.ParityCount == 0 {
		return nil
	}
	coder, err := cache.getCoder(layout)
	if err != nil {
		return err
	}
	return coder.ReconstructData(fragments)
}
